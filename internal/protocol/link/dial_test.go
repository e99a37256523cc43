package link_test

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// path is a gateway at an address, and an agent with a route to it. It is the node.Routes of both.
type path struct {
	gateway, agent         *end
	address, route, source string
	metered                bool
	replies                [][]byte
	// others are further peers that the gateway dials.
	others []node.ID
}

func (p *path) Elsewhere(peer node.ID) bool { return peer == p.gateway.id && p.source != p.route }
func (p *path) Follow(node.ID)              { p.route = p.source }
func (p *path) Dials() []node.ID            { return append([]node.ID{p.agent.id}, p.others...) }
func (p *path) Reply(_ node.ID, datagram []byte) {
	p.replies = append(p.replies, bytes.Clone(datagram))
}

func (p *path) start(id node.ID, boot uint64) *end {
	e := &end{id: id}
	e.Link = link.New(node.Config{ID: id, Boot: boot, Keys: e, Outside: &e.out, Routes: p, Metered: p.metered})
	return e
}

// newPath returns one on which the agent has found the gateway at home.
func newPath(t *testing.T) *path {
	p := &path{address: "home"}
	p.gateway, p.agent = p.start(node.Relay(0, 0), 1), p.start(node.Agent(0, 0), 2)
	p.gateway.Dial(time.Second)
	p.exchange(time.Second)
	require.Equal(t, "home", p.route)
	return p
}

// arrive gives the agent datagrams from an address, and returns what it sends back there off its route.
func (p *path) arrive(now node.Time, from string, datagrams [][]byte) [][]byte {
	p.source, p.replies = from, nil
	p.agent.bodies(now, datagrams)
	return p.replies
}

func (p *path) exchange(now node.Time) {
	for len(p.gateway.out) > 0 {
		p.gateway.bodies(now, p.arrive(now, p.address, p.gateway.take()))
		if routed := p.agent.take(); p.route == p.address {
			p.gateway.bodies(now, routed)
		}
	}
}

func (p *path) say(now node.Time) [][]byte {
	p.gateway.Send(now, p.agent.id, text("news"))
	return p.gateway.take()
}

// A node that dials out sends a small datagram, a knock, to each agent and API that it has not talked to for 2 s, or up to 28 s if it
// is metered. If its address has changed, they find it by that, and log `peer followed`.
func TestAKnockFromANewAddressBringsTheRouteThere(t *testing.T) {
	for name, meanwhile := range map[string]func(*path){
		"after a quiet day":    func(*path) {},
		"the agent restarts":   func(p *path) { p.agent, p.route = p.start(p.agent.id, 3), "" },
		"the gateway restarts": func(p *path) { p.gateway = p.start(p.gateway.id, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			p := newPath(t)
			meanwhile(p)
			p.address = "away"
			p.gateway.Dial(24 * time.Hour)
			p.exchange(24 * time.Hour)
			require.Equal(t, "away", p.route)
		})
	}
}

func TestNewsFromANewAddressNeedsNoKnock(t *testing.T) {
	p := newPath(t)
	p.arrive(node.MeteredSilence, "away", p.say(node.MeteredSilence))
	require.Equal(t, "away", p.route)
}

// A peer with a configured address is only ever sent to there. One that dials out is followed to the source of its newest
// authentic datagram, if that is under 3 s old. Someone who gets a copy in before the original can divert its traffic until its
// next datagram, but cannot read it.
func TestNoCopyMovesARoute(t *testing.T) {
	const now = 10 * time.Second
	for name, old := range map[string]func(*path) [][]byte{
		"a knock": func(p *path) [][]byte {
			p.gateway.Dial(now)
			return p.gateway.take()
		},
		"read before": func(p *path) [][]byte {
			news := p.say(now)
			p.arrive(now, "home", news)
			return news
		},
		"read before a restart": func(p *path) [][]byte {
			news := p.say(now)
			p.arrive(now, "home", news)
			p.agent = p.start(p.agent.id, 3)
			return news
		},
		"overtaken": func(p *path) [][]byte {
			news := p.say(now)
			p.arrive(now, "home", p.say(now))
			return news
		},
		"kept back": func(p *path) [][]byte { return p.say(now - 3100*time.Millisecond) },
		"damaged": func(p *path) [][]byte {
			news := p.say(now)
			news[0][len(news[0])-1]++
			return news
		},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPath(t)
			datagrams := old(p)
			require.NotEmpty(t, datagrams)
			p.arrive(now, "elsewhere", datagrams)
			require.Equal(t, "home", p.route)
		})
	}
}

// A knock has a fixed tag of 32 bits, and moves no route. A copy of one brings a single datagram, of under 100 bytes, to the
// address that it claims.
func TestOnlyASoundKnockFromANewAddressIsAnswered(t *testing.T) {
	p := newPath(t)
	p.gateway.Dial(time.Minute)
	knock := p.gateway.take()
	require.Empty(t, p.arrive(time.Minute, "home", knock))
	require.Len(t, p.arrive(time.Minute, "away", knock), 1)
	knock[0][len(knock[0])-1]++
	require.Empty(t, p.arrive(time.Minute, "away", knock))
	require.Empty(t, p.agent.take())
}

// An idle metered node knocks every 4.6 s, at each peer in turn. A knock that is lost, or that goes to a dead peer, costs another
// turn. An agent or an API that has lost its data folder may wait up to 28 s for its own.
func TestAMeteredNodeKnocksSoonOnlyWhenABusyPeerFallsQuiet(t *testing.T) {
	p := &path{address: "home", metered: true}
	p.gateway, p.agent = p.start(node.Relay(0, 0), 1), p.start(node.Agent(0, 0), 2)
	now := time.Second
	for range 10 {
		next := p.gateway.Dial(now)
		p.exchange(now)
		now = next
	}
	for _, gap := range []time.Duration{4600 * time.Millisecond, 2 * time.Second} {
		now += time.Second
		p.agent.Send(now, p.gateway.id, nil)
		p.gateway.Send(now, p.agent.id, nil)
		p.exchange(now)
		require.Equal(t, now+gap, p.gateway.Dial(now))
	}
}

func TestAMeteredNodeKnocksAtEachOfManyPeersBeforeANATForgetsIt(t *testing.T) {
	p := &path{metered: true}
	for zone := range 9 {
		p.others = append(p.others, node.Agent(1+zone, 0))
	}
	p.gateway, p.agent = p.start(node.Site(0), 1), p.start(node.Agent(0, 0), 2)
	now := time.Second
	knocksUntil := func(end node.Time) int {
		for now < end {
			now = p.gateway.Dial(now)
		}
		return len(p.gateway.take())
	}
	knocksUntil(10 * time.Minute)
	require.Equal(t, 10*len(p.Dials()), knocksUntil(10*time.Minute+10*28*time.Second))
}

func TestAMeteredNodeThatHasBeenFollowedKeepsKnockingAtItsOtherPeers(t *testing.T) {
	p := &path{address: "home", metered: true, others: []node.ID{node.Agent(0, 1)}}
	p.gateway, p.agent = p.start(node.Relay(0, 0), 1), p.start(node.Agent(0, 0), 2)
	now := time.Second
	for ; now < 5*time.Minute; now += time.Second {
		p.gateway.Dial(now)
		p.exchange(now)
	}
	p.agent.Send(now, p.gateway.id, nil) // so that the news has a fresh echo
	p.gateway.bodies(now, p.agent.take())
	p.address = "away"
	p.gateway.Send(now, p.agent.id, text("news"))
	for end := now + 20*time.Second; now < end; now += 250 * time.Millisecond {
		p.gateway.Dial(now)
		p.exchange(now)
	}
	p.route, p.source = "", p.address
	other := p.start(p.others[0], 3)
	for range 3 {
		now, p.replies = now+2*time.Second, nil
		p.gateway.Dial(now)
		other.bodies(now, p.gateway.take())
		require.NotEmpty(t, p.replies, "no knock at %v", now)
	}
}
