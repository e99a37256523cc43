package room_test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/commands"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/dnp3"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

const fire = `{"mode": "fast-trip"}`

func first(c *rig.Cluster) string { return c.Plan.Zones[0].Name }

func shown(c *rig.Cluster) describe.Zone { return rig.Decoded[describe.Zone](c, "GET", c.Zone, "") }

// ctl runs it with the shared token, and wants an exit status.
func ctl(c *rig.Cluster, status int, args ...string) (printed, said string) {
	c.T.Helper()
	var out, errs bytes.Buffer
	args = append([]string{"ctl", "--api", c.URL, "--token-file", filepath.Join(c.Folder, api.Operate.TokenFile())}, args...)
	require.Equal(c.T, status, commands.Converse(args, nil, &out, &errs), "%v: %s%s", args[5:], &out, &errs)
	return out.String(), errs.String()
}

func TestAnAbnormalFeederIsPartialAndTakesAndEndsAFastTrip(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		ctl(c, 0, "abnormal", first(c), "F2", "--id", "SO-12", "--by", "Ada", "--reason", "load moved")
		zone := shown(c)
		require.Equal(t, []any{achieved.Partial, []string{"abnormal "}, false, 0}, []any{*zone.Mode, codes(zone.Shortfalls), *zone.Held, len(zone.HoldList)})
		require.Equal(t, "Ada", zone.Abnormal[0].By)
		inNormal := rig.Amid()

		preview, _ := ctl(c, 0, "mode", "fast-trip", first(c), "--preview")
		answer, _ := ctl(c, 0, "mode", "fast-trip", first(c), "--id", "fire")
		require.Contains(t, preview, "added load may trip it")
		require.Contains(t, answer, "added load may trip it")
		require.True(t, c.TripsFast())
		c.Restart(c.Agents()...)
		time.Sleep(5 * time.Second)
		inFastTrip := rig.Amid()
		require.True(t, c.TripsFast())
		for _, at := range []time.Time{inNormal, inFastTrip} {
			period, stay := c.PeriodAt(at), c.Recorded(at)
			require.Equal(t, []any{achieved.Partial, achieved.Partial, []string{"abnormal "}}, []any{period.Achieved, stay.Mode, codes(period.Exceptions)})
			require.Contains(t, period.Exceptions[0].Text, "SO-12")
		}

		ctl(c, 0, "cancel", "fire")
		require.True(t, c.OnLadders(), "it is no hold")
		c.Must("PUT", "/v1/orders/timed?wait=30s", rig.Between(0, 10*time.Second))
		c.Await("the timed end", c.OnLadders)

		ctl(c, 2, "release", "zone", first(c), "--id", "SO-12", "--by", "Bo")
		unnamed, _ := ctl(c, 0, "release", "zone", first(c), "--by", "Ada")
		require.Contains(t, unnamed, "STILL ABNORMAL")
		ctl(c, 0, "release", "zone", first(c), "--id", "SO-12", "--by", "Ada")
		c.Await("normal", func() bool { return *shown(c).Mode == plan.Normal })
		require.Equal(t, plan.Normal, c.PeriodAt(rig.Amid()).Achieved)
		require.Len(t, rig.Decoded[describe.Zone](c, "GET", "/v1/zones/F2", "").Abnormal, 1, "each feeder is released by itself")
	})
}

func codes(shortfalls []achieved.Shortfall) (all []string) {
	for _, s := range shortfalls {
		all = append(all, string(s.Code)+" "+s.Relay)
	}
	return all
}

func TestABadDeclarationChangesNothing(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		c.Must("PUT", "/v1/zones/F2/hold?id=job", "")
		for want, args := range map[string][]string{
			"give an id": {first(c)}, "no zone named": {first(c), "F9", "--id", "a"}, "id must be": {first(c), "--id", "a b"},
			"lost its log": {first(c), "--id", "lost-log"}, "another hold has that id": {first(c), "F2", "--id", "job"},
		} {
			_, said := ctl(c, 2, append([]string{"abnormal"}, args...)...)
			require.Contains(t, said, want)
		}
		c.Hire("cy", users.Operator, "F2").Forbids("PUT", "/v1/abnormal?id=a", fmt.Sprintf(`{"zones": ["F2", %q]}`, first(c)))
		for _, zone := range rig.Decoded[api.Utility](c, "GET", "/v1/utility", "").Zones {
			require.Empty(t, zone.Abnormal)
		}
		ctl(c, 0, "abnormal", "F2", "--id", "SO-1")
		require.Equal(t, reply.AnothersHold, c.TurnedDown("PUT", "/v1/zones/F2/hold?id=SO-1", "").Code, "its release would name both")
	})
}

func TestAnAbnormalFeederLeasesNothingAndBeginsNoTransfer(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		c.Must("PUT", rig.There+rig.LongWait, "")
		ctl(c, 0, "abnormal", first(c), "--id", "SO-1")
		require.Equal(t, c.Defaults(), c.Groups())
		c.Depose()
		time.Sleep(20 * time.Second)
		require.Equal(t, c.Defaults(), c.Groups())
		require.True(t, rig.Decoded[sites.Standing](c, "GET", rig.There, "").Permitted, "one that is in force can still be switched back")
		c.Must("DELETE", rig.There+rig.LongWait, "")
		require.Equal(t, reply.TransferDeclined, c.TurnedDown("PUT", rig.There, "").Code)
		ctl(c, 0, "release", "zone", first(c), "--id", "SO-1")
		c.AwaitGroups(c.Fastest())
		c.Must("PUT", rig.There+rig.LongWait, "")
	})
}

func TestADeclarationStopsOnlyANewRestoration(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		name := c.SwitchOf(plan.Restoration)
		tie, restore := "/v1/transfers/"+name, c.Without(c.MoverOf(name))
		require.Equal(t, reply.NotPermitted, c.TurnedDown("PUT", tie+"?wait=2s", "").Code)
		ctl(c, 0, "abnormal", first(c), "F2", "--id", "SO-1")
		c.Depose()
		restore()
		c.Must("PUT", tie+rig.LongWait, "")
		c.Must("DELETE", tie+rig.LongWait, "")

		for range 2 { // a new leader finds its section open
			require.Contains(t, c.TurnedDown("PUT", tie+rig.LongWait, "").Message, "declared abnormal")
			time.Sleep(time.Second)
			c.Restart(slices.Concat(c.Agents(), node.Agents(c.Plan.Zones[1]))...)
			time.Sleep(5 * time.Second)
		}
		c.Must("DELETE", tie+rig.LongWait, "")
		require.True(t, c.OnLadders())
	})
}

func TestSwitchgearGoesHomeOnAnAbnormalFeederAndSetsOutNoMore(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		g := rig.RunningGeared(t, w, plan.Restoration, gateway.Modbus)
		mend := g.WithdrawalWaits("open")
		g.Call("PUT", "/v1/abnormal?id=SO-1&wait=1s", fmt.Sprintf(`{"zones": [%q]}`, first(g.Cluster)))
		mend()
		g.Await("home", func() bool { return g.Gear.Position() == "home" })
		require.Equal(t, reply.TransferDeclined, g.TurnedDown("PUT", g.Path, "").Code)
		require.Equal(t, "home", g.Gear.Position())
	})
}

func TestADeclarationOutlastsALostLog(t *testing.T) {
	rig.OnFireDay(t, func(t *testing.T, c *rig.Cluster) {
		ctl(c, 0, "abnormal", first(c), "--id", "SO-1")
		c.LoseLog(0)
		c.Must("PUT", "/v1/begin"+rig.LongWait, `{"all": true}`)
		require.Len(t, shown(c).Abnormal, 1)
	})
}

func TestSCADADeclaresAFeederAbnormal(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		latch := rig.LatchOf(t, w, c.ScadaClient(c.URL), 8192)
		for range 2 {
			require.NoError(t, latch(rig.LatchOn))
			require.NoError(t, latch(rig.LatchOn))
			require.Len(t, shown(c).Abnormal, 1)
			require.Equal(t, plan.Normal, *shown(c).OrderedMode)
			require.NoError(t, latch(rig.LatchOff))
			require.Empty(t, shown(c).Abnormal)
		}
		ctl(c, 0, "abnormal", first(c), "--id", "SO-1", "--by", "Ada")
		require.Equal(t, dnp3.Inhibited, latch(rig.LatchOff))
		require.Len(t, shown(c).Abnormal, 1)
	})
}
