package relays_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// If nothing remembers an order, the feeder stays in the mode that it is found in, as if that had been ordered with no id.
func TestBeginWithNoModeKeepsFastTrip(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		c.LoseLog(0)
		begun := rig.Decoded[control.Begun](c, "PUT", "/v1/begin"+rig.LongWait, `{"all": true}`).Zones
		require.Equal(t, []string{plan.FastTrip, plan.Normal}, []string{*begun[0].Mode, *begun[1].Mode})
		time.Sleep(10 * time.Second)
		require.Equal(t, c.InMode(plan.FastTrip), c.Groups())
	})
}

// A feeder that is found half-way to a mode waits until you name that mode, to `begin` or in an order with no id. Its standing
// orders are unmet meanwhile.
func TestBeginInMidChangeAsksForAModeAndMayBeGivenAgain(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		last, _ := c.LastInFastTrip()
		c.Stops[last]()
		require.Equal(t, reply.NotFinished, c.Call("PUT", c.Zone+"/mode?wait=8s", rig.FastTrip).Code)
		stalled := c.Groups()
		c.LoseLog(0)
		c.Start(last)
		refusal := c.Call("PUT", "/v1/begin"+rig.LongWait, `{"all": true}`)
		require.Equal(t, reply.ModeUnknown, refusal.Code)
		require.Contains(t, string(refusal.Body), "begin it again with the mode that it is to be in: normal or fast-trip")
		require.True(t, c.Alarmed("is in no one mode"))
		require.Equal(t, stalled, c.Groups())
		begun := rig.Decoded[control.Begun](c, "PUT", "/v1/begin"+rig.LongWait, `{"all": true, "mode": "fast-trip"}`).Zones[0]
		require.Equal(t, plan.FastTrip, *begun.Mode)
		require.Equal(t, c.InMode(plan.FastTrip), c.Groups())
	})
}

func TestBeginUnderAClosedTieOverwritesNoChoice(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		tie := c.SwitchOf(plan.Restoration)
		c.Must("PUT", "/v1/transfers/"+tie+rig.LongWait, "")
		last, before := c.LastInFastTrip()
		for _, id := range []node.ID{last, before} {
			c.Stops[id]()
			c.SetAtPanel(id, c.InMode(plan.FastTrip)[id.Index()])
		}
		c.LoseLog(0)
		c.Start(last)
		c.Start(before)
		chosen := c.Groups()
		require.NotEqual(t, c.InMode(tie), chosen)
		for _, body := range []string{`{"all": true}`, `{"all": true, "mode": "normal"}`, `{"all": true, "mode": "fast-trip"}`} {
			refusal := c.Call("PUT", "/v1/begin"+rig.LongWait, body)
			require.Equal(t, reply.ModeUnknown, refusal.Code)
			require.Contains(t, string(refusal.Body), tie+" away")
			require.Contains(t, string(refusal.Body), "at the panel")
		}
		refusal := c.Call("PUT", c.Zone+"/mode"+rig.LongWait+"&by=Ada", rig.FastTrip)
		require.Equal(t, reply.ModeRefused, refusal.Code)
		require.Contains(t, string(refusal.Body), "at the panel")
		time.Sleep(10 * time.Second)
		require.Nil(t, rig.Decoded[describe.Zone](c, "GET", c.Zone, "").ModeOrder)
		require.NotContains(t, string(c.Must("GET", "/v1/events", "")), "is ordered")
		require.Equal(t, chosen, c.Groups())

		for _, id := range []node.ID{last, before} {
			c.SetAtPanel(id, c.InMode(tie)[id.Index()])
		}
		c.Await("the tie's mode", func() bool {
			mode := rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Mode
			return mode != nil && *mode == tie
		})
	})
}

// Relays can be taken back in any order, and each moves in its turn in the proven order. They go straight to their defaults
// only if the feeder's groups lie on no such order. In an open change, one may stay on the person's group until the change
// moves it.
func TestAReleasedBackupWaitsForItsPrimaryAndSaysSo(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		head, primary := c.LastInFastTrip()
		for _, id := range []node.ID{head, primary} {
			c.SetAtPanel(id, c.Defaults()[id.Index()])
			c.AwaitTheirs(id)
		}
		chosen := c.Groups()
		answer := c.PutBack(head)
		require.Equal(t, []string{"waiting", c.NameOf(primary), c.NameOf(head)}, append([]string{answer.PutBack, answer.WaitsFor}, answer.Unconfirmed...))
		time.Sleep(10 * time.Second)
		require.Equal(t, chosen, c.Groups())
		require.Equal(t, "done", c.PutBack(primary).PutBack)
		c.AwaitGroups(c.InMode(plan.FastTrip))
	})
}

func TestAReleaseThatWaitsUndoesNoLaterChoice(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		id, _ := c.FirstMover()
		later := c.InMode(plan.FastTrip)[id.Index()]
		c.Turn(id, fmt.Sprint("panel ", c.Defaults()[id.Index()]))
		c.AwaitTheirs(id)
		time.AfterFunc(800*time.Millisecond, func() { c.SetAtPanel(id, later) })
		require.Equal(t, "refused", c.PutBack(id).PutBack)
		time.Sleep(5 * time.Second)
		require.Equal(t, later, c.Groups()[id.Index()])
	})
}

func TestAReleaseThatIsAnsweredAsRefusedNeverActs(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		id, _ := c.FirstMover()
		group := c.InMode(plan.FastTrip)[id.Index()]
		c.Turn(id, fmt.Sprint("panel ", group))
		c.AwaitTheirs(id)
		require.Equal(t, "refused", c.PutBack(id).PutBack)
		c.Turn(id, "local off")
		time.Sleep(10 * time.Second)
		require.Equal(t, group, c.Groups()[id.Index()])
	})
}

// A hold waits for any switch that has been asked for. It lists the switch in `closed` if that had closed, or its operator had
// been told that it may. It lists it in `unconfirmed` if it did not answer, and may still close.
func TestAHoldSaysWhatBecameOfItsFeedersSwitch(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		tie := c.SwitchOf(plan.Restoration)
		c.Must("PUT", "/v1/transfers/"+tie+rig.LongWait, "")
		require.Equal(t, []string{tie}, rig.Decoded[control.Holding](c, "PUT", c.Zone+"/hold"+rig.LongWait, "").Closed)
		c.Must("DELETE", c.Zone+"/hold", "")

		c.Stops[node.Site(slices.IndexFunc(c.Plan.Sites, func(s plan.Site) bool { return s.Name == tie }))]()
		c.Stops[c.Leader()]()
		require.Equal(t, []string{tie}, rig.Decoded[control.Holding](c, "PUT", c.Zone+"/hold?wait=3s", "").Unconfirmed)
	})
}

func TestAnOrderDoesNotFinishPastASilentRelayThatAPersonHasMoved(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		id, _ := c.FirstMover()
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.Normal)
		c.Stops[id]()
		time.Sleep(10 * time.Second)
		c.SetAtPanel(id, c.InMode(plan.FastTrip)[id.Index()])
		require.NotEmpty(t, c.Call("PUT", c.Zone+"/mode", rig.Normal).Code, "it is on another mode's group")
	})
}

// The leader asks an idle relay only every 3 s, so it has yet to miss this one.
func TestAnOrderDoesNotFinishPastARelayThatHasOnlyJustFallenSilent(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		id, _ := c.FirstMover()
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.Normal)
		c.Stops[id]()
		c.SetAtPanel(id, c.InMode(plan.FastTrip)[id.Index()])
		require.NotEmpty(t, c.Call("PUT", c.Zone+"/mode", rig.Normal).Code, "it is on another mode's group")
	})
}

func TestAReleaseSaysThatItsRelayStaysWhileTheModeIsUnknown(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		head, _ := c.LastInFastTrip()
		c.SetAtPanel(head, c.Defaults()[head.Index()])
		c.AwaitTheirs(head)
		chosen := c.Groups()
		c.LoseLog(0)
		require.Equal(t, reply.ModeUnknown, c.Call("PUT", "/v1/begin"+rig.LongWait, `{"all": true}`).Code)
		answer := c.PutBack(head)
		require.Equal(t, "waiting", answer.PutBack)
		require.Regexp(t, "WILL NOT MOVE until .* begin it again with the mode", answer.Message)
		time.Sleep(10 * time.Second)
		require.Equal(t, chosen, c.Groups())
		c.Must("PUT", "/v1/begin"+rig.LongWait, `{"all": true, "mode": "fast-trip"}`)
		c.AwaitGroups(c.InMode(plan.FastTrip))
	})
}

func TestAReleaseSaysThatABypassedRelayStays(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		id, name := c.FirstMover()
		bypass, chosen := c.DeclareOut(id, name), c.InMode(plan.FastTrip)[id.Index()]
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.Normal)
		c.Start(id)
		time.Sleep(10 * time.Second)
		c.SetAtPanel(id, chosen)
		c.AwaitTheirs(id)
		require.Contains(t, c.PutBack(id).Message, "WILL NOT MOVE until it is reinstated")
		time.Sleep(10 * time.Second)
		require.Equal(t, chosen, c.Groups()[id.Index()])
		c.Must("DELETE", bypass+rig.LongWait, "")
		require.True(t, c.OnLadders())
	})
}
