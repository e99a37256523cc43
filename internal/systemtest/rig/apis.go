package rig

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// TwoAPIs is a running cluster whose own requests go to the second.
type TwoAPIs struct {
	*Cluster
	Network *Network
	Urls    [2]string
}

func AddSecondAPI(_ *plan.Plan, inv *inventory.Inventory) {
	address, _, _ := net.SplitHostPort(inv.APIs[0].Listen)
	inv.APIs[0].Listen = address + ":6470"
	inv.APIs = append(inv.APIs, &inventory.API{Machine: "depot", Listen: address + ":6471"})
}

func WithSecondAPI(w host.World) *Network {
	n := NewNetwork(w)
	n.secondAPI = true
	return n
}

func RunningTwo(t *testing.T, w host.World, utility func() (*grid.Grid, *plan.Plan)) *TwoAPIs {
	n := WithSecondAPI(w)
	return BothAPIs(DeployedOn(t, n, utility, nil).Run(), n)
}

func BothAPIs(running *Cluster, n *Network) *TwoAPIs {
	c := &TwoAPIs{Cluster: running, Network: n}
	c.Network.Spoil(time.Millisecond, 2*time.Millisecond, 0)
	for i := range c.Urls {
		c.Urls[i] = c.Nodes[node.Operator(i)].API.URL()
	}
	c.URL = c.Urls[1]
	time.Sleep(time.Second)
	return c
}

func (c *TwoAPIs) Client(urls ...string) *api.Client {
	client, err := api.NewClient(strings.Join(urls, ","), c.Tokens[api.Operate], "")
	require.NoError(c.T, err)
	return client
}

// Order is a request, whose body may be nil.
type Order struct {
	Method, Path string
	Body         any
}

func (o Order) Through(client *api.Client) reply.Code {
	answer, err := client.Do(context.Background(), o.Method, o.Path, o.Body)
	if err == nil {
		err = answer.Close()
	}
	if refusal, ok := errors.AsType[*reply.Refusal](err); ok {
		return refusal.Code
	} else if err != nil {
		return reply.Code(err.Error())
	}
	return ""
}

func (o Order) Meanwhile(client *api.Client) <-chan reply.Code {
	code := make(chan reply.Code, 1)
	go func() { code <- o.Through(client) }()
	return code
}

func (c *TwoAPIs) Mode(name string) Order {
	return Order{"PUT", c.Zone + "/mode?wait=20s", map[string]string{"mode": name}}
}

func (c *TwoAPIs) Output() float64 {
	return Decoded[sites.Standing](c.Cluster, "GET", c.Site, "").Output
}

func (c *TwoAPIs) Shown() describe.Zone { return Decoded[describe.Zone](c.Cluster, "GET", c.Zone, "") }

func (c *TwoAPIs) SilenceTheFirst() {
	c.Stops[node.Operator(0)]()
	mute, err := c.World.Listen("tcp", strings.TrimPrefix(c.Urls[0], "http://"))
	require.NoError(c.T, err)
	c.T.Cleanup(func() { _ = mute.Close() })
}

const HastyRedFlag = "/v1/orders/red-flag?wait=1s&by=Ada"

func WithTwoAPIs(t *testing.T, test func(*testing.T, *TwoAPIs)) {
	InBubble(t, func(t *testing.T, w host.World) { test(t, RunningTwo(t, w, WithModes)) })
}

// Keyed sends a request to one API, under a client's own name for it.
func (c *TwoAPIs) Keyed(api int, key, method, path, body string, headers ...string) reply.Code {
	c.URL = c.Urls[api]
	return c.Call(method, path, body, append(headers, "Epochrelay-Order", key)...).Code
}
