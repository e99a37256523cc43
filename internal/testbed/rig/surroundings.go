package rig

import (
	"bytes"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/equipment"
)

// surroundings is a node's clock, network and disk, as the scenario has them. Through it a member
// is its node's host.Faults and service.AgentFaults.
type surroundings struct {
	clock equipment.Clock
	// The disk's goroutine reads impairment too.
	impairment atomic.Pointer[equipment.Impairment]
	tally      *Tally
}

func (s *surroundings) impair(m equipment.Impairment) {
	s.impairment.Store(&m)
	s.clock.SetDrift(host.Now(), m.Drift)
}

func (s *surroundings) Local(at time.Duration) node.Time {
	if at == node.Never {
		return node.Never
	}
	return s.clock.Read(at)
}

func (s *surroundings) Host(local node.Time) time.Duration { return s.clock.When(local) }

func (s *surroundings) WallStep() time.Duration { return s.impairment.Load().WallStep }

func (s *surroundings) Write(write func() error) error {
	// A slow disk that is healed is not slow for the write under way either.
	for start := time.Now(); time.Since(start) < s.impairment.Load().SyncDelay; {
		time.Sleep(min(50*time.Millisecond, s.impairment.Load().SyncDelay-time.Since(start)))
	}
	if s.impairment.Load().DiskFull {
		return unix.ENOSPC
	}
	return write()
}

// Send counts a datagram, and loses it if the node is cut off.
func (m *member) Send(to node.ID, datagram []byte) {
	m.tally.Messages.Add(1)
	m.countBytes(datagram)
	cut := equipment.Impairment{Out: m.impairment.Load().Out}
	if _, copies := cut.Transit(to, m.process.random); copies > 0 {
		m.Node.Send(to, datagram)
	}
}

// Receiving plays the network at the receiver, so that what is on its way still arrives after its
// sender has been killed or paused. Both ends of a link always have the same network.
func (m *member) Receiving(datagram []byte) bool {
	impairment := m.impairment.Load()
	if impairment.In != equipment.Uncut {
		if from, _ := link.Sender(datagram); !impairment.Accepts(from) {
			return false
		}
	}
	m.countBytes(datagram)
	network := equipment.Impairment{Network: impairment.Network}
	delays, copies := network.Transit(m.id, m.process.random)
	if copies == 1 && delays[0] == 0 {
		return true
	}
	now, kept := host.Now(), bytes.Clone(datagram)
	for _, delay := range delays[:copies] {
		m.process.At(now+delay, func() { m.Deliver(kept) })
	}
	return false
}

func (m *member) countBytes(datagram []byte) {
	if m.id.Role() == node.RoleRelay {
		m.tally.RelayBytes.Add(int64(len(datagram)))
	}
}
