package rig

import (
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/dnp3"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/scada"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

func WithInverter(t testing.TB, inv *inventory.Inventory, site string) {
	port, err := emulate.NewInverterBench("127.0.0.1:0", 1000, device.SiteSpec{}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(port.Close)
	inv.Profiles["inverter"] = port.Device()
	inv.Devices = append(inv.Devices, inventory.Device{Node: site, Profile: "inverter", Address: port.Address()})
}

// Hire adds a person, and returns the cluster as their token reaches it.
func (c *Cluster) Hire(name string, role users.Role, zones ...string) *Cluster {
	token := strings.TrimSpace(string(api.NewToken()))
	require.NoError(c.T, c.Deployment.Access().AddUser(users.User{Name: name, Role: role, Zones: zones, Token: users.HashOf(token)}))
	c.ReloadEveryAPI()
	return &Cluster{T: c.T, URL: c.URL, HTTP: c.HTTP, Tokens: map[api.Access]string{api.Operate: token}}
}

func (c *Cluster) ReloadEveryAPI() {
	for _, id := range c.Deployment.APIs() {
		require.NoError(c.T, c.Nodes[id].Reload(id))
		c.Freeze(id)() // its loop has then taken the reload up
	}
}

func (c *Cluster) Forbids(method, path, body string) string {
	c.T.Helper()
	refusal := c.TurnedDown(method, path, body)
	require.EqualValues(c.T, "forbidden", refusal.Code, "%s %s %s: %s", method, path, body, refusal.Message)
	return refusal.Message
}

// ScadaClient has the token of an operator called scada.
func (c *Cluster) ScadaClient(urls ...string) *api.Client {
	client, err := api.NewClient(strings.Join(urls, ","), c.Hire("scada", users.Operator, "*").Tokens[api.Operate], "")
	require.NoError(c.T, err)
	return client
}

const LatchOn, LatchOff = 3, 4

// FirstLatch starts an outstation and its master. The result selects and operates the first feeder's output.
func FirstLatch(t *testing.T, w host.World, client scada.API) func(code byte) error {
	return LatchOf(t, w, client, 0)
}

// LatchOf is FirstLatch for any output.
func LatchOf(t *testing.T, w host.World, client scada.API, output uint16) func(code byte) error {
	outstation, err := scada.Open(t.Context(), client, plan.FastTrip, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	listener, err := w.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go outstation.Serve(t.Context(), listener, &scada.Door{Options: scada.Options{Address: 10}})
	conn, err := w.Dial(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	master, err := dnp3.Open(conn, dnp3.Options{Outstation: 10, Timeout: 5 * time.Second, Notify: func(error) {}})
	require.NoError(t, err)
	return func(code byte) error {
		operate, _, err := master.Select(dnp3.Control{12, 1, 0x28, 1, 0, byte(output), byte(output >> 8), code, 1, 17: 0})
		require.NoError(t, err)
		return operate()
	}
}
