package relay

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A starting node must wait for a selection of an earlier life's that a converter may still hold. Its memory may lack that
// move, and its leader may be new, or have lost its log. So it is spared the wait only if both rule a move out.
// After a reboot the memory may be an image. A leader that heard the last life then speaks for it, though it may have been deposed.

const (
	// completeFact is set while the memory has every move that may be on its way. An earlier release stored the place's tag.
	completeFact node.Fact = "place_is_complete"
	// heldFact is set while one of those had no fence. It counts under any later profile or plan.
	heldFact node.Fact = "move_may_be_held"
)

// inheritance is how far a life has got with what its earlier ones may have left on its way.
type inheritance struct {
	began node.Time
	// told is set by its first grant, whose Unsettled it keeps. judged is set once it has read the device too, and idle is as in the last grant before that.
	told, unsettled, idle, judged bool
	// spared, unless it is 0, is the term on whose word alone it does not wait. That lasts for as long as the wait would have.
	spared uint64
	// proof, unless it is 0, numbers the write that will show its disk to work, and so its memory to be believed.
	// passProof is the same for its pass.
	proof, passProof uint64
}

// Vouch states that no move is on its way that a memory lacks.
func Vouch(memory *node.Memory) { memory.Set(completeFact, 1) }

// inherit opens the wait, and ends it early if the memory proves sound.
//
// The gateway of a relay with neither `direct` nor a pass waits up to 37 s as it starts, unless both its folder and its agents rule
// a move out. A folder does not if it is new, restored or failing. After a reboot it does only while the agent that last heard the
// gateway leads. A selection that lands meanwhile looks like a person's choice, so take the relay back with `ctl release`.
//
//reference:devices Moving a relay
func (n *Node) inherit(now node.Time) {
	h, s, memory := &n.inheritance, &n.state, n.cfg.Memory
	if h.spared != 0 && now >= h.began+node.AtMost(device.LongestHold)+s.spec.Lag {
		h.spared = 0
	} else if h.spared != 0 && h.spared != n.leader.Term {
		h.spared, h.told, h.judged = 0, false, false
	}
	if !h.judged && n.waiting != nil {
		h.idle = n.waiting.Idle
	}
	if !h.told && n.waiting != nil {
		h.told, h.unsettled = true, n.waiting.Unsettled
	}
	if h.told && !h.judged && s.readable && s.write == nil {
		h.judged = true
		if s.unfenced && s.movesUntested() {
			n.awaitUnknownMove(now)
		}
	}
	if h.proof != 0 && memory.Last() >= h.proof {
		h.proof, s.held = 0, held{}
	}
	if !s.held.Open() {
		h.proof = 0
	}
}

func (n *Node) awaitUnknownMove(now node.Time) {
	h, memory, since := &n.inheritance, n.cfg.Memory, n.inheritance.began
	switch complete := memory.Get(completeFact) != 0; {
	case complete && n.state.held.Open(): // it remembers the move
		return
	case complete && !h.unsettled:
		memory.Touch()
		h.proof = memory.Next()
	case h.idle && !h.unsettled && n.state.recalled.base != plan.Inactive:
		h.spared = n.leader.Term
		return
	case h.unsettled && n.successor.moved:
		since = now + repeatFor + leaveWithin // on another machine, its forerunner may still be sending
	}
	n.state.mayBeHeld(since, plan.Inactive)
}

// rememberHeld comes with the place, so that both are in one write.
func (n *Node) rememberHeld() {
	s, memory := &n.state, n.cfg.Memory
	switch {
	case n.inheritance.proof != 0:
	case s.held.Open() || s.unfenced && n.next != plan.Inactive:
		memory.Set(heldFact, 1)
	default:
		memory.Set(heldFact, 0)
		if n.inheritance.judged && n.inheritance.spared == 0 {
			Vouch(memory)
		}
	}
}

// movesUntested reports whether the relay changes group with no pass to show that its fence works.
func (s *state) movesUntested() bool { return s.trust != trusted && s.spec.Others > 0 }
