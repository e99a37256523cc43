package rig

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/standing"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Waiting gives an order whose client stays, and returns once it has arrived.
func (c *Cluster) Waiting(method, path, body string) <-chan reply.Code {
	code := make(chan reply.Code, 1)
	go func() { code <- c.Call(method, path, body).Code }()
	time.Sleep(200 * time.Millisecond)
	return code
}

// Depose stalls the first zone's leader until another leads.
func (c *Cluster) Depose() {
	leader := c.Leader()
	defer c.Freeze(leader)()
	c.Await("another leader", func() bool { return c.Leader() != leader })
}

const (
	DailyOrder = "/v1/orders/daily?wait=30s"
	SecondOnly = `{"mode": "fast-trip", "zones": ["F2"]}`
)

func (c *Cluster) FirstFor(span time.Duration) string {
	return fmt.Sprintf(`{"mode": "fast-trip", "zones": [%q], "until": %q}`, c.Plan.Zones[0].Name, time.Now().Add(span).Format(time.RFC3339))
}

// Flood sends some requests a millisecond apart, and runs during. Some must be refused, and quickly. It returns how many came before the first of those.
func (c *Cluster) Flood(count int, method string, path func(i int) string, during func()) (served int) {
	var clients sync.WaitGroup
	codes := make([]reply.Code, count)
	for i := range codes {
		clients.Go(func() {
			sent := time.Now()
			codes[i] = c.Call(method, path(i), "").Code
			assert.True(c.T, codes[i] == "" || time.Since(sent) < 600*time.Millisecond, "a slow %s", codes[i])
		})
		time.Sleep(time.Millisecond)
	}
	during()
	clients.Wait()
	for served < count && codes[served] == "" {
		served++
	}
	require.Less(c.T, served, count)
	require.Subset(c.T, []reply.Code{"", "busy"}, codes)
	return served
}

func (a Answer) Refusal() *reply.Refusal {
	failure := api.Failure{Error: new(reply.Refusal)}
	_ = json.Unmarshal(a.Body, &failure) // call has checked it
	return failure.Error
}

func (c *Cluster) ZonePath(zone int) string {
	return "/v1/zones/" + url.PathEscape(c.Plan.Zones[zone].Name)
}

func (c *Cluster) HoldsOf(zone int) []reply.Hold {
	return Decoded[describe.Zone](c, "GET", c.ZonePath(zone), "").HoldList
}

// Exported returns the rows of the last ten minutes, each by its columns' names.
func (c *Cluster) Exported() (rows []map[string]string) {
	text := c.Must("GET", "/v1/events.csv?span=10m&around="+url.QueryEscape(time.Now().Format(time.RFC3339)), "")
	table, err := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff")))).ReadAll()
	require.NoError(c.T, err)
	for _, cells := range table[1:] {
		row := map[string]string{}
		for i, name := range table[0] {
			row[name] = cells[i]
		}
		rows = append(rows, row)
	}
	return rows
}

const (
	Full     = `{"connected": true, "output": 1}`
	There    = "/v1/transfers/F1-to-F2"
	Back     = "/v1/transfers/F2-to-F1"
	LongWait = "?wait=30s"
)

var Operator = node.Operator(0)

func (c *Cluster) Leader() node.ID {
	var agents []describe.Agent
	leads := func(a describe.Agent) bool { return a.Leads }
	c.Await("a leader", func() bool {
		agents = Decoded[describe.Zone](c, "GET", c.Zone, "").Agents
		return slices.ContainsFunc(agents, leads)
	})
	return agents[slices.IndexFunc(agents, leads)].Node
}

// ChangeSite changes a site wherever a copy of the shared plan has it.
func ChangeSite(t testing.TB, p *plan.Plan, index int, change func(*plan.Site)) {
	p.Sites, p.Zones = slices.Clone(p.Sites), slices.Clone(p.Zones)
	change(&p.Sites[index])
	for z := range p.Zones {
		zone := new(*p.Zones[z])
		p.Zones[z], zone.Sites = zone, slices.Clone(zone.Sites)
		for i := range zone.Sites {
			zone.Sites[i] = p.Sites[zone.Sites[i].Index]
		}
	}
	require.NoError(t, p.Seal())
}

func (c *Cluster) RecordAt(at time.Time) string {
	return c.Relay + "/record?at=" + url.QueryEscape(at.Format(time.RFC3339Nano))
}

// VouchedInstant returns the present, once the record has the first relay's word for it.
// It is a whole millisecond, as a browser's are.
func (c *Cluster) VouchedInstant() time.Time {
	at := time.Now().Truncate(time.Millisecond).Add(time.Millisecond)
	c.Await("the relay's word", func() bool {
		var stay query.Stay
		a := c.Call("GET", c.RecordAt(at), "")
		return a.Code == "" && json.Unmarshal(a.Body, &stay) == nil && stay.Doubt == "" && !stay.HeldUnknown
	})
	return at
}

const RedFlag = "/v1/orders/red-flag?wait=30s&by=Ada"

func (c *Cluster) FirstOnly() string {
	return fmt.Sprintf(`{"mode": "fast-trip", "zones": [%q]}`, c.Plan.Zones[0].Name)
}

// OnFireDay runs a test on two feeders that have modes.
func OnFireDay(t *testing.T, test func(*testing.T, *Cluster)) {
	InBubble(t, func(t *testing.T, w host.World) { test(t, RunningModes(t, w)) })
}

// Between is an order for fast trip from so long from now until so long.
func Between(from, until time.Duration) string {
	now := time.Now()
	return fmt.Sprintf(`{"mode": "fast-trip", "at": %q, "until": %q}`, now.Add(from).Format(time.RFC3339), now.Add(until).Format(time.RFC3339))
}

func (c *Cluster) TurnedDown(method, path, body string) *reply.Refusal {
	var failure api.Failure
	require.NoError(c.T, json.Unmarshal(c.Call(method, path, body).Body, &failure))
	require.NotNil(c.T, failure.Error, "%s %s succeeded", method, path)
	return failure.Error
}

func (c *Cluster) StandingOrders() []standing.StandingOrder {
	return Decoded[standing.StandingOrders](c, "GET", "/v1/orders", "").Orders
}

// TripsFast goes by the first feeder's devices.
func (c *Cluster) TripsFast() bool { return slices.Equal(c.Groups(), c.InMode(plan.FastTrip)) }

func (c *Cluster) OnLadders() bool {
	for r, group := range c.Groups() {
		if group > c.Defaults()[r] {
			return false
		}
	}
	return true
}

func (c *Cluster) Throughout(span time.Duration, what string, holds func() bool) {
	for end := time.Now().Add(span); time.Now().Before(end); time.Sleep(10 * time.Millisecond) {
		require.True(c.T, holds(), what)
	}
}

// Without stops some nodes, and returns what starts them again.
func (c *Cluster) Without(ids ...node.ID) (restore func()) {
	for _, id := range ids {
		c.Stops[id]()
	}
	return func() {
		for _, id := range ids {
			c.Start(id)
		}
	}
}
