package service

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/durable"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestAnAgentIsNotStoppedForAnotherPlansNumbers(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		agent := node.Agent(0, 0)
		y.write(agent, nil)
		require.NoError(t, y.Reload())
		require.NoError(t, record.WriteMembers(y.livesOf(agent)[0].Config.Data, durable.Label{}, map[node.ID]string{victim: "R1"}))
		y.write(agent, func(c *nodeconfig.Config) { c.Zone.Relays = []plan.Relay{{Name: "R2"}} })
		require.ErrorContains(t, y.Reload(), "numbered by another plan")
		require.Equal(t, Running, y.Statuses()[agent].State)
		require.Len(t, y.livesOf(agent), 1)
	})
}

func TestANodeIsNotStoppedForARelayThatAnotherHas(t *testing.T) {
	address := hosttest.Subnet(t) + "1:7001"
	inYard(t, func(t *testing.T, y *yard) {
		require.NoError(t, y.Reload())
		running := y.livesOf(victim)[0]
		next := *running.Config
		next.World, next.Listen, next.Device = nil, address, new(gateway.Device)
		require.NoError(t, running.couldRestart(&next))
		claim, err := claimRelay(&next)
		require.NoError(t, err)
		require.ErrorContains(t, running.couldRestart(&next), "is running already")
		require.NoError(t, claim.Close())
	})
}
