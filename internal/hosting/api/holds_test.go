package api_test

import (
	"bytes"
	"encoding/csv"
	"encoding/json"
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
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func (a answer) refusal() *control.Refusal {
	failure := api.Failure{Error: new(control.Refusal)}
	_ = json.Unmarshal(a.body, &failure) // call has checked it
	return failure.Error
}

func (c *cluster) zonePath(zone int) string {
	return "/v1/zones/" + url.PathEscape(c.plan.Zones[zone].Name)
}

func (c *cluster) holdsOf(zone int) []control.Hold {
	return decoded[control.Zone](c, "GET", c.zonePath(zone), "").HoldList
}

// exported returns the rows of the last ten minutes, each by its columns' names.
func (c *cluster) exported() (rows []map[string]string) {
	text := c.must("GET", "/v1/events.csv?span=10m&around="+url.QueryEscape(time.Now().Format(time.RFC3339)), "")
	table, err := csv.NewReader(bytes.NewReader(bytes.TrimPrefix(text, []byte("\ufeff")))).ReadAll()
	require.NoError(c.t, err)
	for _, cells := range table[1:] {
		row := map[string]string{}
		for i, name := range table[0] {
			row[name] = cells[i]
		}
		rows = append(rows, row)
	}
	return rows
}

// fill gives a zone holds with the longest names and reasons.
func (c *cluster) fill(zone, count int) {
	for i := range count {
		c.must("PUT", fmt.Sprintf("%s/hold?by=%060d&reason=%0200d&id=%010d", c.zonePath(zone), i, i, i), "")
	}
}

func TestOnePersonsTwoHoldsAreReleasedOneAtATime(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		hold := c.zone + "/hold?by=Ada"
		first := decoded[control.Holding](c, "PUT", hold+"&reason=crew+1", "")
		second := decoded[control.Holding](c, "PUT", hold+"&reason=crew+2", "")
		repeat := decoded[control.Holding](c, "PUT", hold+"&reason=crew+1&id="+first.Hold.ID, "")
		require.Equal(t, []any{false, true, first.Hold, 2}, []any{second.Already, repeat.Already, repeat.Hold, len(repeat.Holds)})

		unsure := c.call("DELETE", hold, "").refusal()
		require.Equal(t, []any{control.WhichHold, second.Holds}, []any{unsure.Code, unsure.Holds})
		rest := decoded[control.Holding](c, "DELETE", hold+"&id="+first.Hold.ID, "")
		require.Equal(t, []any{true, []control.Hold{*second.Hold}}, []any{rest.Held, rest.Holds})

		// The same words again are a new hold, which a stale release does not lift.
		third := decoded[control.Holding](c, "PUT", hold+"&reason=crew+1", "")
		stale := decoded[control.Holding](c, "DELETE", hold+"&id="+first.Hold.ID, "")
		require.Equal(t, []any{true, third.Holds}, []any{stale.Already, stale.Holds})
		require.Equal(t, control.Superseded, c.call("PUT", hold+"&reason=crew+1&id="+first.Hold.ID, "").code)
		require.Len(t, decoded[control.Holding](c, "PUT", hold+"&reason=crew+1&id=job-7", "").Holds, 3, "an id tells holds with the same words apart")
		require.Equal(t, c.defaults(), c.groups())
		for _, bad := range []string{"&id=", "&id=a%20b", "&id=" + strings.Repeat("a", 41), "&anyones=true"} {
			require.Equal(t, http.StatusBadRequest, c.call("DELETE", hold+bad, "").status, bad)
		}
	})
}

// The event of a release has the name and reason of whoever gave it, and says whose hold it was.
//
//reference:operations Holds and people
func TestAReleaseIsCreditedToWhoeverGaveIt(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		id := decoded[control.Holding](c, "PUT", c.zone+"/hold?by=Ada&reason=pole+12", "").Hold.ID
		release := c.zone + "/hold?by=Bo&reason=Ada+has+gone+home&id=" + id
		warning := c.call("DELETE", release, "").refusal()
		require.Equal(t, []any{control.AnothersHold, "Ada", 1}, []any{warning.Code, warning.Holds[0].By, len(c.holdsOf(0))})
		c.must("DELETE", release+"&anyones=true", "")
		e := c.events("released")[0]
		require.Equal(t, []string{id, "Bo", "Ada has gone home", "the hold of Ada on the feeder is released"}, []string{e.Hold, e.By, e.Reason, e.Text})
		rows := c.exported()
		row := rows[slices.IndexFunc(rows, func(row map[string]string) bool { return row["kind"] == "released" })]
		require.Subset(t, row, map[string]string{"by": e.By, "reason": e.Reason, "text": e.Text})
	})
}

func TestLimitsCountCharacters(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		for _, letter := range []string{"я", "𠮷"} {
			words := func(name, reason int) string {
				return "?" + url.Values{"by": {strings.Repeat(letter, name)}, "reason": {strings.Repeat(letter, reason)}}.Encode()
			}
			kept := decoded[control.Holding](c, "PUT", c.zone+"/hold"+words(60, 200), "").Hold
			require.Equal(t, []string{strings.Repeat(letter, 60), strings.Repeat(letter, 200)}, []string{kept.By, kept.Reason})
			for _, order := range [][3]string{{"PUT", c.zone + "/hold"}, {"DELETE", c.zone + "/hold"}, {"PUT", c.zone + "/mode", normal}, {"PUT", c.relay + "/bypass"}} {
				require.Contains(t, c.call(order[0], order[1]+words(60, 201), order[2]).refusal().Message, "201 characters")
				require.Contains(t, c.call(order[0], order[1]+words(61, 1), order[2]).refusal().Message, "60 characters")
			}
		}
		require.Equal(t, http.StatusBadRequest, c.call("PUT", c.zone+"/hold?reason=%ff", "").status)
		require.Len(t, c.holdsOf(0), 2)
	})
}

func TestHoldsAreCountedOnceEach(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		require.Len(t, c.plan.Sites[0].Zones, 2)
		c.must("PUT", c.site+"/hold?by=Ada", "")
		require.Equal(t, 1, decoded[api.Utility](c, "GET", "/v1/utility", "").Holds)
		c.must("DELETE", c.site+"/hold?by=Ada", "")
		c.must("PUT", c.zone+"/hold?by=Ada", "")
		c.must("PUT", c.zone+"/hold?by=Bo", "")
		require.Contains(t, decoded[control.Zone](c, "GET", c.zone, "").Attention, control.Notice{Severity: "note", Text: "2 operators' holds"})
	})
}

func TestAHoldOnASiteIsRefusedByAllOfItsZonesOrNamesThem(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		c := running(t, n)
		c.must("PUT", "/v1/zones/F2/mode", normal) // which takes no hold's place
		c.fill(1, 100)
		for range 2 { // the second time, the API has yet to hear of any hold
			require.Equal(t, control.TooManyHolds, c.call("PUT", c.site+"/hold?by=crew-1", "").code)
			require.Empty(t, c.holdsOf(0))
			c.stops[operator]()
			c.start(operator)
		}

		c.must("DELETE", fmt.Sprintf("/v1/zones/F2/hold?by=%060d", 0), "")
		heal := n.cut(node.Agents(c.plan.Zones[1])...)
		half := c.call("PUT", c.site+"/hold?by=crew-1", "").refusal()
		require.Equal(t, []any{control.NotCertified, "finished", "not_certified"}, []any{half.Code, half.Zones[0].Outcome, half.Zones[1].Outcome})
		heal()
		whole := decoded[control.Holding](c, "PUT", c.site+"/hold"+longWait+"&by=crew-1&id="+half.Holds[0].ID, "")
		require.Equal(t, []any{c.holdsOf(0), c.holdsOf(0)[0].ID}, []any{whole.Holds, c.holdsOf(1)[99].ID}, "a repeat makes it one hold in both")
	})
}

// An event about a hold, a mode or a bypass has its author and the time of its certificate, even if the request had timed out.
// If another leader certified it, it is dated to when the API learned of it, with `doubt` if that may be over 1.5 s late.
//
//reference:requests Events
func TestEventsAreDatedToWhenTheyWereCertified(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		c := running(t, n)
		heal := n.cut(c.agents()...)
		time.Sleep(13 * time.Second)
		require.Equal(t, control.NotSaved, c.call("PUT", c.site+"/status?wait=100ms", full).code)
		time.AfterFunc(2*time.Second, heal)
		healed := time.Now().Add(2 * time.Second)
		c.must("PUT", c.zone+"/hold"+longWait, "")
		require.WithinRange(t, c.events("held")[0].At, healed, time.Now())
		var last *control.Event
		c.await("the site's status", func() bool {
			last = slices.MaxFunc(c.events("status"), func(a, b *control.Event) int { return int(a.ID - b.ID) })
			return strings.HasSuffix(last.Text, "100%")
		})
		require.WithinRange(t, last.At, healed, time.Now())
		require.True(t, slices.ContainsFunc(c.events("switched"), func(e *control.Event) bool { return e.At.After(healed.Add(-15*time.Second)) && e.At.Before(healed) }), "a relay fell back meanwhile")

		// The zone certifies a hold, and the API hears of that only much later.
		n.spoil(20*time.Millisecond, 20*time.Millisecond, 0)
		given := time.Now()
		time.AfterFunc(10*time.Millisecond, func() { time.AfterFunc(8*time.Second, n.cut(operator)) })
		require.Equal(t, control.NotCertified, c.call("PUT", c.zone+"/hold?by=Ada", "").code)
		c.await("its event", func() bool { return len(c.events("held")) == 2 })
		late := c.events("held")[1]
		require.Equal(t, []string{"Ada", ""}, []string{late.By, late.Doubt})
		require.WithinRange(t, late.At, given, given.Add(time.Second/4))
	})
}

func TestHoldsDoNotLoadALink(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		n := newNetwork(w)
		c := runningModes(t, n)
		idle := func() int {
			before := n.bytesTo(operator)
			time.Sleep(3 * time.Second)
			return n.bytesTo(operator) - before
		}
		ordering := func() (took time.Duration) {
			n.spoil(20*time.Millisecond, 60*time.Millisecond, 0.1)
			defer n.spoil(0, 0, 0)
			began := time.Now()
			for _, mode := range []string{fastTrip, normal, fastTrip, normal} {
				c.must("PUT", c.zone+"/mode"+longWait, mode)
			}
			return time.Since(began)
		}
		c.fill(0, 1)
		bytes, took := idle(), ordering()
		c.fill(0, 98)
		moreBytes, longer := idle(), ordering()
		t.Logf("with 1 hold and with 98: %d and %d bytes a second, and %v and %v an order", bytes/3, moreBytes/3, took/4, longer/4)
		require.InEpsilon(t, bytes, moreBytes, 0.2)
		require.Less(t, longer, 3*took, "losses differ from one order to the next")

		c.stops[operator]()
		n.spoil(200*time.Millisecond, 450*time.Millisecond, 0.02)
		c.start(operator)
		c.await("every hold", func() bool { return len(c.holdsOf(0)) == 98 })
		n.spoil(200*time.Millisecond, 300*time.Millisecond, 0) // in which the parts of a long message overtake those of the last
		time.Sleep(2 * time.Second)
		for range 4 {
			require.Equal(t, control.Live, decoded[control.Zone](c, "GET", c.zone, "").State)
		}
	})
}
