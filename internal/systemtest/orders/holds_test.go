package orders_test

import (
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// fill gives a zone holds with the longest names and reasons.
func fill(c *rig.Cluster, zone, count int) {
	for i := range count {
		c.Must("PUT", fmt.Sprintf("%s/hold?by=%060d&reason=%0200d&id=%010d", c.ZonePath(zone), i, i, i), "")
	}
}

func TestOnePersonsTwoHoldsAreReleasedOneAtATime(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		hold := c.Zone + "/hold?by=Ada"
		first := rig.Decoded[control.Holding](c, "PUT", hold+"&reason=crew+1", "")
		second := rig.Decoded[control.Holding](c, "PUT", hold+"&reason=crew+2", "")
		repeat := rig.Decoded[control.Holding](c, "PUT", hold+"&reason=crew+1&id="+first.Hold.ID, "")
		require.Equal(t, []any{false, true, first.Hold, 2}, []any{second.Already, repeat.Already, repeat.Hold, len(repeat.Holds)})

		unsure := c.Call("DELETE", hold, "").Refusal()
		require.Equal(t, []any{reply.WhichHold, second.Holds}, []any{unsure.Code, unsure.Holds})
		rest := rig.Decoded[control.Holding](c, "DELETE", hold+"&id="+first.Hold.ID, "")
		require.Equal(t, []any{true, []reply.Hold{*second.Hold}}, []any{rest.Held, rest.Holds})

		// The same words again are a new hold, which a stale release does not lift.
		third := rig.Decoded[control.Holding](c, "PUT", hold+"&reason=crew+1", "")
		stale := rig.Decoded[control.Holding](c, "DELETE", hold+"&id="+first.Hold.ID, "")
		require.Equal(t, []any{true, third.Holds}, []any{stale.Already, stale.Holds})
		require.Equal(t, reply.Superseded, c.Call("PUT", hold+"&reason=crew+1&id="+first.Hold.ID, "").Code)
		require.Len(t, rig.Decoded[control.Holding](c, "PUT", hold+"&reason=crew+1&id=job-7", "").Holds, 3, "an id tells holds with the same words apart")
		require.Equal(t, c.Defaults(), c.Groups())
		for _, bad := range []string{"&id=", "&id=a%20b", "&id=" + strings.Repeat("a", 41), "&anyones=true"} {
			require.Equal(t, http.StatusBadRequest, c.Call("DELETE", hold+bad, "").Status, bad)
		}
	})
}

// The event of a release has the name and reason of whoever gave it, and says whose hold it was.
func TestAReleaseIsCreditedToWhoeverGaveIt(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		id := rig.Decoded[control.Holding](c, "PUT", c.Zone+"/hold?by=Ada&reason=pole+12", "").Hold.ID
		release := c.Zone + "/hold?by=Bo&reason=Ada+has+gone+home&id=" + id
		warning := c.Call("DELETE", release, "").Refusal()
		require.Equal(t, []any{reply.AnothersHold, "Ada", 1}, []any{warning.Code, warning.Holds[0].By, len(c.HoldsOf(0))})
		c.Must("DELETE", release+"&anyones=true", "")
		e := c.Events("released")[0]
		require.Equal(t, []string{id, "Bo", "Ada has gone home", "the hold of Ada on the feeder is released"}, []string{e.Hold, e.By, e.Reason, e.Text})
		rows := c.Exported()
		row := rows[slices.IndexFunc(rows, func(row map[string]string) bool { return row["kind"] == "released" })]
		require.Subset(t, row, map[string]string{"by": e.By, "reason": e.Reason, "text": e.Text})
	})
}

func TestLimitsCountCharacters(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		for _, letter := range []string{"я", "𠮷"} {
			words := func(name, reason int) string {
				return "?" + url.Values{"by": {strings.Repeat(letter, name)}, "reason": {strings.Repeat(letter, reason)}}.Encode()
			}
			kept := rig.Decoded[control.Holding](c, "PUT", c.Zone+"/hold"+words(60, 200), "").Hold
			require.Equal(t, []string{strings.Repeat(letter, 60), strings.Repeat(letter, 200)}, []string{kept.By, kept.Reason})
			for _, order := range [][3]string{{"PUT", c.Zone + "/hold"}, {"DELETE", c.Zone + "/hold"}, {"PUT", c.Zone + "/mode", rig.Normal}, {"PUT", c.Relay + "/bypass"}} {
				require.Contains(t, c.Call(order[0], order[1]+words(60, 201), order[2]).Refusal().Message, "201 characters")
				require.Contains(t, c.Call(order[0], order[1]+words(61, 1), order[2]).Refusal().Message, "60 characters")
			}
		}
		require.Equal(t, http.StatusBadRequest, c.Call("PUT", c.Zone+"/hold?reason=%ff", "").Status)
		require.Len(t, c.HoldsOf(0), 2)
	})
}

func TestHoldsAreCountedOnceEach(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		require.Len(t, c.Plan.Sites[0].Zones, 2)
		c.Must("PUT", c.Site+"/hold?by=Ada", "")
		require.Equal(t, 1, rig.Decoded[api.Utility](c, "GET", "/v1/utility", "").Holds)
		c.Must("DELETE", c.Site+"/hold?by=Ada", "")
		c.Must("PUT", c.Zone+"/hold?by=Ada", "")
		c.Must("PUT", c.Zone+"/hold?by=Bo", "")
		require.Contains(t, rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Attention, reply.Notice{Severity: "note", Text: "2 operators' holds"})
	})
}

func TestAHoldOnASiteIsRefusedByAllOfItsZonesOrNamesThem(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := rig.Running(t, n)
		c.Must("PUT", "/v1/zones/F2/mode", rig.Normal) // which takes no hold's place
		fill(c, 1, 100)
		for range 2 { // the second time, the API has yet to hear of any hold
			require.Equal(t, reply.TooManyHolds, c.Call("PUT", c.Site+"/hold?by=crew-1", "").Code)
			require.Empty(t, c.HoldsOf(0))
			c.Stops[rig.Operator]()
			c.Start(rig.Operator)
		}

		c.Must("DELETE", fmt.Sprintf("/v1/zones/F2/hold?by=%060d", 0), "")
		heal := n.Cut(node.Agents(c.Plan.Zones[1])...)
		half := c.Call("PUT", c.Site+"/hold?by=crew-1", "").Refusal()
		require.Equal(t, []any{reply.NotCertified, "finished", "not_certified"}, []any{half.Code, half.Zones[0].Outcome, half.Zones[1].Outcome})
		heal()
		whole := rig.Decoded[control.Holding](c, "PUT", c.Site+"/hold"+rig.LongWait+"&by=crew-1&id="+half.Holds[0].ID, "")
		require.Equal(t, []any{c.HoldsOf(0), c.HoldsOf(0)[0].ID}, []any{whole.Holds, c.HoldsOf(1)[99].ID}, "a repeat makes it one hold in both")
	})
}

// An event about a hold, a mode or a bypass has its author and the time of its certificate, even if the request had timed out.
// If another leader certified it, it is dated to when the API learned of it, with `doubt` if that may be over 1.5 s late.
func TestEventsAreDatedToWhenTheyWereCertified(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := rig.Running(t, n)
		heal := n.Cut(c.Agents()...)
		time.Sleep(13 * time.Second)
		require.Equal(t, reply.NotSaved, c.Call("PUT", c.Site+"/status?wait=100ms", rig.Full).Code)
		time.AfterFunc(2*time.Second, heal)
		healed := time.Now().Add(2 * time.Second)
		c.Must("PUT", c.Zone+"/hold"+rig.LongWait, "")
		require.WithinRange(t, c.Events("held")[0].At, healed, time.Now())
		var last *picture.Event
		c.Await("the site's status", func() bool {
			last = slices.MaxFunc(c.Events("status"), func(a, b *picture.Event) int { return int(a.ID - b.ID) })
			return strings.HasSuffix(last.Text, "100%")
		})
		require.WithinRange(t, last.At, healed, time.Now())
		require.True(t, slices.ContainsFunc(c.Events("switched"), func(e *picture.Event) bool { return e.At.After(healed.Add(-15*time.Second)) && e.At.Before(healed) }), "a relay fell back meanwhile")

		// The zone certifies a hold, and the API hears of that only much later.
		n.Spoil(20*time.Millisecond, 20*time.Millisecond, 0)
		given := time.Now()
		time.AfterFunc(10*time.Millisecond, func() { time.AfterFunc(8*time.Second, n.Cut(rig.Operator)) })
		require.Equal(t, reply.NotCertified, c.Call("PUT", c.Zone+"/hold?by=Ada", "").Code)
		c.Await("its event", func() bool { return len(c.Events("held")) == 2 })
		late := c.Events("held")[1]
		require.Equal(t, []string{"Ada", ""}, []string{late.By, late.Doubt})
		require.WithinRange(t, late.At, given, given.Add(time.Second/4))
	})
}

func TestHoldsDoNotLoadALink(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		n := rig.NewNetwork(w)
		c := rig.RunningModes(t, n)
		idle := func() int {
			time.Sleep(2 * time.Second) // the first hold moves relays
			before := n.BytesTo(rig.Operator)
			time.Sleep(20 * time.Second)
			return (n.BytesTo(rig.Operator) - before) / 20
		}
		ordering := func() (took time.Duration) {
			n.Spoil(20*time.Millisecond, 60*time.Millisecond, 0.1)
			defer n.Spoil(0, 0, 0)
			began := time.Now()
			for range 2 {
				c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
				c.Must("PUT", c.Zone+"/mode"+rig.LongWait+"&despite_holds=true", rig.Normal)
			}
			return time.Since(began)
		}
		fill(c, 0, 1)
		bytes, took := idle(), ordering()
		fill(c, 0, 98)
		moreBytes, longer := idle(), ordering()
		t.Logf("with 1 hold and with 98: %d and %d bytes a second, and %v and %v an order", bytes, moreBytes, took/4, longer/4)
		require.InEpsilon(t, bytes, moreBytes, 0.2)
		require.Less(t, longer, 3*took, "losses differ from one order to the next")

		c.Stops[rig.Operator]()
		n.Spoil(200*time.Millisecond, 450*time.Millisecond, 0.02)
		c.Start(rig.Operator)
		c.Await("every hold", func() bool { return len(c.HoldsOf(0)) == 98 })
		n.Spoil(200*time.Millisecond, 300*time.Millisecond, 0) // in which the parts of a long message overtake those of the last
		time.Sleep(2 * time.Second)
		for range 4 {
			require.Equal(t, picture.Live, rig.Decoded[describe.Zone](c, "GET", c.Zone, "").State)
		}
	})
}
