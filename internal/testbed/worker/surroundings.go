package worker

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// surroundings is a node's clock, network and disk, as the scenario has them. Through it a member
// is its node's host.Surroundings and service.Hardware.
//
// A clock's drift scales the node's timers, and a step moves only its wall clock. With `slow_disk` or `full_disk`, each write
// of an agent's state waits or fails.
//
//reference:testbed Failures on real processes
type surroundings struct {
	clock world.Clock
	// The disk's goroutine reads conditions too.
	conditions atomic.Pointer[world.Conditions]
	tally      *Tally
}

func (s *surroundings) recondition(m world.Conditions) {
	s.conditions.Store(&m)
	s.clock.SetDrift(host.Now(), m.Drift)
}

func (s *surroundings) Local(at time.Duration) node.Time {
	if at == node.Never {
		return node.Never
	}
	return s.clock.Read(at)
}

func (s *surroundings) Host(local node.Time) time.Duration { return s.clock.When(local) }

func (s *surroundings) Wall() time.Time { return time.Now().Add(s.conditions.Load().WallStep) }

func (s *surroundings) Write(write func() error) error {
	// A slow disk that is healed is not slow for the write under way either.
	for start := time.Now(); time.Since(start) < s.conditions.Load().SyncDelay; {
		time.Sleep(min(50*time.Millisecond, s.conditions.Load().SyncDelay-time.Since(start)))
	}
	if s.conditions.Load().DiskFull {
		return unix.ENOSPC
	}
	return write()
}

func (s *surroundings) Plain() bool {
	now := s.conditions.Load()
	return now.SyncDelay == 0 && !now.DiskFull
}
