package relay

import (
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A lease needs a pass in two places. The log's tells the zone, and the one in the node's own memory is erased by any
// doubt at once, whether or not a leader can be told. Only commissioning writes it, so a memory that is lost or copied trusts nothing.

// passFact is the device's pass, or that pass struck out.
const passFact node.Fact = "pass"

// trust is what a node makes of its device's heartbeat logic and fence.
type trust uint8

const (
	// untested: its memory has no pass for this device and these settings.
	untested trust = iota
	trusted
	// doubted lasts until the device is commissioned again, which takes a restart.
	doubted
)

// struckOut is no device's pass, since every digest is odd. It keeps the alarm up after a restart.
func struckOut(pass uint64) uint64 { return pass &^ 1 }

// Trust puts a pass in the memory of a stopped node, or with NoPass takes the last one out.
func Trust(memory *node.Memory, pass uint64) {
	memory.Set(passFact, pass)
	memory.Set(trialFact, uint64(noTrial))
}

// Trusts reports whether a node has a pass.
func Trusts(memory *node.Memory, pass uint64) bool {
	return pass != NoPass && memory.Get(passFact) == pass
}

// Doubts reports whether a node has struck a pass out.
func Doubts(memory *node.Memory, pass uint64) bool {
	return pass != NoPass && memory.Get(passFact) == struckOut(pass)
}

// dropPass takes the pass out of a copy of a memory, which may be from before a doubt. One that is struck out stays so.
//
// A copy of a gateway's folder carries no pass, since the pass may have been revoked since. Changing a stopped gateway's files, as
// by `chown`, counts as copying them. If only the log lacks the pass, `ctl pass` restores it without a new test.
//
//reference:devices Commissioning and the pass
func dropPass(facts map[node.Fact]uint64) {
	if pass := facts[passFact]; pass != struckOut(pass) {
		delete(facts, passFact)
	}
}

func (n *Node) recallTrust() trust {
	switch memory := n.cfg.Memory; {
	case !n.spec.Leased() || n.pass == NoPass:
		return untested
	case memory.Get(passFact) == n.pass:
		return trusted
	case memory.Lost() || Doubts(memory, n.pass):
		return doubted
	}
	return untested
}

func (n *Node) rememberTrust() {
	switch n.state.trust {
	case doubted:
		n.cfg.Memory.Set(passFact, struckOut(n.pass))
	case trusted:
		n.cfg.Memory.Set(trialFact, uint64(n.state.trial.next()))
	case untested:
	}
}

func (h *health) distrustIf(failed bool) {
	if failed {
		h.trust = doubted
	}
}

func (h *health) distrustFenceIf(failed bool) {
	if failed && h.trust == trusted {
		h.trust, h.fenceless = doubted, true
	}
}

func (h *health) noteGivenUp(now node.Time, w *write) {
	if w.Op == device.Select {
		h.givenUp[w.Group] = now
	}
}

// watchFence doubts a device that goes, with nobody seen at it, to a group whose selection was given up.
// A person who came and went unseen looks the same. So the group stays theirs, and only the pass goes.
//
// A pass is revoked if the relay takes a write with no select, or goes to a group whose selection was given up in the last 30 s. The
// gateway strikes out its own pass at once, whether or not it can tell its agents.
//
//reference:devices Commissioning and the pass
func (s *state) watchFence(now node.Time, cause node.Cause) {
	if s.local() {
		clear(s.givenUp)
	}
	at, tried := s.givenUp[s.Group]
	s.distrustFenceIf(cause == node.CauseOutside && tried && now-at <= device.LongestHold)
}
