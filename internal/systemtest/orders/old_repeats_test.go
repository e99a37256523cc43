package orders_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// givenNow returns what tries one request at an API, with its key and its true date.
func givenNow(c *rig.TwoAPIs, method, path, body string) func(api int) reply.Code {
	given := time.Now()
	return func(api int) reply.Code {
		return c.Keyed(api, given.String(), method, path, body, "Epochrelay-Given", fmt.Sprint(-time.Since(given).Milliseconds()))
	}
}

func TestARepeatThatTheZoneHasForgottenLiftsNoNewerHold(t *testing.T) { repeatAForgottenRelease(t, 1) }

// repeatAForgottenRelease gives it at the second API, and repeats it at one.
func repeatAForgottenRelease(t *testing.T, api int, headers ...string) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		hold := c.Zone + "/hold" + rig.LongWait + "&by=Ada"
		c.Must("PUT", hold, "")
		require.Empty(t, c.Keyed(1, "done", "DELETE", hold, ""))
		for i := range ledger.KeptPast + 1 {
			c.Must("DELETE", fmt.Sprint(hold, i), "")
		}
		c.Must("PUT", hold, "")
		c.Keyed(api, "done", "DELETE", hold, "", headers...)
		require.True(t, *c.Shown().Held, "the newer hold is lifted")
	})
}

func TestARepeatThatTheZoneHasForgottenBringsNoHoldBack(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		hold := c.Zone + "/hold" + rig.LongWait + "&id=job"
		place := givenNow(c, "PUT", hold, "")
		require.Empty(t, place(0))
		time.Sleep(time.Second)
		c.Must("DELETE", hold, "")
		for i := range ledger.KeptPast + 1 {
			c.Must("PUT", fmt.Sprint(hold, i), "")
			c.Must("DELETE", fmt.Sprint(hold, i), "")
		}
		time.Sleep(time.Second)
		require.Equal(t, reply.Superseded, place(1))
		require.False(t, *c.Shown().Held)
	})
}

// A repeat that its zone never had, or has forgotten, gets `superseded` if it is over 2 s old, and an order about the same thing
// has come since its first try. That is dated by `Epochrelay-Given`, or by its arrival at the same API. If the API cannot tell which
// came first, it lets only a hold or a mode for fire pass.
func TestARepeatAtAnotherAPIFollowsNoLaterOrderOfThatAPI(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		c.Network.Cut(rig.Operator)
		toNormal := givenNow(c, "PUT", c.Zone+"/mode?wait=3s", rig.Normal)
		require.Equal(t, reply.NotCertified, toNormal(0))
		require.Empty(t, givenNow(c, "PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)(1))
		require.Equal(t, reply.Superseded, toNormal(1))
		require.True(t, c.TripsFast())
	})
}

func TestAnAPIThatHasRestartedRefusesNoRepeatOfAFastTrip(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.Normal)
		protect := givenNow(c, "PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		time.Sleep(5 * time.Second)
		heal := c.Network.Cut(node.Operator(1))
		reboot(c, node.Operator(1))
		time.AfterFunc(time.Second, heal)
		require.Empty(t, protect(1))
	})
}

func TestTheReleaseOfOneHoldRefusesNoRepeatOfAnother(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		hold := c.Zone + "/hold" + rig.LongWait + "&by=Ada&id=job-"
		c.Must("PUT", hold+"41", "")
		next := givenNow(c, "PUT", hold+"42", "")
		time.Sleep(3 * time.Second)
		c.Must("DELETE", hold+"41", "")
		require.Empty(t, next(1))
	})
}

func TestTheRepeatOfAWordThatNoLogHadFollowsNoLaterOne(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		bodies := map[string]string{"PUT": rig.FastTrip}
		for _, methods := range [][2]string{{"PUT", "DELETE"}, {"DELETE", "PUT"}} {
			first, later := methods[0], methods[1]
			heal := c.Network.Cut(rig.Operator)
			require.NotEmpty(t, c.Keyed(0, "first", first, rig.HastyRedFlag, bodies[first]))
			time.Sleep(3 * time.Second)
			c.Keyed(1, "later", later, rig.RedFlag, bodies[later])
			heal()
			time.Sleep(3 * time.Second)
			require.Equal(t, reply.Superseded, c.Keyed(0, "first", first, rig.HastyRedFlag, bodies[first]), first)
		}
	})
}

func TestARepeatThatASiteNeverHadReplacesNoLaterStatus(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		low, alike := givenNow(c, "PUT", c.Site+"/status", output(0.2)), givenNow(c, "PUT", c.Site+"/status", output(0.9))
		time.Sleep(3 * time.Second)
		c.Must("PUT", c.Site+"/status", output(0.9))
		require.Equal(t, []reply.Code{reply.Superseded, reply.Superseded, ""}, []reply.Code{low(0), low(1), alike(1)})
		require.InDelta(t, 0.9, c.Output(), 0)
	})
}

func TestAnOlderRepeatGetsNoNewerOneRefused(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		for path, bodies := range opposites(c) {
			older := givenNow(c, "PUT", path, bodies[0])
			time.Sleep(4 * time.Second)
			newer := givenNow(c, "PUT", path, bodies[1])
			time.Sleep(4 * time.Second)
			require.Equal(t, []reply.Code{"", ""}, []reply.Code{older(1), newer(1)})
		}
		requireTheLaterOnes(c)
	})
}

func TestAnOlderCancellingGetsNoNewerOrderRefused(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		c.Must("PUT", rig.RedFlag, rig.FastTrip)
		older := givenNow(c, "DELETE", rig.RedFlag, "")
		time.Sleep(4 * time.Second)
		newer := givenNow(c, "PUT", rig.RedFlag, rig.FastTrip)
		time.Sleep(4 * time.Second)
		require.Equal(t, []reply.Code{"", ""}, []reply.Code{older(1), newer(1)})
	})
}

func TestARepeatFromBeforeALostLogLiftsNoHold(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		hold := c.Zone + "/hold" + rig.LongWait + "&by=Ada"
		release := givenNow(c, "DELETE", hold, "")
		require.Empty(t, release(0))
		c.Must("PUT", hold, "")
		c.Archive()(func(node.ID) bool { return false })
		c.BeginRestored()
		c.Urls[0] = c.URL
		require.Equal(t, reply.Superseded, release(0))
	})
}

func TestAnOldRepeatReplacesNoStatusFromBeforeARestart(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		alike := givenNow(c, "PUT", c.Site+"/status", output(0.9))
		time.Sleep(time.Second)
		old := givenNow(c, "PUT", c.Site+"/status", output(0.2))
		time.Sleep(3 * time.Second)
		c.Must("PUT", c.Site+"/status", output(0.9))
		reboot(c, node.Site(0))
		time.Sleep(time.Second)
		require.Empty(t, alike(1))
		require.NotEmpty(t, old(1), "the old status is taken")
		reboot(c, node.Operator(1))
		time.Sleep(time.Second)
		require.NotEmpty(t, old(1), "an API that has started since cannot tell which came first")
	})
}

func TestAStatusThatHasWaitedForItsNodeIsTaken(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		c.Must("PUT", c.Site+"/status", output(0.9))
		start := c.Without(node.Site(0))
		time.Sleep(time.Second)
		waiting := givenNow(c, "PUT", c.Site+"/status", output(0.2))
		require.Equal(t, reply.Unreachable, waiting(0))
		time.Sleep(20 * time.Second)
		start()
		time.Sleep(time.Second)
		require.Empty(t, waiting(1))
	})
}

func TestAnOldRepeatFollowsNoOrderFromJustAfterItsFirstTry(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		for path, bodies := range opposites(c) {
			old := givenNow(c, "PUT", path, bodies[0])
			time.Sleep(time.Second)
			c.Must("PUT", path, bodies[1])
			time.Sleep(3 * time.Second)
			require.Equal(t, []reply.Code{reply.Superseded, reply.Superseded}, []reply.Code{old(0), old(1)}, path)
		}
		requireTheLaterOnes(c)
	})
}

func TestAnOldRepeatForNormalFollowsNoCancellingThatIsForgotten(t *testing.T) {
	rig.WithTwoAPIs(t, func(t *testing.T, c *rig.TwoAPIs) {
		relax, protect := givenNow(c, "PUT", rig.RedFlag, rig.Normal), givenNow(c, "PUT", "/v1/orders/other"+rig.LongWait, rig.FastTrip)
		time.Sleep(3 * time.Second)
		c.Call("DELETE", rig.RedFlag, "")
		for i := range 17 {
			c.Call("DELETE", fmt.Sprint("/v1/orders/job-", i), "")
		}
		require.Equal(t, []reply.Code{reply.Superseded, ""}, []reply.Code{relax(1), protect(1)})
	})
}

func TestARepeatedRemovalOfAPassThatIsBackIsNotConfirmed(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		path, body := fmt.Sprint("/v1/relays/", c.LoneRelay().Name, "/pass"), fmt.Sprintf(`{"digest": %q}`, c.LoneRelay().Pass)
		remove := c.Repeatable("DELETE", path)
		require.Equal(t, []reply.Code{"", ""}, []reply.Code{remove(), remove()})
		c.Must("PUT", path, body)
		require.Equal(t, reply.Superseded, remove())
	})
}
