package api_test

import (
	"fmt"
	"math/rand/v2"
	"net/url"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// standIn answers the API as an agent in a storm would, with no log, relays or sites behind it.
type standIn struct {
	link  *link.Link
	zone  *plan.Zone
	table *plan.Table
	caps  plan.Envelope
	view  wire.View
}

func (s *standIn) Step(node.Time) node.Time { return node.Never }

func (s *standIn) Receive(now node.Time, datagram []byte) {
	m, ok := s.link.Open(now, datagram)
	ask, asked := wire.Decode(m.Body).(*wire.Ask)
	if !ok || !asked {
		return
	}
	if c := s.view.Certificate; c != nil {
		if len(ask.Place)+len(ask.Release) > 0 {
			s.view.Holds = ask.Place
		}
		i := rand.IntN(len(s.caps))
		s.caps[i] = plan.Level(rand.IntN(1 + int(s.zone.Sites[i].Top())))
		s.view.Sites[i] = wire.SiteView{Cap: s.caps[i], Promise: plan.Promise, Saved: node.Change{
			Boot: rand.Uint64(), Wish: s.caps[i], Status: s.zone.Sites[i].Limited(plan.Status{Connected: !s.zone.Sites[i].Transfer, Output: plan.FullOutput}, s.caps[i]),
		}}
		clear(c.Groups)
		s.table.Evaluate(s.caps)
		s.table.Assign(c.Groups)
		c.Epoch, s.view.Now = c.Epoch+1, now
		for r, group := range c.Groups {
			if relay := &s.view.Relays[r]; relay.Group != group {
				*relay = wire.RelayView{Group: group, Epoch: c.Epoch, Moved: now, Settled: true, Lease: time.Second, RoundTrip: time.Millisecond}
			}
		}
	}
	s.link.Send(now, m.From, &s.view)
}

// standingIn serves a scenario's utility from the real API, with a stand-in for each agent.
func standingIn(b *testing.B, name string) *cluster {
	s, err := scenario.Load(name)
	require.NoError(b, err)
	g, p, err := s.Build()
	require.NoError(b, err)
	c := deployed(b, nil)
	c.plan, c.zone = p, "/v1/zones/"+url.PathEscape(p.Zones[0].Name)
	dir, host := b.TempDir(), loopbackHost()
	ids := slices.DeleteFunc(append(service.Nodes(p), operator), func(id node.ID) bool { return id.Role() == node.RoleRelay })
	public, err := keys.Make(dir, ids)
	require.NoError(b, err)
	peer := func(id node.ID) service.Peer {
		return service.Peer{Public: public[id], Address: fmt.Sprint(host, ":", 7000+max(0, slices.Index(ids, id)))}
	}
	process, err := service.NewProcess()
	require.NoError(b, err)
	for _, zone := range p.Zones {
		for a := range zone.Agents {
			id := node.Agent(zone.Index, a)
			n, err := process.Open(&service.Config{
				Node: id, Plan: p.Digest, Listen: peer(id).Address, Key: filepath.Join(dir, keys.FileName(id)), Peers: []service.Peer{peer(operator)},
			}, nil)
			require.NoError(b, err)
			agent := &standIn{link: link.New(n.Setup), zone: zone, view: wire.View{Term: 1, Recovered: true}}
			if a == 0 {
				agent.table, agent.caps = zone.NewTable(), make(plan.Envelope, len(zone.Sites))
				agent.view.Certificate = &node.Certificate{Groups: make([]plan.Group, len(zone.Relays)), Signatures: make([]node.Endorsement, 2)}
				agent.view.Relays, agent.view.Sites = make([]wire.RelayView, len(zone.Relays)), make([]wire.SiteView, len(zone.Sites))
			}
			require.NoError(b, n.Start(agent))
		}
	}
	go func() { _ = process.Run() }()
	b.Cleanup(func() { process.Post(func() { process.Stop(nil) }) })

	config := service.Configure(p, operator, peer(operator).Address, peer)
	config.API, config.Key = &inventory.API{Listen: "127.0.0.1:0"}, filepath.Join(dir, config.Key)
	require.NoError(b, api.Furnish(c.folder, g, p))
	require.NoError(b, config.Save(c.files[operator]))
	started := time.Now()
	c.start(operator)
	c.await("every zone", func() bool {
		return !slices.ContainsFunc(decoded[api.Utility](c, "GET", "/v1/utility", "").Zones, func(z control.Summary) bool { return len(z.Attention) > 0 })
	})
	b.Logf("the API took %v to start and hear every zone", time.Since(started))
	return c
}

// timed reports the median and the longest time that act takes. prepare is not timed.
func timed(b *testing.B, name string, prepare, act func(turn int)) {
	b.Run(name, func(b *testing.B) {
		var times []float64
		for b.Loop() {
			prepare(len(times))
			time.Sleep(rand.N(300 * time.Millisecond)) // so that it is at no fixed phase of the polling
			start := time.Now()
			act(len(times))
			times = append(times, time.Since(start).Seconds()*1000)
		}
		slices.Sort(times)
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(times[len(times)/2], "median-ms")
		b.ReportMetric(times[len(times)-1], "longest-ms")
	})
}

const painted = `new Promise(done => requestAnimationFrame(() => setTimeout(done)))`

// BenchmarkConsoleShows times a request until the browser has painted the relays' new groups.
func BenchmarkConsoleShows(b *testing.B) {
	tab, c := pagetest.NewTab(b), running(b)
	tab.Open(c.url + "/#" + url.Values{"token": {c.tokens[api.Read]}, "feeder": {c.plan.Zones[0].Name}}.Encode())
	timed(b, "a change", func(int) {
		c.must("PUT", c.site+"/status", `{"connected": false}`)
		tab.Await(c.drawn(c.fastest()))
	}, func(int) {
		c.must("PUT", c.site+"/status", full)
		tab.Await(c.drawn(c.assigned(0)))
		tab.Eval(painted)
	})
}

// BenchmarkConsoleTenfold times the console on 1,200 feeders and 48,000 relays.
func BenchmarkConsoleTenfold(b *testing.B) {
	tab, c := pagetest.NewTab(b), standingIn(b, "tenfold")
	opens := func(name, done string, choice func() url.Values) {
		timed(b, name, func(int) {
			tab.Open("about:blank")
			tab.Await(`!document.querySelector('header')`)
		}, func(int) {
			tab.Open(c.url + "/#token=" + c.tokens[api.Read] + "&" + choice().Encode())
			tab.Await(done)
			tab.Eval(painted)
		})
	}
	opens("opens a feeder", `document.querySelector('.plots svg')`, func() url.Values {
		return url.Values{"feeder": {c.plan.Zones[rand.IntN(len(c.plan.Zones))].Name}}
	})
	opens("opens the utility", fmt.Sprint(`document.querySelectorAll('.tile:not(.old)').length === `, len(c.plan.Zones)), func() url.Values { return nil })
	timed(b, "shows a hold", func(int) {
		c.must("DELETE", c.zone+"/hold", "")
		tab.Await(`!document.querySelector('.tile.note')`)
	}, func(int) {
		c.must("PUT", c.zone+"/hold?wait=50ms", "")
		tab.Await(`document.querySelector('.tile.note')`)
		tab.Eval(painted)
	})
}
