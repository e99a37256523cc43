package relay

import (
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A starting node must wait for a selection of an earlier life's that a converter may still hold. Its memory has that move, unless
// the memory is new, a copy, from another machine or for another profile, or its disk takes no write. So the leader says whether
// it can rule such a move out, and a node that has neither word waits. A first start, in a zone at rest, does not.

// completeFact is the place's tag while the memory has every move that may be on its way.
const completeFact node.Fact = "place_is_complete"

// inheritance is how far a life has got with what its earlier ones may have left on its way.
type inheritance struct {
	// told is set by its first grant.
	told bool
	// proof, unless it is 0, numbers the write that will show its disk to work, and so its memory to be believed.
	proof uint64
}

func (n *Node) complete() bool { return n.cfg.Memory.Get(completeFact) == n.tag|1 }

// inherit opens the wait at the first grant, and ends it early if the memory proves sound.
//
// A gateway that may have forgotten a move waits up to 37 s, unless its agents can rule one out. That happens after a new, restored
// or failing disk, a reboot, a move to another machine, or a change of profile. A selection that lands meanwhile looks like a
// person's choice, so take the relay back with `ctl release`.
//
//reference:devices Moving a relay
func (n *Node) inherit(now node.Time) {
	h, s, memory := &n.inheritance, &n.state, n.cfg.Memory
	if !h.told && n.waiting != nil {
		h.told = true
		if n.waiting.Unsettled && s.mayLackFence() {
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
	s, memory := &n.state, n.cfg.Memory
	switch {
	case n.complete() && s.held.Open(): // it remembers the move
		return
	case n.complete():
		memory.Touch()
		n.inheritance.proof = memory.Next()
	case n.successor.waits:
		now += repeatFor + leaveWithin // on another machine, its forerunner may still be sending
	}
	s.held.sent(now, plan.Inactive)
}

// rememberComplete comes with the place, so that both are in one write.
func (n *Node) rememberComplete() {
	if held := &n.state.held; n.inheritance.told && (!held.Open() || held.group != plan.Inactive) {
		n.cfg.Memory.Set(completeFact, n.tag|1)
	}
}

// mayLackFence holds until a reading has shown that no converter stands before the device, unless its fence has been tested.
func (s *state) mayLackFence() bool { return s.trust != trusted && (s.unfenced || !s.started) }
