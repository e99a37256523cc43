package rig

import (
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Weakened runs four feeders with fire risk. The first one's fast trip is changed as another grid, or an earlier release, would have it.
func Weakened(t testing.TB, w host.World, change func(*plan.Zone, *plan.Mode)) *Cluster {
	return DeployedOn(t, w, FourFeeders, func(p *plan.Plan, _ *inventory.Inventory) {
		text, err := json.Marshal(p.Zones[0])
		require.NoError(t, err)
		zone := new(plan.Zone)
		require.NoError(t, json.Unmarshal(text, zone))
		change(zone, &zone.Modes[zone.ForFastTrip()-1])
		p.Zones = append([]*plan.Zone{zone}, p.Zones[1:]...)
		require.NoError(t, p.Seal())
	}).Run()
}

// Reclosing has a relay go on reclosing in every mode.
func Reclosing(r int) func(*plan.Zone, *plan.Mode) {
	return func(z *plan.Zone, _ *plan.Mode) {
		for i := range z.Relays[r].Others {
			z.Relays[r].Others[i].Reclosing = &protection.Reclosing{OpenS: []float64{2, 10}}
		}
	}
}

func OnlyStopsReclosing(z *plan.Zone, m *plan.Mode) {
	m.Name, z.Lacks, z.Remedy = plan.NoReclose, []string{"fast-trip: its fuse is too slow"}, "fit a smaller link"
}

func WithNoFastTrip(z *plan.Zone, _ *plan.Mode) {
	z.Modes = slices.DeleteFunc(z.Modes, func(m plan.Mode) bool { return plan.ForFire(m.Name) })
	z.Lacks, z.Remedy = []string{"fast-trip: it has too few groups"}, "give it more groups"
}

func CodesOf(shortfalls []achieved.Shortfall) (codes []string) {
	for _, s := range shortfalls {
		codes = append(codes, strings.TrimSpace(string(s.Code)+" "+s.Relay))
	}
	return codes
}

// RequireStanding wants the zone, the utility, the metrics, the last event and the record all to say the same of the first feeder.
func (c *Cluster) RequireStanding(mode, recorded string, shortfalls ...string) {
	c.T.Helper()
	then := Amid()
	zone, metrics := Decoded[describe.Zone](c, "GET", c.Zone, ""), string(c.Must("GET", "/metrics", ""))
	for _, s := range []describe.Summary{zone.Summary, Decoded[struct{ Zones []describe.Summary }](c, "GET", "/v1/utility", "").Zones[0]} {
		require.Equal(c.T, []any{mode, plan.FastTrip, shortfalls}, []any{*s.Mode, *s.OrderedMode, CodesOf(s.Shortfalls)})
	}
	require.Contains(c.T, metrics, `epochrelay_zone_mode{mode="`+mode+`",zone="F1 `)
	require.Contains(c.T, metrics, `epochrelay_zone_mode_ordered{mode="fast-trip",zone="F1 `)
	require.Len(c.T, regexp.MustCompile(`(?m)^epochrelay_zone_mode_shortfall.*zone="F1 .* 1$`).FindAllString(metrics, -1), len(shortfalls))
	events := slices.DeleteFunc(c.Events("mode"), func(e *picture.Event) bool { return e.Zone != zone.Name })
	told := events[len(events)-1].Text
	require.Equal(c.T, mode == plan.FastTrip, strings.HasPrefix(told, "the feeder is in fast-trip"), told)
	for _, s := range zone.Shortfalls {
		require.Contains(c.T, told, s.Text)
		require.True(c.T, slices.ContainsFunc(zone.Attention, func(n reply.Notice) bool { return strings.Contains(n.Text, s.Text) }), s.Text)
	}

	// A relay that is on its own group must not speak for the feeder.
	asked := node.Relay(0, len(zone.Relays)-1)
	offline, err := query.Query([]string{c.RecordOf(c.Agents()[0])}, asked, then)
	require.NoError(c.T, err)
	for _, stay := range []query.Stay{c.Recorded(then), offline} {
		require.Equal(c.T, []any{recorded, plan.FastTrip}, []any{stay.Mode, stay.OrderedMode})
		require.Len(c.T, stay.Shortfalls, len(shortfalls))
		for i, s := range zone.Shortfalls {
			require.Equal(c.T, s.Relay, stay.Shortfalls[i].Relay)
		}
	}
}

func WithOnlyTheOtherFastTrip(z *plan.Zone, _ *plan.Mode) {
	z.Modes = slices.DeleteFunc(z.Modes, func(m plan.Mode) bool { return m.Name == plan.HeadAlone })
}

const BriefRedFlag = "/v1/orders/red-flag?wait=1s&by=Ada"

var WithSideSteps = Planned("../testdata/fire.toml")

func PlannedOnLTE(t *testing.T, planned func() (*grid.Grid, *plan.Plan), test func(*testing.T, *Cluster, *Network)) {
	InBubble(t, func(t *testing.T, w host.World) {
		links := NewNetwork(w)
		c := DeployedOn(t, links, planned, nil).Run()
		links.Spoil(25*time.Millisecond, 75*time.Millisecond, 0.01)
		time.Sleep(10 * time.Second)
		test(t, c, links)
	})
}

// ReclosersBut names the first feeder's devices that reclose, other than one.
func (c *Cluster) ReclosersBut(silent int) (names []string) {
	for r, group := range c.Groups() {
		if relay := &c.Plan.Zones[0].Relays[r]; r != silent && !relay.OnTie && relay.Settings(group).Recloses() {
			names = append(names, relay.Name)
		}
	}
	return names
}

// LastAwaited is a relay for which the first feeder's head waits directly, and aside the head's side step.
func (c *Cluster) LastAwaited() (relay int, aside plan.Group) {
	mode := &c.Plan.Zones[0].Modes[c.Plan.Zones[0].ForFastTrip()-1]
	head := mode.Moves[slices.IndexFunc(mode.Moves, func(m plan.Move) bool { return m.Relay == 0 })]
	return mode.Moves[slices.Max(head.After)].Relay, mode.SideStepOf(0)
}

// WithNoDirectCrossing has the order for fast-trip-head that earlier releases planned: the others stop tripping, and then the head moves.
func WithNoDirectCrossing() (*grid.Grid, *plan.Plan) {
	return WithAnotherHead("../testdata/fire.toml", func(zone *plan.Zone, mode *plan.Mode, ends []plan.Group) {
		last := plan.Move{To: ends[0]}
		mode.Moves = nil
		for r := 1; r < len(ends); r++ {
			if ends[r] != zone.Relays[r].Default() {
				last.After, mode.Moves = append(last.After, len(mode.Moves)), append(mode.Moves, plan.Move{Relay: r, To: ends[r]})
			}
		}
		mode.Moves = append(mode.Moves, last)
	})
}

// WithAnotherHead plans a grid, and edits the first feeder's fast-trip-head.
func WithAnotherHead(path string, edit func(zone *plan.Zone, mode *plan.Mode, ends []plan.Group)) (*grid.Grid, *plan.Plan) {
	g, p := Planned(path)()
	number, _ := p.Zones[0].ModeNamed(plan.HeadAlone)
	edit(p.Zones[0], &p.Zones[0].Modes[number-1], p.Zones[0].Ends(number))
	if err := p.Seal(); err != nil {
		panic(err)
	}
	return g, p
}

// DeclareOut has a relay, whose node is left stopped, declared out of a change to fast trip. It returns the path of its bypass.
func (c *Cluster) DeclareOut(id node.ID, name string) string {
	path := "/v1/relays/" + url.PathEscape(name) + "/bypass"
	c.Stops[id]()
	require.Equal(c.T, reply.NotFinished, c.Call("PUT", c.Zone+"/mode?wait=1s", FastTrip).Code)
	c.Await("the change", func() bool { return Decoded[describe.Zone](c, "GET", c.Zone+LongWait, "").Change != nil })
	c.Must("PUT", path+LongWait, "")
	c.Must("PUT", c.Zone+"/mode"+LongWait, FastTrip)
	return path
}

// WithNoRecloseToo has that mode beside a fast trip, as only an engineer's own table can.
func WithNoRecloseToo() (*grid.Grid, *plan.Plan) {
	return WithAnotherHead("../testdata/fire.toml", func(_ *plan.Zone, mode *plan.Mode, ends []plan.Group) {
		mode.Name, mode.SideSteps, mode.Moves = plan.NoReclose, nil, []plan.Move{{To: ends[0]}}
	})
}

func (c *Cluster) HeadTripsOnce() bool {
	return !c.Plan.Zones[0].Relays[0].Settings(c.Groups()[0]).Recloses()
}

// Lone is a relay whose lease no other's depends on.
var Lone = node.Relay(0, 3)

func (c *Cluster) LoneRelay() describe.Relay {
	return Decoded[describe.Relay](c, "GET", fmt.Sprint("/v1/relays/", c.Plan.Zones[0].Relays[Lone.Index()].Name), "")
}

const FastTrip, Normal = `{"mode": "fast-trip"}`, `{"mode": "normal"}`

// Markup is a name or a reason that a page or a spreadsheet might run.
const Markup = `=1+1 <img src=x onerror="window.run=1">`

func RunningModes(t testing.TB, w host.World) *Cluster { return DeployedOn(t, w, WithModes, nil).Run() }

// InMode gives the first feeder's groups in a mode.
func (c *Cluster) InMode(name string) (groups []plan.Group) {
	zone := c.Plan.Zones[0]
	number, found := zone.ModeNamed(name)
	require.True(c.T, found, "the test's grid has no %s", name)
	for _, path := range zone.Paths(&zone.Modes[number-1]) {
		groups = append(groups, path[len(path)-1])
	}
	return groups
}

// SwitchOf names a switch whose mode isolates the first feeder.
func (c *Cluster) SwitchOf(kind plan.Kind) string {
	modes := c.Plan.Zones[0].Modes
	i := slices.IndexFunc(modes, func(m plan.Mode) bool { return m.Kind == kind && m.Isolated })
	require.GreaterOrEqual(c.T, i, 0, "the test's grid has no %s", kind)
	return modes[i].Name
}

func (c *Cluster) MoverOf(mode string) node.ID {
	number, _ := c.Plan.Zones[0].ModeNamed(mode)
	return node.Relay(0, c.Plan.Zones[0].Modes[number-1].Moves[0].Relay)
}

// FirstMover is a relay that later moves of fast trip wait for.
func (c *Cluster) FirstMover() (node.ID, string) {
	zone := c.Plan.Zones[0]
	number, _ := zone.ModeNamed(plan.FastTrip)
	moves := zone.Modes[number-1].Moves
	later := slices.IndexFunc(moves, func(m plan.Move) bool { return len(m.After) > 0 })
	r := moves[moves[later].After[0]].Relay
	return node.Relay(0, r), zone.Relays[r].Name
}

// LoseLog starts the zone's agents again on empty disks, but for any that is kept, and some other nodes while they are down.
func (c *Cluster) LoseLog(kept node.ID, others ...node.ID) {
	for _, id := range c.Agents() {
		if c.Stops[id](); id != kept {
			require.NoError(c.T, os.RemoveAll(filepath.Join(c.Data, id.String())))
		}
	}
	for _, id := range others {
		c.Stops[id]()
	}
	for _, id := range append(others, c.Agents()...) {
		c.Start(id)
	}
}

var FourFeeders = Planned("../testdata/four.toml")

func (c *Cluster) NameOf(id node.ID) string { return c.Plan.Zones[0].Relays[id.Index()].Name }

// SetAtPanel has a person leave a relay on a group.
func (c *Cluster) SetAtPanel(id node.ID, group plan.Group) {
	c.Turn(id, fmt.Sprint("panel ", group))
	c.Turn(id, "local off")
}

func (c *Cluster) AwaitTheirs(id node.ID) {
	c.Await("the person's choice", func() bool {
		return Decoded[describe.Relay](c, "GET", "/v1/relays/"+url.PathEscape(c.NameOf(id)), "").Local
	})
}

func (c *Cluster) PutBack(id node.ID) control.Holding {
	return Decoded[control.Holding](c, "DELETE", "/v1/relays/"+url.PathEscape(c.NameOf(id))+"/hold"+LongWait, "")
}

// LastInFastTrip returns the relay that moves last, and one that it waits for.
func (c *Cluster) LastInFastTrip() (last, before node.ID) {
	number, _ := c.Plan.Zones[0].ModeNamed(plan.FastTrip)
	mode := &c.Plan.Zones[0].Modes[number-1]
	waves := mode.Waves()
	move := mode.Moves[slices.Index(waves, slices.Max(waves))]
	return node.Relay(0, move.Relay), node.Relay(0, mode.Moves[slices.Max(move.After)].Relay)
}
