package api_test

import (
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestAFastTripThatHasEndedGivesWayToNoReclose(t *testing.T) {
	const symptom = "it keeps its fast trip"
	bugtest.Open(t, symptom)
	plannedOnLTE(t, withNoRecloseToo, func(t *testing.T, c *cluster, _ *network) {
		c.must("PUT", redFlag, c.firstFor(10*time.Second))
		c.call("PUT", "/v1/orders/dry?wait=1s", `{"mode": "no-reclose", "zones": [`+strconv.Quote(c.plan.Zones[0].Name)+`]}`)
		c.throughout(25*time.Second, "no reclosing", c.headTripsOnce)
		require.Equal(t, c.inMode(plan.NoReclose), c.groups(), symptom)
	})
}

func TestAnOldRepeatFollowsAnOrderFromJustBeforeItsFirstTry(t *testing.T) {
	const symptom = "an earlier order has superseded it"
	bugtest.Open(t, symptom)
	withTwoAPIs(t, func(t *testing.T, c *twoAPIs) {
		heal := c.network.cut(node.Operator(1)) // so that it is sure to see the first order late
		require.Empty(t, c.givenNow("PUT", c.zone+"/mode"+longWait, fastTrip)(0))
		time.Sleep(20 * time.Millisecond)
		lost := c.givenNow("PUT", c.zone+"/mode"+longWait, normal)
		time.Sleep(20 * time.Millisecond)
		heal()
		time.Sleep(3 * time.Second)
		require.NotEqual(t, control.Superseded, lost(1), symptom)
	})
}

func TestAWithdrawalByHandCanBeRepeatedAcrossARestartOfItsNode(t *testing.T) {
	const symptom = "its own first try has superseded it"
	bugtest.Open(t, symptom)
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		c.switchesAreHome()
		name := c.switchOf(plan.Restoration)
		c.must("PUT", "/v1/transfers/"+name+longWait, "")
		time.Sleep(3 * time.Second)
		withdraw := c.repeatable("DELETE", "/v1/transfers/"+name+longWait)
		require.Empty(t, withdraw())
		time.Sleep(3 * time.Second)
		c.without(c.nodeOfSwitch(name))()
		time.Sleep(time.Second)
		require.NotEqual(t, control.Superseded, withdraw(), symptom)
	})
}
