package relays_test

import (
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func refusal(c *rig.Cluster, method, path string) string {
	var failure api.Failure
	require.NoError(c.T, json.Unmarshal(c.Call(method, path, "").Body, &failure))
	require.NotNil(c.T, failure.Error, "it was not refused")
	return failure.Error.Error()
}

func TestAStalledChangeGoesOnWithoutABypassedRelayWhichIsSetBeforeItReturns(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		id, name := c.FirstMover()
		path := "/v1/relays/" + url.PathEscape(name) + "/bypass"
		zone := func() describe.Zone { return rig.Decoded[describe.Zone](c, "GET", c.Zone+rig.LongWait, "") }
		require.Contains(t, refusal(c, "PUT", c.Relay+"/bypass"), "keep it in service", "the head, at rest")

		c.Stops[id]()
		require.Equal(t, reply.NotFinished, c.Call("PUT", c.Zone+"/mode?wait=1s", rig.FastTrip).Code)
		c.Await("the offer", func() bool {
			return slices.ContainsFunc(zone().Change.WaitsFor, func(w picture.Wait) bool { return w.Name == name && w.MayBypass })
		})
		require.Contains(t, refusal(c, "PUT", c.Relay+"/bypass"), "does not prove this change without", "the head")
		require.True(t, rig.Decoded[control.Bypassing](c, "PUT", path+rig.LongWait, "").Out)
		require.Contains(t, refusal(c, "PUT", c.Relay+"/bypass"), "is out already")

		c.Stops[c.Leader()]()
		require.Contains(t, rig.Decoded[reply.Ordering](c, "PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip).Zones[0].Why, name)
		want := c.InMode(plan.FastTrip)
		want[id.Index()] = c.Defaults()[id.Index()]
		c.AwaitGroups(want)
		require.Equal(t, name, zone().Bypassed)
		require.True(t, c.Alarmed(name+" is declared out"))
		require.Contains(t, string(c.Must("GET", "/metrics", "")), "epochrelay_relays_bypassed")

		require.Contains(t, refusal(c, "DELETE", path+"?wait=2s"), "keep "+name+" bypassed, and ask again: it is silent")
		c.Start(id)
		require.False(t, rig.Decoded[control.Bypassing](c, "DELETE", path+rig.LongWait, "").Out)
		require.Equal(t, c.InMode(plan.FastTrip), c.Groups())
		require.Empty(t, zone().Bypassed)
	})
}

func TestABypassOutlivesItsLog(t *testing.T) {
	t.Parallel()
	for _, knows := range []string{"a node", "a node that restarts", "the API", "a disk", "the operator"} {
		t.Run(knows, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := rig.RunningModes(t, w)
				id, name := c.FirstMover()
				path := c.DeclareOut(id, name)
				zone := func() describe.Zone { return rig.Decoded[describe.Zone](c, "GET", c.Zone+rig.LongWait, "") }

				var forget []node.ID
				for r := range c.Plan.Zones[0].Relays {
					if knows != "a node" && r != id.Index() {
						forget = append(forget, node.Relay(0, r))
					}
				}
				if knows != "the API" {
					forget = append(forget, rig.Operator)
				}
				var kept node.ID
				if knows == "a disk" {
					kept = c.Leader()
				}
				for _, id := range forget {
					if knows != "a node that restarts" && id != rig.Operator {
						c.Stops[id]()
						require.NoError(t, os.RemoveAll(filepath.Join(c.Data, id.String())))
					}
				}
				c.LoseLog(kept, forget...)
				if knows == "the operator" {
					require.Equal(t, reply.BypassRefused, c.Call("PUT", "/v1/begin", fmt.Sprintf(`{"zones": ["F2"], "bypassed": [%q]}`, name)).Code)
					c.Must("PUT", "/v1/begin"+rig.LongWait, fmt.Sprintf(`{"all": true, "mode": "fast-trip", "bypassed": [%q]}`, name))
				} else {
					c.Must("PUT", "/v1/begin"+rig.LongWait, `{"all": true, "mode": "fast-trip"}`)
					c.Await("the question", func() bool { return c.Alarmed(name + ", which was bypassed before the log was lost") })
					require.Nil(t, zone().Mode)
					c.Must("PUT", path+rig.LongWait, "")
				}
				c.Await("the mode", func() bool { mode := zone().Mode; return mode != nil && *mode == achieved.Partial })
				require.Equal(t, []any{name, plan.FastTrip, []string{"bypassed " + name}}, []any{zone().Bypassed, *zone().OrderedMode, rig.CodesOf(zone().Shortfalls)})
				require.Contains(t, refusal(c, "DELETE", path+"?already=true"), "keep it bypassed, and reinstate it")
			})
		})
	}
}

func TestARelayStaysOutAfterAReinstateHasFailed(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		id, name := c.FirstMover()
		path := c.DeclareOut(id, name)
		require.Equal(t, reply.NotFinished, c.Call("DELETE", path+"?wait=1s", "").Code)
		c.Start(id)
		time.Sleep(10 * time.Second)
		require.True(t, c.Alarmed(name+" is declared out"))
		c.Must("DELETE", path+rig.LongWait, "")
		require.False(t, c.Alarmed(name+" is declared out"))
	})
}

func TestReinstateSetsARelayThatWasNeverDeclaredOut(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		id, name := c.FirstMover()
		path := "/v1/relays/" + url.PathEscape(name) + "/bypass"
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		c.SetAtPanel(id, c.Defaults()[id.Index()])
		c.AwaitTheirs(id)
		c.Must("DELETE", path+rig.LongWait, "")
		require.Equal(t, c.InMode(plan.FastTrip), c.Groups())

		c.Stops[id]()
		require.Equal(t, reply.NotFinished, c.Call("DELETE", path+"?wait=1s", "").Code, "its last reading is from before the work")
	})
}

func TestABypassThatIsRememberedIsAskedAboutThoughAnotherRelayIsNamed(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		id, name := c.FirstMover()
		path, zone := c.DeclareOut(id, name), c.Plan.Zones[0]
		mode, _ := zone.ModeNamed(plan.FastTrip)
		spares := zone.Modes[mode-1].Spares
		mistaken := zone.Relays[spares[slices.IndexFunc(spares, func(r int) bool { return r != id.Index() })]].Name
		c.LoseLog(0, rig.Operator)
		c.Call("PUT", "/v1/begin", fmt.Sprintf(`{"all": true, "mode": "fast-trip", "bypassed": [%q]}`, mistaken))
		c.Await("the question", func() bool { return c.Alarmed(name + ", which was bypassed before the log was lost") })

		c.Must("DELETE", "/v1/relays/"+url.PathEscape(mistaken)+"/bypass?already=true", "")
		c.Must("PUT", path+rig.LongWait, "")
		c.Await("the mode", func() bool { return rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Mode != nil })
		require.Equal(t, name, rig.Decoded[describe.Zone](c, "GET", c.Zone, "").Bypassed)
	})
}

// `ctl reinstate --already` says that a relay is in service, though a lost log had it bypassed. It also takes back a name that
// was given to `--bypassed` by mistake.
func TestTheWordThatARelayIsInServiceOutlastsItsLeader(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		id, name := c.FirstMover()
		path := c.DeclareOut(id, name)
		c.SetAtPanel(id, c.InMode(plan.FastTrip)[id.Index()])
		c.LoseLog(0)
		c.Must("PUT", "/v1/begin"+rig.LongWait, `{"all": true, "mode": "fast-trip"}`)
		require.Contains(t, string(c.Must("GET", c.Zone+"/mode?mode=normal", "")), name+" was bypassed")
		c.Must("DELETE", path+"?already=true", "")
		c.Restart(c.Leader())
		c.Start(id)
		c.Await("the mode", func() bool { return rig.Decoded[describe.Zone](c, "GET", c.Zone+rig.LongWait, "").Mode != nil })
	})
}

func TestABeginningThatIsRefusedBeginsNoZone(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		_, name := c.FirstMover()
		for _, id := range node.Agents(c.Plan.Zones[1]) {
			c.Stops[id]()
			require.NoError(t, os.RemoveAll(filepath.Join(c.Data, id.String())))
		}
		for _, id := range node.Agents(c.Plan.Zones[1]) {
			c.Start(id)
		}
		unbegun := func() bool { return rig.Decoded[describe.Zone](c, "GET", "/v1/zones/F2", "").State == "unbegun" }
		c.Await("the lost log", unbegun)
		require.Equal(t, reply.BypassRefused, c.Call("PUT", "/v1/begin"+rig.LongWait, fmt.Sprintf(`{"all": true, "bypassed": [%q]}`, name)).Code)
		time.Sleep(3 * time.Second)
		require.True(t, unbegun())
	})
}

func TestAReinstateThatHasFailedUndoesNoLaterChoice(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		id, name := c.FirstMover()
		path := c.DeclareOut(id, name)
		require.Equal(t, reply.NotFinished, c.Call("DELETE", path+"?wait=1s", "").Code)
		c.Start(id)
		c.AwaitGroups(c.InMode(plan.FastTrip))
		time.Sleep(10 * time.Second)
		chosen := c.Defaults()[id.Index()]
		c.SetAtPanel(id, chosen)
		time.Sleep(20 * time.Second)
		require.Equal(t, chosen, c.Groups()[id.Index()], "the crew's choice")
		c.Must("DELETE", path+rig.LongWait, "")
		require.Equal(t, c.InMode(plan.FastTrip), c.Groups())
	})
}

func TestAReinstateThatNeverSetItsRelayUndoesNoLaterChoice(t *testing.T) {
	for _, story := range []string{"its gateway is down", "its gateway goes down after an earlier choice", "it takes no write"} {
		t.Run(story, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := rig.RunningModes(t, w)
				zone := c.Plan.Zones[0]
				spares := zone.Modes[slices.IndexFunc(zone.Modes, func(m plan.Mode) bool { return m.Name == plan.FastTrip })].Spares
				r := spares[slices.IndexFunc(spares, func(r int) bool { return len(zone.Relays[r].Others) > 1 })]
				id, chosen := node.Relay(0, r), zone.Relays[r].Groups()
				if chosen == c.InMode(plan.FastTrip)[r] {
					chosen--
				}
				path := c.DeclareOut(id, zone.Relays[r].Name)
				if story != "its gateway is down" {
					c.Turn(id, "refuse on")
					c.Start(id)
					time.Sleep(5 * time.Second)
				}
				if story == "its gateway goes down after an earlier choice" {
					c.SetAtPanel(id, chosen)
					c.AwaitTheirs(id)
					c.Stops[id]()
				}
				require.Equal(t, reply.NotFinished, c.Call("DELETE", path+"?wait=1s", "").Code)
				time.Sleep(10 * time.Second)
				c.SetAtPanel(id, chosen)
				if c.Turn(id, "refuse off"); story != "it takes no write" {
					c.Start(id)
				}
				time.Sleep(20 * time.Second)
				require.Equal(t, chosen, c.Groups()[r], "the crew's choice")
				c.Must("DELETE", path+rig.LongWait, "")
				require.Equal(t, c.InMode(plan.FastTrip), c.Groups())
			})
		})
	}
}
