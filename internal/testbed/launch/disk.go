package launch

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
	"github.com/epochrelay/epochrelay/internal/testbed/worker"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// copyAhead is how long before a stale_disk event the disk is copied.
const copyAhead = world.StaleAge + 250*time.Millisecond

// followCopies copies disks ahead of each stale_disk failure.
func (s *station) followCopies(zero time.Duration, failures *timeline.Stream) {
	for failures.Due() != node.Never {
		at := zero + failures.Due() - copyAhead
		if at > host.Now() {
			s.At(at, func() { s.followCopies(zero, failures) })
			return
		}
		if f := failures.Take().Failure; f != nil {
			s.copyDisks(f, at)
		}
	}
}

// agentsOf counts the agents in the zone of an agent. No other node has slots.
func (s *station) agentsOf(id node.ID) int {
	if id.Role() != node.RoleAgent {
		return 0
	}
	return s.Zone(id.Zone()).Agents
}

// copyDisks copies the whole zone's, since who will lead is not yet known. If it is too late for a
// copy that will be old enough, the disk comes back empty.
func (s *station) copyDisks(f *timeline.Failure, at time.Duration) {
	if f.End || f.Event.Kind != scenario.StaleDisk || at+copyAhead-host.Now() < world.StaleAge {
		return
	}
	for i := range s.agentsOf(f.Node) {
		m := s.members[node.Agent(f.Node.Zone(), i)]
		if m == nil {
			continue
		}
		var slots [2][]byte
		for slot := range slots {
			var err error
			if slots[slot], err = os.ReadFile(filepath.Join(s.launcher.diskOf(m.id), disk.SlotFile(slot))); !errors.Is(err, fs.ErrNotExist) {
				s.check(err)
			}
		}
		if m.copies == nil {
			m.copies = map[int][2][]byte{}
		}
		m.copies[f.Number] = slots
		s.At(at+2*copyAhead, func() { delete(m.copies, f.Number) })
	}
}

// replaceDisk leaves a dead agent with only these slots.
//
// For `wipe`, the dead agent's folder is emptied. For `stale_disk`, it is given its slots of 5.25 s before.
//
//reference:testbed Failures on real processes
func (s *station) replaceDisk(m *member, slots [2][]byte) {
	if m.id.Role() != node.RoleAgent {
		return
	}
	replacement := &worker.Disk{Dir: s.launcher.diskOf(m.id), Slots: slots}
	p := m.process
	s.on(p.owner, func() {
		p.passOn(m.id)
		if p.dying {
			p.reap()
		}
		if p.alive() && p.launched {
			// Only its process knows when the dead agent's files have closed.
			p.send(&worker.Order{Node: m.id, Disk: replacement})
		} else {
			p.owner.check(replacement.Install())
		}
	})
}
