package orders_test

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/control/sites"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestAPermitComesOnlyAfterTheRelaysHaveMoved(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		require.NotEqual(t, c.Fastest(), c.Assigned(0))
		s := rig.Decoded[sites.Standing](c, "PUT", c.Site+"/permit"+rig.LongWait, rig.Full)
		for r, group := range c.Groups() {
			require.GreaterOrEqual(t, group, c.Assigned(0)[r])
		}
		require.True(t, s.Saved && s.Permitted)
		require.Len(t, s.Epochs, len(c.Plan.Sites[0].Zones))
		zone := rig.Decoded[describe.Zone](c, "GET", c.Zone, "")
		require.GreaterOrEqual(t, *zone.Epoch, s.Epochs[0].Epoch)
		require.Equal(t, []float64{1, 1}, []float64{*zone.Sites[0].Output, zone.Sites[0].Cap})

		s = rig.Decoded[sites.Standing](c, "PUT", c.Site+"/status", `{"connected": true, "output": -0.1001}`)
		require.Equal(t, -0.101, s.Output, "it is rounded away from zero")
		require.Equal(t, s, rig.Decoded[sites.Standing](c, "GET", c.Site, ""))
		c.Must("PUT", c.Site+"/status", `{"connected": false}`)
		c.AwaitGroups(c.Fastest())
		require.Equal(t, c.Fastest()[0], *rig.Decoded[describe.Relay](c, "GET", c.Relay, "").Group)
	})
}

func TestNothingIsCalledSavedWithoutAMajority(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		leader := c.Leader()
		for a := range 3 {
			if id := node.Agent(0, a); id != leader {
				c.Stops[id]()
			}
		}
		require.Equal(t, reply.NotSaved, c.Call("PUT", c.Site+"/status?wait=300ms", rig.Full).Code)
		require.Equal(t, reply.NotCertified, c.Call("PUT", c.Zone+"/hold?wait=300ms", "").Code)
		c.Await("a stale zone", func() bool { return rig.Decoded[describe.Zone](c, "GET", c.Zone, "").State == picture.Leaderless })
		require.True(t, rig.Decoded[describe.Relay](c, "GET", c.Relay, "").Stale)
		require.NotRegexp(t, `epochrelay_zone_epoch{zone="F1`, string(c.Must("GET", "/metrics", "")))

		c.Stops[node.Site(0)]()
		require.Equal(t, reply.Unreachable, c.Call("PUT", c.Site+"/status?wait=300ms", rig.Full).Code)
	})
}

func TestAFeederTakesOneTransferAtATime(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		for range 5 {
			var both sync.WaitGroup
			codes := make([]reply.Code, 2)
			for i, path := range []string{rig.There, rig.Back} {
				both.Go(func() { codes[i] = c.Call("PUT", path+rig.LongWait, "").Code })
			}
			both.Wait()
			require.ElementsMatch(t, []reply.Code{"", reply.TransferConflict}, codes)
			c.Must("DELETE", []string{rig.There, rig.Back}[slices.Index(codes, "")], "")
		}

		require.True(t, rig.Decoded[sites.Standing](c, "PUT", rig.There+rig.LongWait, "").Permitted)
		c.Stops[rig.Operator]()
		c.Start(rig.Operator)
		require.Equal(t, reply.TransferConflict, c.Call("PUT", rig.Back, "").Code, "the interlock outlives the API")
		tie := rig.Decoded[sites.Standing](c, "GET", rig.There, "").Node
		c.Stops[tie]()
		require.Equal(t, reply.TransferUnknown, c.Call("PUT", rig.Back+"?wait=300ms", "").Code)
		c.Start(tie)
		require.Equal(t, reply.TransferUnknown, c.Call("PUT", rig.Back, "").Code, "a restarted tie may still be closed")
		require.False(t, rig.Decoded[sites.Standing](c, "GET", rig.Back, "").Connected)
		c.Must("DELETE", rig.There, "")
		c.Must("PUT", rig.Back+rig.LongWait, "")
	})
}

func TestWhatThePlanOrADeviceForbidsIsRefused(t *testing.T) {
	t.Parallel()
	c := rig.Deployed(t, host.Linux{}, func(p *plan.Plan, inv *inventory.Inventory) {
		rig.ChangeSite(t, p, len(p.Sites)-1, func(s *plan.Site) { s.Refused = "no settings cover it" })
		rig.WithInverter(t, inv, "s0")
	})
	c.Start(rig.Operator)
	c.Start(node.Site(0))
	refusal := c.Call("PUT", rig.Back, "")
	require.Equal(t, reply.TransferRefused, refusal.Code)
	require.Contains(t, string(refusal.Body), "no settings cover it")
	require.Equal(t, reply.HasDevice, c.Call("PUT", c.Site+"/status"+rig.LongWait, rig.Full).Code)
}

func TestHoldsAreCertifiedAndRecorded(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		held := rig.Decoded[control.Holding](c, "PUT", c.Zone+"/hold"+rig.LongWait, "")
		require.Equal(t, c.Defaults(), c.Groups())
		require.Empty(t, held.Unconfirmed)
		c.AwaitGroups(c.Defaults())
		during := time.Now()
		recorded := func(at time.Time) (stay query.Stay) {
			c.Await("the record", func() bool {
				return json.Unmarshal(c.Call("GET", c.RecordAt(at)+"&wait=2s", "").Body, &stay) == nil && stay.Held
			})
			return stay
		}
		recorded(during)

		// The hold outlives both the API and the leader, whose record then has to be fetched.
		first := c.Leader()
		c.Stops[first]()
		c.Stops[rig.Operator]()
		c.Start(rig.Operator)
		require.NotEqual(t, first, c.Leader())
		require.True(t, *rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Held)
		require.Equal(t, reply.Unreachable, c.Call("GET", c.Relay+"/record?wait=600ms&at=2001-01-01T00:00:00Z", "").Code)
		c.Start(first)
		c.Must("DELETE", c.Zone+"/hold"+rig.LongWait, "")
		c.AwaitGroups(c.Fastest())
		stay := recorded(during)
		require.Equal(t, c.Defaults()[0], stay.Group)
		require.LessOrEqual(t, stay.Certificate.Epoch, held.Epochs[0].Epoch) // the answer may name a later epoch that has the hold too
		require.True(t, stay.Certificate.ZoneHeld)
		require.Equal(t, reply.NotRecorded, c.Call("GET", c.Relay+"/record?at=2001-01-01T00:00:00Z", "").Code)

		c.Must("PUT", c.Relay+"/hold", "")
		c.AwaitGroups(append(c.Defaults()[:1], c.Fastest()[1:]...))
		c.Must("DELETE", c.Relay+"/hold", "")
		require.Len(t, rig.Decoded[control.Holding](c, "PUT", c.Site+"/hold", "").Epochs, len(c.Plan.Sites[0].Zones))
		c.AwaitGroups(c.Assigned(0))
		c.Must("DELETE", c.Site+"/hold", "")
		c.AwaitGroups(c.Fastest())
	})
}

func TestTheRecordOutlivesItsLeadersDisk(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		first, asked := c.Leader(), time.Now()
		time.Sleep(20 * time.Millisecond) // only the few milliseconds of a switch may be in doubt
		c.Must("PUT", c.Zone+"/hold"+rig.LongWait, "")
		heir := filepath.Join(c.Data, node.Agent(0, (first.Index()+1)%3).String(), record.Folder)
		c.Await("a copy", func() bool {
			stay, err := query.Query([]string{heir}, node.Relay(0, 0), asked)
			return err == nil && stay.Doubt == ""
		})
		c.Stops[first]()
		require.NoError(t, os.RemoveAll(filepath.Join(c.Data, first.String())))
		c.Start(first)
		c.Leader()
		stay := rig.Decoded[query.Stay](c, "GET", c.RecordAt(asked)+"&wait=30s", "")
		require.Equal(t, []any{c.Fastest()[0], ""}, []any{stay.Group, stay.Doubt})
	})
}

func TestAHoldNamesTheRelaysThatItCouldNotConfirm(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		c.Stops[node.Relay(0, 0)]()
		held := rig.Decoded[control.Holding](c, "PUT", c.Zone+"/hold?wait=3s", "")
		require.Contains(t, held.Unconfirmed, c.Plan.Zones[0].Relays[0].Name)
	})
}

func TestEventsAreStreamedAndCanBeResumed(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w)
		client, err := api.NewClient(c.URL, c.Tokens[api.Read], "")
		require.NoError(t, err)
		until := func(query, kind string) (lines []string) {
			stream, err := client.Do(t.Context(), "GET", "/v1/events/stream"+query, nil)
			require.NoError(t, err)
			defer func() { _ = stream.Close() }()
			defer time.AfterFunc(rig.Patience, func() { _ = stream.Close() }).Stop()
			if query == "" {
				c.Must("PUT", c.Relay+"/hold", "")
			}
			for scanner := bufio.NewScanner(stream); scanner.Scan(); {
				if lines = append(lines, scanner.Text()); strings.Contains(scanner.Text(), fmt.Sprintf(`"kind":%q`, kind)) {
					return lines
				}
			}
			require.Fail(t, "the stream ended", lines)
			return nil
		}
		before := rig.Decoded[picture.Page](c, "GET", "/v1/events", "").Last
		live := until("", "held")
		require.Subset(t, until(fmt.Sprint("?after=", before), "held"), live[2:])
		require.Equal(t, "event: gap", until("?after=1", "gap")[0])

		c.Must("PUT", "/v1/zones/F2/hold", "")
		listed := func(query string) (lines []string) {
			page := rig.Decoded[picture.Page](c, "GET", fmt.Sprint("/v1/events?after=", before, query), "")
			require.False(t, page.Gap)
			for _, e := range page.Events {
				lines = append(lines, fmt.Sprintf("%s %s %s %v", e.Zone, e.Kind, e.Relay, e.Notable))
			}
			return lines
		}
		first := c.Plan.Zones[0]
		all := listed("")
		require.Subset(t, all, []string{fmt.Sprintf("%s switched %s false", first.Name, first.Relays[0].Name), "F2 held  true"})
		chosen := listed("&zone=F2&notable=true")
		require.Equal(t, slices.DeleteFunc(all, func(line string) bool { return !strings.HasPrefix(line, "F2 ") || !strings.HasSuffix(line, "true") }), chosen)
	})
}
