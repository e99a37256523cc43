package rig

import (
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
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
	require.NoError(c.T, c.Deployment.AddUser(users.User{Name: name, Role: role, Zones: zones, Token: users.HashOf(token)}))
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
