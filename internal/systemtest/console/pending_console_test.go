package console_test

import (
	"net/url"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestAFeederNamesTheOtherFeedersRelayThatATieWaitsFor(t *testing.T) {
	inConsole(t, rig.RunningModes, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		tie, supplier := c.SwitchOf(plan.Restoration), c.Plan.Zones[1]
		number, _ := supplier.ModeNamed(tie)
		r := supplier.Modes[number-1].Moves[0].Relay
		silent := supplier.Relays[r].Name
		restore := c.Without(node.Relay(1, r))
		require.Equal(t, reply.NotPermitted, c.TurnedDown("PUT", "/v1/transfers/"+tie+"?wait=5s", "").Code)
		tab.Await(rig.Says(".notices", "it waits for "+silent+", which is silent") + " && " + rig.Says("#modes", "NOT in force yet") + " && " + rig.Says("#diagram", "cut off"))
		require.Equal(t, false, tab.Eval(rig.Shows("nothing needs attention")+" || "+rig.Says("#diagram", "fed from")))
		link := url.Values{"feeder": {supplier.Name}, "relay": {silent}}.Encode()
		require.Equal(t, "#"+link, tab.Eval(`document.querySelector('.pending a').hash`))

		restore()
		tab.Await(rig.Says("#diagram", ": fed from F2") + " && !document.querySelector('.pending')")
	})
}

func TestAFeederSaysThatATieWaitsForAFeederWithNoLeader(t *testing.T) {
	inConsole(t, rig.RunningModes, func(t *testing.T, c *rig.Cluster, tab *pagetest.Tab) {
		c.Without(node.Agents(c.Plan.Zones[1])...)
		require.Equal(t, reply.NotPermitted, c.TurnedDown("PUT", "/v1/transfers/"+c.SwitchOf(plan.Restoration)+"?wait=5s", "").Code)
		tab.Await(rig.Says(".notices", "it waits for F2, which has no leader that answers"))
	})
}
