package console_test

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
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

// standIn answers the API as an agent in a storm would, with no log, relays or sites behind it.
type standIn struct {
	link  *link.Link
	zone  *plan.Zone
	table *plan.Table
	caps  plan.Envelope
	view  wire.View
	book  ledger.Book
	// closes is when the change that was last ordered ends.
	closes node.Time
	// order is the one that it is saving, until saved.
	order uint64
	saved node.Time
}

// saving is what a zone on 2 ms links takes to certify an order.
const saving = 12 * time.Millisecond

func (s *standIn) Step(node.Time) node.Time { return node.Never }

func (s *standIn) Receive(now node.Time, datagram []byte) {
	m, ok := s.link.Open(now, datagram)
	ask, asked := wire.Read(&m).(*wire.Ask)
	if !ok || !asked {
		return
	}
	if ask.Number > s.order {
		s.order, s.saved = ask.Number, now+saving
	}
	if ask.Number != 0 && now < s.saved {
		*ask = wire.Ask{Read: ask.Read, Has: ask.Has}
	}
	if c := s.view.Certificate; c != nil {
		s.hold(ask)
		if m := &s.view.Modes; ask.Mode != nil && *ask.Mode != m.Ordered {
			m.Ordered, m.In, m.Phase, s.closes = *ask.Mode, 1, [...]node.Phase{node.Leaving, node.Entering}[*ask.Mode], now+3*time.Second
		} else if now > s.closes {
			m.In, m.Phase = m.Ordered, node.Closed
		}
		i := rand.IntN(len(s.caps))
		s.caps[i] = plan.Level(rand.IntN(1 + int(s.zone.Sites[i].Top())))
		s.view.Sites[i] = wire.SiteView{Cap: s.caps[i], Promise: plan.Promise, Saved: node.Change{
			Boot: rand.Uint64(), Wish: s.caps[i], Status: s.zone.Sites[i].Limited(plan.Status{Connected: !s.zone.Sites[i].Transfer, Output: plan.FullOutput}, s.caps[i]),
		}}
		clear(c.Groups)
		for r := 0; r < len(c.Groups) && len(s.view.Holds) > 0; r++ {
			c.Groups[r] = s.zone.Relays[r].Default()
		}
		s.table.Evaluate(s.caps)
		s.table.Assign(c.Groups)
		c.Epoch, s.view.Now, s.view.Moves = c.Epoch+1, now, nil
		for r, group := range c.Groups {
			if relay := &s.view.Relays[r]; relay.Group != group {
				s.view.Moved++
				s.view.Moves = append(s.view.Moves, wire.Move{Relay: r, Boot: 1, Stay: s.view.Moved, Group: group, Epoch: c.Epoch, Seen: now})
				*relay = wire.RelayView{Group: group, Epoch: c.Epoch, Pass: 1, Settled: true, Lease: time.Second, RoundTrip: time.Millisecond}
			}
			s.view.Relays[r].Awaited = s.view.Modes.Phase != node.Closed && r%3 == 0
		}
	}
	s.view.Read, s.view.Ordered = ask.Read, max(s.view.Ordered, ask.Number)
	s.link.Send(now, m.From, &s.view)
}

func (s *standIn) hold(ask *wire.Ask) {
	note, outcome := wire.Note{}, wire.Needless
	if len(ask.Place) > 0 {
		note, outcome = s.book.Place(wire.Note{Hold: ask.Place[0], ID: ask.ID})
	} else if len(ask.Release) > 0 {
		note, outcome = s.book.Lift(ask.Release[0], "", ask.Author, false)
	}
	if outcome == wire.Taken {
		s.book = s.book.With(note)
	}
	s.view.Holds, s.view.Count = s.book.Holds(), s.book.Count()
	s.view.Notes, s.view.Page = s.book.Page(s.view.Began, *ask.Has, 3<<10)
}

// standingIn serves a scenario's utility from the real API, with a stand-in for each agent.
func standingIn(b *testing.B, name string) *rig.Cluster {
	s, err := scenario.Load(name)
	require.NoError(b, err)
	g, p, err := s.Build()
	require.NoError(b, err)
	for _, zone := range p.Zones {
		mode := plan.Mode{Name: plan.FastTrip, Kind: plan.Ordered}
		for r := range zone.Relays {
			zone.Relays[r].Others = zone.Relays[r].Ladder[:1]
			mode.Moves = append(mode.Moves, plan.Move{Relay: r, To: zone.Relays[r].Groups()})
		}
		zone.Modes = []plan.Mode{mode}
		for i := range zone.Sites {
			if site := &zone.Sites[i]; site.Transfer {
				site.Control, site.Zones = plan.Switched, slices.Sorted(slices.Values(site.Zones))
				p.Sites[site.Index] = *site
			}
		}
	}
	require.NoError(b, p.Seal())
	c := rig.Deployed(b, host.Linux{}, nil)
	c.Plan, c.Zone = p, "/v1/zones/"+url.PathEscape(p.Zones[0].Name)
	dir, ip := b.TempDir(), hosttest.Subnet(b)+"1"
	ids := slices.DeleteFunc(append(nodeconfig.Nodes(p), rig.Operator), func(id node.ID) bool { return id.Role() == node.RoleRelay })
	public, err := keys.Make(dir, ids)
	require.NoError(b, err)
	peer := func(id node.ID) nodeconfig.Peer {
		return nodeconfig.Peer{Public: public[id], Address: fmt.Sprint(ip, ":", 7000+max(0, slices.Index(ids, id)))}
	}
	// Agents have machines of their own, so one loop for them all must not be what is timed.
	var processes [4]*service.Process
	for i := range processes {
		processes[i], err = service.NewProcess()
		require.NoError(b, err)
	}
	for _, zone := range p.Zones {
		for a := range zone.Agents {
			id := node.Agent(zone.Index, a)
			n, err := service.Open(processes[zone.Index%len(processes)], &nodeconfig.Config{
				Node: id, Plan: p.Digest, Listen: peer(id).Address, Key: filepath.Join(dir, keys.FileName(id)), Peers: []nodeconfig.Peer{peer(rig.Operator)},
			}, nil)
			require.NoError(b, err)
			agent := &standIn{link: link.New(n.Setup), zone: zone, view: wire.View{Term: 1, Recovered: true}}
			if a == 0 {
				agent.table, agent.caps = zone.NewTable(), make(plan.Envelope, len(zone.Sites))
				agent.view.Certificate = &node.Certificate{Groups: make([]plan.Group, len(zone.Relays)), Signatures: make([]node.AgentSignature, 2)}
				agent.view.Relays, agent.view.Sites = make([]wire.RelayView, len(zone.Relays)), make([]wire.SiteView, len(zone.Sites))
			}
			require.NoError(b, n.Start(agent))
		}
	}
	for _, process := range processes {
		go func() { _ = process.Run() }()
		b.Cleanup(func() { process.Post(func() { process.Stop(nil) }) })
	}

	config := nodeconfig.Configure(p, rig.Operator, peer(rig.Operator).Address, peer)
	config.API, config.Key = &inventory.API{Listen: "127.0.0.1:0"}, filepath.Join(dir, config.Key)
	require.NoError(b, api.Furnish(c.Folder, g, p))
	require.NoError(b, config.Save(c.Files[rig.Operator]))
	started := time.Now()
	c.Start(rig.Operator)
	c.Await("every zone", func() bool {
		return !slices.ContainsFunc(rig.Decoded[api.Utility](c, "GET", "/v1/utility", "").Zones, func(z describe.Summary) bool { return len(z.Attention) > 0 })
	})
	b.Logf("the API took %v to start and hear every zone", time.Since(started))
	return c
}

const painted = `new Promise(done => requestAnimationFrame(() => setTimeout(done)))`

// BenchmarkConsoleShows times a request until the browser has painted the relays' new groups.
func BenchmarkConsoleShows(b *testing.B) {
	tab, c := pagetest.NewTab(b), rig.Running(b, host.Linux{})
	tab.Open(c.URL + "/#" + url.Values{"token": {c.Tokens[api.Read]}, "feeder": {c.Plan.Zones[0].Name}}.Encode())
	rig.Timed(b, "a change", func(int) {
		c.Must("PUT", c.Site+"/status", `{"connected": false}`)
		tab.Await(c.Drawn(c.Fastest()))
	}, func(int) {
		c.Must("PUT", c.Site+"/status", rig.Full)
		tab.Await(c.Drawn(c.Assigned(0)))
		tab.Eval(painted)
	})
}

// BenchmarkConsoleTenfold times the console on 1,200 feeders and 48,000 relays.
func BenchmarkConsoleTenfold(b *testing.B) {
	tab, c := pagetest.NewTab(b), standingIn(b, "tenfold")
	opens := func(name, done string, choice func() url.Values) {
		rig.Timed(b, name, func(int) {
			tab.Open("about:blank")
			tab.Await(`!document.querySelector('header')`)
		}, func(int) {
			tab.Open(c.URL + "/#token=" + c.Tokens[api.Read] + "&" + choice().Encode())
			tab.Await(done)
			tab.Eval(painted)
		})
	}
	opens("opens a feeder", `document.querySelector('.plots svg')`, func() url.Values {
		return url.Values{"feeder": {c.Plan.Zones[rand.IntN(len(c.Plan.Zones))].Name}}
	})
	opens("opens the utility", fmt.Sprint(`document.querySelectorAll('.tile:not(.old)').length === `, len(c.Plan.Zones)), func() url.Values { return nil })
	rig.Timed(b, "shows a hold", func(int) {
		c.Must("DELETE", c.Zone+"/hold", "")
		tab.Await(`!document.querySelector('.tile.note')`)
	}, func(int) {
		c.Must("PUT", c.Zone+"/hold", "")
		tab.Await(`document.querySelector('.tile.note')`)
		tab.Eval(painted)
	})
}

// BenchmarkOrderTenfold times an order for a mode on 1,200 feeders, from the key that gives it.
func BenchmarkOrderTenfold(b *testing.B) {
	tab, c := pagetest.NewTab(b), standingIn(b, "tenfold")
	c.Operate(tab)
	tab.Eval(`sessionStorage.setItem('by', 'Ada')`)
	preview := func(int) {
		tab.Eval(`document.querySelector('dialog')?.close()`)
		tab.Await(`!document.querySelector('dialog')`)
		tab.Eval(`document.querySelector('[aria-label="Order fast-trip"]').click()`)
		tab.Await(`document.querySelector('dialog[open]')`)
		tab.Eval(painted)
	}
	rig.Timed(b, "previews", func(int) {}, preview)
	for name, shown := range map[string]string{"shows progress": " changing to fast-trip", "shows every feeder changing": "1,200 changing to fast-trip"} {
		rig.Timed(b, name, func(int) {
			c.Must("PUT", "/v1/mode"+rig.LongWait, rig.Normal)
			tab.Await(rig.Shows("1,200 in normal"))
			preview(0)
		}, func(int) {
			tab.Press("Enter")
			tab.Await(fmt.Sprintf(`document.querySelector('#modes').textContent.includes(%q)`, shown))
			tab.Eval(painted)
		})
	}
}
