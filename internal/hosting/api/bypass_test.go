package api_test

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
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func (c *cluster) refusal(method, path string) string {
	var failure api.Failure
	require.NoError(c.t, json.Unmarshal(c.call(method, path, "").body, &failure))
	require.NotNil(c.t, failure.Error, "it was not refused")
	return failure.Error.Error()
}

func TestAStalledChangeGoesOnWithoutABypassedRelayWhichIsSetBeforeItReturns(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		id, name := c.firstMover()
		path := "/v1/relays/" + url.PathEscape(name) + "/bypass"
		zone := func() control.Zone { return decoded[control.Zone](c, "GET", c.zone+longWait, "") }
		require.Contains(t, c.refusal("PUT", path), "is not changing mode")

		c.stops[id]()
		require.Equal(t, control.NotFinished, c.call("PUT", c.zone+"/mode?wait=1s", fastTrip).code)
		c.await("the offer", func() bool {
			return slices.ContainsFunc(zone().Change.WaitsFor, func(w control.Wait) bool { return w.Name == name && w.MayBypass })
		})
		require.Contains(t, c.refusal("PUT", c.relay+"/bypass"), "does not prove this change without", "the head")
		require.True(t, decoded[control.Bypassing](c, "PUT", path+longWait, "").Out)
		require.Contains(t, c.refusal("PUT", c.relay+"/bypass"), "is out already")

		c.stops[c.leader()]()
		require.Contains(t, decoded[control.Ordering](c, "PUT", c.zone+"/mode"+longWait, fastTrip).Zones[0].Why, name)
		want := c.inMode(plan.FastTrip)
		want[id.Index()] = c.defaults()[id.Index()]
		c.awaitGroups(want)
		require.Equal(t, name, zone().Bypassed)
		require.True(t, c.alarmed(name+" is declared out"))
		require.Contains(t, string(c.must("GET", "/metrics", "")), "epochrelay_relays_bypassed")

		require.Contains(t, c.refusal("DELETE", path+"?wait=2s"), "keep "+name+" bypassed, and ask again: it is silent")
		c.start(id)
		require.False(t, decoded[control.Bypassing](c, "DELETE", path+longWait, "").Out)
		require.Equal(t, c.inMode(plan.FastTrip), c.groups())
		require.Empty(t, zone().Bypassed)
	})
}

func TestABypassOutlivesItsLog(t *testing.T) {
	t.Parallel()
	for _, knows := range []string{"a node", "a node that restarts", "the API", "a disk", "the operator"} {
		t.Run(knows, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				c := runningModes(t, w)
				id, name := c.firstMover()
				path := c.declareOut(id, name)
				zone := func() control.Zone { return decoded[control.Zone](c, "GET", c.zone+longWait, "") }

				var forget []node.ID
				for r := range c.plan.Zones[0].Relays {
					if knows != "a node" && r != id.Index() {
						forget = append(forget, node.Relay(0, r))
					}
				}
				if knows != "the API" {
					forget = append(forget, operator)
				}
				var kept node.ID
				if knows == "a disk" {
					kept = c.leader()
				}
				for _, id := range forget {
					if knows != "a node that restarts" && id != operator {
						c.stops[id]()
						require.NoError(t, os.RemoveAll(filepath.Join(c.data, id.String())))
					}
				}
				c.loseLog(kept, forget...)
				if knows == "the operator" {
					require.Equal(t, control.BypassRefused, c.call("PUT", "/v1/begin", fmt.Sprintf(`{"zones": ["F2"], "bypassed": [%q]}`, name)).code)
					c.must("PUT", "/v1/begin"+longWait, fmt.Sprintf(`{"all": true, "mode": "fast-trip", "bypassed": [%q]}`, name))
				} else {
					c.must("PUT", "/v1/begin"+longWait, `{"all": true, "mode": "fast-trip"}`)
					c.await("the question", func() bool { return c.alarmed(name + ", which was bypassed before the log was lost") })
					require.Nil(t, zone().Mode)
					c.must("PUT", path+longWait, "")
				}
				c.await("the mode", func() bool { mode := zone().Mode; return mode != nil && *mode == achieved.Partial })
				require.Equal(t, []any{name, plan.FastTrip, []string{"bypassed " + name}}, []any{zone().Bypassed, *zone().OrderedMode, codesOf(zone().Shortfalls)})
				require.Contains(t, c.refusal("DELETE", path+"?already=true"), "keep it bypassed, and reinstate it")
			})
		})
	}
}

// declareOut has a relay, whose node is left stopped, declared out of a change to fast trip. It returns the path of its bypass.
func (c *cluster) declareOut(id node.ID, name string) string {
	path := "/v1/relays/" + url.PathEscape(name) + "/bypass"
	c.stops[id]()
	require.Equal(c.t, control.NotFinished, c.call("PUT", c.zone+"/mode?wait=1s", fastTrip).code)
	c.await("the change", func() bool { return decoded[control.Zone](c, "GET", c.zone+longWait, "").Change != nil })
	c.must("PUT", path+longWait, "")
	c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
	return path
}

func TestARelayStaysOutAfterAReinstateHasFailed(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		id, name := c.firstMover()
		path := c.declareOut(id, name)
		require.Equal(t, control.NotFinished, c.call("DELETE", path+"?wait=1s", "").code)
		c.start(id)
		time.Sleep(10 * time.Second)
		require.True(t, c.alarmed(name+" is declared out"))
		c.must("DELETE", path+longWait, "")
		require.False(t, c.alarmed(name+" is declared out"))
	})
}

func TestReinstateSetsARelayThatWasNeverDeclaredOut(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		id, name := c.firstMover()
		path := "/v1/relays/" + url.PathEscape(name) + "/bypass"
		c.must("PUT", c.zone+"/mode"+longWait, fastTrip)
		c.setAtPanel(id, c.defaults()[id.Index()])
		c.awaitTheirs(id)
		c.must("DELETE", path+longWait, "")
		require.Equal(t, c.inMode(plan.FastTrip), c.groups())

		c.stops[id]()
		require.Equal(t, control.NotFinished, c.call("DELETE", path+"?wait=1s", "").code, "its last reading is from before the work")
	})
}

func TestABypassThatIsRememberedIsAskedAboutThoughAnotherRelayIsNamed(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		id, name := c.firstMover()
		path, zone := c.declareOut(id, name), c.plan.Zones[0]
		mode, _ := zone.ModeNamed(plan.FastTrip)
		spares := zone.Modes[mode-1].Spares
		mistaken := zone.Relays[spares[slices.IndexFunc(spares, func(r int) bool { return r != id.Index() })]].Name
		c.loseLog(0, operator)
		c.call("PUT", "/v1/begin", fmt.Sprintf(`{"all": true, "mode": "fast-trip", "bypassed": [%q]}`, mistaken))
		c.await("the question", func() bool { return c.alarmed(name + ", which was bypassed before the log was lost") })

		c.must("DELETE", "/v1/relays/"+url.PathEscape(mistaken)+"/bypass?already=true", "")
		c.must("PUT", path+longWait, "")
		c.await("the mode", func() bool { return decoded[control.Zone](c, "GET", c.zone, "").Mode != nil })
		require.Equal(t, name, decoded[control.Zone](c, "GET", c.zone, "").Bypassed)
	})
}

// `ctl reinstate --already` says that a relay is in service, though a lost log had it bypassed. It also takes back a name that
// was given to `--bypassed` by mistake.
//
//reference:operations Beginning a zone
func TestTheWordThatARelayIsInServiceOutlastsItsLeader(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		id, name := c.firstMover()
		path := c.declareOut(id, name)
		c.setAtPanel(id, c.inMode(plan.FastTrip)[id.Index()])
		c.loseLog(0)
		c.must("PUT", "/v1/begin"+longWait, `{"all": true, "mode": "fast-trip"}`)
		require.Contains(t, string(c.must("GET", c.zone+"/mode?mode=normal", "")), name+" was bypassed")
		c.must("DELETE", path+"?already=true", "")
		c.restart(c.leader())
		c.start(id)
		c.await("the mode", func() bool { return decoded[control.Zone](c, "GET", c.zone+longWait, "").Mode != nil })
	})
}

func TestABeginningThatIsRefusedBeginsNoZone(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		_, name := c.firstMover()
		for _, id := range node.Agents(c.plan.Zones[1]) {
			c.stops[id]()
			require.NoError(t, os.RemoveAll(filepath.Join(c.data, id.String())))
		}
		for _, id := range node.Agents(c.plan.Zones[1]) {
			c.start(id)
		}
		unbegun := func() bool { return decoded[control.Zone](c, "GET", "/v1/zones/F2", "").State == "unbegun" }
		c.await("the lost log", unbegun)
		require.Equal(t, control.BypassRefused, c.call("PUT", "/v1/begin"+longWait, fmt.Sprintf(`{"all": true, "bypassed": [%q]}`, name)).code)
		time.Sleep(3 * time.Second)
		require.True(t, unbegun())
	})
}

func TestAReinstateThatHasFailedUndoesNoLaterChoice(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		id, name := c.firstMover()
		path := c.declareOut(id, name)
		require.Equal(t, control.NotFinished, c.call("DELETE", path+"?wait=1s", "").code)
		c.start(id)
		c.awaitGroups(c.inMode(plan.FastTrip))
		time.Sleep(10 * time.Second)
		chosen := c.defaults()[id.Index()]
		c.setAtPanel(id, chosen)
		time.Sleep(20 * time.Second)
		require.Equal(t, chosen, c.groups()[id.Index()], "the crew's choice")
		c.must("DELETE", path+longWait, "")
		require.Equal(t, c.inMode(plan.FastTrip), c.groups())
	})
}

func TestAReinstateThatNeverSetItsRelayUndoesNoLaterChoice(t *testing.T) {
	for _, story := range []string{"its gateway is down", "its gateway goes down after an earlier choice", "it takes no write"} {
		t.Run(story, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				c := runningModes(t, w)
				zone := c.plan.Zones[0]
				spares := zone.Modes[slices.IndexFunc(zone.Modes, func(m plan.Mode) bool { return m.Name == plan.FastTrip })].Spares
				r := spares[slices.IndexFunc(spares, func(r int) bool { return len(zone.Relays[r].Others) > 1 })]
				id, chosen := node.Relay(0, r), zone.Relays[r].Groups()
				if chosen == c.inMode(plan.FastTrip)[r] {
					chosen--
				}
				path := c.declareOut(id, zone.Relays[r].Name)
				if story != "its gateway is down" {
					c.turn(id, "refuse on")
					c.start(id)
					time.Sleep(5 * time.Second)
				}
				if story == "its gateway goes down after an earlier choice" {
					c.setAtPanel(id, chosen)
					c.awaitTheirs(id)
					c.stops[id]()
				}
				require.Equal(t, control.NotFinished, c.call("DELETE", path+"?wait=1s", "").code)
				time.Sleep(10 * time.Second)
				c.setAtPanel(id, chosen)
				if c.turn(id, "refuse off"); story != "it takes no write" {
					c.start(id)
				}
				time.Sleep(20 * time.Second)
				require.Equal(t, chosen, c.groups()[r], "the crew's choice")
				c.must("DELETE", path+longWait, "")
				require.Equal(t, c.inMode(plan.FastTrip), c.groups())
			})
		})
	}
}
