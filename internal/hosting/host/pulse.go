package host

import (
	"crypto/rand"
	"hash/maphash"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/beat"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// pulse drives the beats between a loop and other processes.
type pulse struct {
	loop  *Loop
	beats *beat.Loop
	timer *Timer
	due   time.Duration
	// spoke is when the process last had the chance to send a beat, or the loop woke.
	spoke time.Time
}

func newPulse(l *Loop) *pulse {
	var seed [32]byte
	_, _ = rand.Read(seed[:]) // documented never to fail
	p := &pulse{loop: l, due: node.Never}
	p.beats, p.timer = beat.New(p, seed), l.NewTimer(p.step)
	return p
}

// Now implements beat.Driver. Its inputs have all been timed, so a recent reading will do.
func (p *pulse) Now() node.Time {
	if p.loop.medium != nil {
		return max(1, p.loop.Now())
	}
	return Recent()
}

// Load implements beat.Driver.
func (p *pulse) Load() float64 { return p.loop.Load() }

// Waiting implements beat.Driver.
func (p *pulse) Waiting() float64 { return p.loop.Waiting() }

// StepBy implements beat.Driver.
func (p *pulse) StepBy(at node.Time) {
	if at < p.due {
		p.due = at
		p.timer.Set(at)
	}
}

func (p *pulse) step() {
	p.due = node.Never
	p.StepBy(p.beats.Step())
}

// speakIfBehind follows each piece of a node's work. One turn of a loop with thousands of nodes can take longer than its peers would wait.
func (p *pulse) speakIfBehind() {
	if p.due == node.Never || p.loop.medium != nil || time.Since(p.spoke) < beat.SpeakEvery {
		return
	}
	p.spoke = time.Now()
	p.loop.load.worked(p.spoke)
	p.beats.Speak()
}

// Member makes the node one for which its process may speak. Any goroutine may call it.
func (n *Node) Member(cfg *node.Config) *beat.Member {
	m := &beat.Member{
		Loop: n.loop.pulse.beats, Config: cfg, State: n.standing, Now: n.recent, Wake: n.stepSoon,
		Shared: func() bool { return len(n.port.nodes) > 1 }, Place: n.placeOf,
	}
	n.member.Store(m)
	return m
}

var placeSeed = maphash.MakeSeed()

// placeOf goes by a peer's address. One that has none yet is in a place of its own.
func (n *Node) placeOf(peer node.ID) uint64 {
	if r := n.peers[peer]; r != nil {
		return maphash.Comparable(placeSeed, r.at)
	}
	return uint64(peer)
}

func (n *Node) stir() { n.member.Load().Stir() }

// HearsBeats reports whether its process hears a peer for the node.
func (n *Node) HearsBeats() bool { return n.member.Load().Hears() }

func (n *Node) standing() beat.State {
	switch {
	case n.state == closed:
		return beat.Gone
	case n.state == waiting, n.surroundings != nil && n.surroundings.Apart():
		return beat.Away
	}
	return beat.Running
}
