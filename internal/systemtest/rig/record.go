package rig

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"net/url"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/archive"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func (c *Cluster) RecordOf(agent node.ID) string {
	return filepath.Join(c.Data, agent.String(), record.Folder)
}

// Sever cuts the links between one agent and the others, until the result is called.
func (c *Cluster) Sever(n *Network, one node.ID, others ...node.ID) (heal func()) {
	var hops []Hop
	for _, other := range others {
		hops = append(hops, c.hop(one, other, 0), c.hop(other, one, 0))
	}
	return n.sever(hops)
}

// LoseSignatures drops what some agents send to one, if it is long enough to have a signature. Heartbeats are still answered.
func (c *Cluster) LoseSignatures(n *Network, to node.ID, from ...node.ID) (heal func()) {
	var hops []Hop
	for _, id := range from {
		hops = append(hops, c.hop(id, to, 220))
	}
	return n.sever(hops)
}

// Delay has all that some nodes send to one arrive so much later.
func (c *Cluster) Delay(n *Network, lag time.Duration, to node.ID, from ...node.ID) {
	for _, id := range from {
		n.late.Store(c.hop(id, to, 0), lag)
	}
}

func (c *Cluster) hop(from, to node.ID, least int) Hop {
	at := netip.MustParseAddrPort(c.Nodes[to].Node.Config.Listen)
	raw, err := host.NewAddress(at, at)
	require.NoError(c.T, err)
	return Hop{from, string(raw), least}
}

func (n *Network) sever(hops []Hop) (heal func()) {
	n.Counting.Lock()
	defer n.Counting.Unlock()
	n.Severed = append(n.Severed, hops...)
	return func() {
		n.Counting.Lock()
		defer n.Counting.Unlock()
		n.Severed = nil
	}
}

func Spanning(from, to time.Time) string {
	return "?" + url.Values{"from": {from.Format(time.RFC3339Nano)}, "to": {to.Format(time.RFC3339Nano)}}.Encode()
}

func (c *Cluster) History(from, to time.Time) (periods [][]query.Period) {
	for _, feeder := range Decoded[struct{ Feeders []archive.FeederHistory }](c, "GET", "/v1/history"+Spanning(from, to), "").Feeders {
		periods = append(periods, feeder.Periods)
	}
	require.Len(c.T, periods, len(c.Plan.Zones))
	return periods
}

// PeriodAt is the first feeder's, cut down to a millisecond.
func (c *Cluster) PeriodAt(at time.Time) query.Period {
	return c.History(at, at.Add(time.Millisecond))[0][0]
}

func (c *Cluster) Recorded(at time.Time) query.Stay {
	return Decoded[query.Stay](c, "GET", c.RecordAt(at)+"&wait=10s", "")
}

// Amid returns an instant after which nothing happens until the record has it.
func Amid() time.Time {
	time.Sleep(3 * time.Second)
	defer time.Sleep(12 * time.Second)
	return time.Now().Truncate(time.Millisecond)
}

// PastForm is the console's panel for a past time, on the cluster's clock.
type PastForm struct{ *pagetest.Tab }

func (c *Cluster) PastForm(tab *pagetest.Tab) PastForm {
	c.Open(tab, "#"+url.Values{"token": {c.Tokens[api.Read]}, "feeder": {c.Plan.Zones[0].Name}}.Encode())
	tab.Await(`document.querySelector('#past input')`)
	tab.Eval(fmt.Sprintf(`Date.now = () => %d`, time.Now().UnixMilli()))
	return PastForm{tab}
}

func One(set bool) int { return map[bool]int{true: 1}[set] }

func Pick[T any](dice *rand.Rand, from ...T) T { return from[dice.IntN(len(from))] }
