package emulate_test

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// runner is a gateway.
type runner interface {
	node.Machine
	Run(context.Context)
}

// tray keeps what a node sends to one peer.
type tray struct {
	peer      node.ID
	datagrams [][]byte
}

func (t *tray) Send(to node.ID, datagram []byte) {
	if to == t.peer {
		t.datagrams = append(t.datagrams, slices.Clone(datagram))
	}
}

func (*tray) Emit(node.Event) {}

func (t *tray) take() (all [][]byte) {
	all, t.datagrams = t.datagrams, nil
	return all
}

// leader plays a zone's leader by hand, against one gateway.
type leader struct {
	t        *testing.T
	subject  node.ID
	rings    map[node.ID]*keys.Ring
	link     *link.Link
	down, up tray
	epoch    uint64

	gateway runner
	kill    func()
	// met is set once the gateway's present life has spoken, and stamp is its last word's.
	met   bool
	stamp node.Time
	// hear is told of each report.
	hear func(codec.Value)
}

var first = node.Agent(0, 0)

func newLeader(t *testing.T, subject node.ID) *leader {
	l := &leader{t: t, subject: subject, rings: map[node.ID]*keys.Ring{}, down: tray{peer: subject}, up: tray{peer: first}}
	directory := keys.Directory{}
	for _, id := range []node.ID{first, node.Agent(0, 1), subject} {
		key := keys.Generate(id)
		directory[id], l.rings[id] = key.Public(), keys.NewRing(key, directory, keys.NewVerifier(8))
	}
	l.link = link.New(node.Config{ID: first, Boot: 1, Keys: l.rings[first], Outside: &l.down})
	return l
}

// start begins a life of the gateway.
func (l *leader) start(build func(gateway.Host, node.Config) (runner, error)) {
	g, err := build(
		gateway.Host{Now: host.Now, Wake: func() {}, Log: slog.New(slog.DiscardHandler)},
		node.Config{ID: l.subject, Boot: uint64(host.Now()), Keys: l.rings[l.subject], Outside: &l.up})
	if err != nil {
		l.t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(l.t.Context())
	var running sync.WaitGroup
	running.Go(func() { g.Run(ctx) })
	l.gateway, l.met, l.kill = g, false, func() {
		cancel()
		running.Wait()
		l.gateway = nil
	}
	l.t.Cleanup(running.Wait)
}

// until moves datagrams and steps the gateway until something holds, and returns when it did.
func (l *leader) until(what string, holds func() bool) node.Time {
	l.t.Helper()
	for limit := host.Now() + 30*time.Second; !holds(); time.Sleep(time.Millisecond) {
		if host.Now() > limit {
			l.t.Fatal("gave up waiting until " + what)
		}
		if l.gateway == nil {
			continue
		}
		if !l.met {
			l.send(nil)
		}
		for _, datagram := range l.down.take() {
			l.gateway.Receive(host.Now(), datagram)
		}
		l.gateway.Step(host.Now())
		for _, datagram := range l.up.take() {
			if m, ok := l.link.Open(host.Now(), datagram); ok {
				l.met, l.stamp = true, m.Stamp
				l.hear(wire.Decode(m.Body))
			}
		}
	}
	return host.Now()
}

func (l *leader) wait(length time.Duration) {
	end := host.Now() + length
	l.until("time has passed", func() bool { return host.Now() >= end })
}

func (l *leader) meet() { l.until("the gateway speaks", func() bool { return l.met }) }

func (l *leader) send(v codec.Value) { l.link.Send(host.Now(), l.subject, v) }

func (l *leader) certify(group plan.Group) *node.Certificate {
	l.epoch++
	c := &node.Certificate{Epoch: l.epoch, Term: 1, Groups: []plan.Group{group}}
	for i := range 2 {
		c.Signatures = append(c.Signatures, node.Endorsement{Agent: i, Signature: l.rings[node.Agent(0, i)].Sign(c.Statement(node.Digest{}, 0))})
	}
	return c
}
