package protocol_test

import (
	"crypto/sha256"
	"fmt"

	"github.com/epochrelay/epochrelay/internal/protocol/beat"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// process is one life of the process that a member has to itself.
type process struct {
	*beat.Loop
	w      *world
	due    node.Time
	member *beat.Member
	// burden is its load besides the world's.
	burden  float64
	waiting float64
}

func (p *process) Now() node.Time      { return max(1, p.w.now) }
func (p *process) Load() float64       { return min(1, p.w.load+p.burden) }
func (p *process) Waiting() float64    { return p.waiting }
func (p *process) StepBy(at node.Time) { p.due = min(p.due, at) }

// join starts a member's process.
func (m *member) join() *beat.Member {
	m.process = &process{w: m.w}
	m.process.Loop = beat.New(m.process, sha256.Sum256(fmt.Append(nil, m.id, m.w.boots)))
	m.process.member = &beat.Member{
		Loop: m.process.Loop, Config: &node.Config{ID: m.id, Outside: m}, State: func() beat.State { return beat.Running }, Wake: func() { m.due = 0 },
		Now: m.process.Now, Shared: func() bool { return true },
	}
	return m.process.member
}

// takes reports whether a datagram is for the process.
func (p *process) takes(datagram []byte) bool {
	if p == nil || !link.IsBeat(datagram) {
		return false
	}
	p.Receive(datagram)
	return true
}

// step follows the node's inputs, and its step.
func (p *process) step() {
	if p != nil && p.w.now >= p.due {
		p.member.Stir()
		p.due = node.Never
		p.StepBy(p.Step())
	}
}
