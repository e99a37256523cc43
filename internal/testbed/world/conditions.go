package world

import (
	"math/rand/v2"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// leastHoldBack is the shortest span over which a reordered datagram is held.
const leastHoldBack = 10 * time.Millisecond

// Cut says how much of a node's traffic is lost in one direction.
type Cut uint8

// The cuts, which combine as bits.
const (
	Uncut     Cut = 0
	CutAgents Cut = 1
	// CutOutsiders leaves an agent its fellow agents.
	CutOutsiders Cut = 2
	CutAll           = CutAgents | CutOutsiders
)

func (c Cut) loses(peer node.ID) bool {
	if peer.Role() == node.RoleAgent {
		return c&CutAgents != 0
	}
	return c&CutOutsiders != 0
}

// Conditions is everything that is wrong with one node's surroundings. Each replaces the last.
type Conditions struct {
	// Network applies to what the node sends.
	Network scenario.Network `json:"network,omitzero"`
	In      Cut              `json:"in,omitempty"`
	Out     Cut              `json:"out,omitempty"`
	// LossyIn and LossyOut lose only the share Loss.
	LossyIn  Cut     `json:"lossy_in,omitempty"`
	LossyOut Cut     `json:"lossy_out,omitempty"`
	Loss     float64 `json:"loss,omitempty"`
	// Drift is how much faster than true time the node's clocks run, as a share.
	Drift float64 `json:"drift,omitempty"`
	// WallStep is how far ahead its wall clock is.
	WallStep  time.Duration `json:"wall_step_ns,omitempty"`
	SyncDelay time.Duration `json:"sync_delay_ns,omitempty"`
	DiskFull  bool          `json:"disk_full,omitempty"`
	// Path is the mode of a bad path to its relay, or empty.
	Path string `json:"path,omitempty"`
}

// cut adds a partition, which loses everything unless it has a loss.
func (m *Conditions) cut(cut Cut, direction scenario.Direction, loss float64) {
	in, out := &m.In, &m.Out
	if loss > 0 {
		in, out, m.Loss = &m.LossyIn, &m.LossyOut, loss
	}
	if direction != scenario.Out {
		*in |= cut
	}
	if direction != scenario.In {
		*out |= cut
	}
}

// Accepts reports whether a datagram from a peer reaches the node.
func (m *Conditions) Accepts(from node.ID, random *rand.Rand) bool {
	lost := m.In.loses(from) || m.LossyIn.loses(from) && random.Float64() < m.Loss
	return !lost
}

// Transit decides the fate of a datagram that the node sends: each of the first n delays
// is one copy's time on the way.
func (m *Conditions) Transit(to node.ID, random *rand.Rand) (delays [2]time.Duration, n int) {
	chance := func(share float64) bool { return share > 0 && random.Float64() < share }
	link := &m.Network
	if m.Out.loses(to) || m.LossyOut.loses(to) && chance(m.Loss) || chance(link.Loss) {
		return delays, 0
	}
	if n = 1; chance(link.Duplicate) {
		n = 2
	}
	for i := range n {
		delays[i] = link.Delay
		if link.Jitter > 0 {
			delays[i] += time.Duration(random.Int64N(int64(link.Jitter)))
		}
		if chance(link.Reorder) {
			delays[i] += time.Duration(random.Int64N(int64(max(leastHoldBack, link.Delay))))
		}
	}
	return delays, n
}

// Parts reports whether a node is cut off in a way that another is not.
func (m *Conditions) Parts(other *Conditions) bool {
	return m.In&^other.In|m.Out&^other.Out|m.LossyIn&^other.LossyIn|m.LossyOut&^other.LossyOut != Uncut
}
