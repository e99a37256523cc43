package upkeep_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/commands"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/ready"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// The new plan only refuses a transfer, so the relays need no loading, and the route is the test's own.
// They show no stamp, so their gateways must stop.
func TestEachStepOfARolloutIsRefusedUntilTheLastIsDone(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		var inv *inventory.Inventory
		c := rig.DeployedOn(t, w, rig.WithModes, func(_ *plan.Plan, used *inventory.Inventory) {
			withoutStamps(used)
			inv = used
		}).Run()
		g, _ := rig.WithModes()
		dir, tie := filepath.Dir(filepath.Dir(c.Folder)), c.SwitchOf(plan.Restoration)
		next, index := new(*c.Plan), slices.IndexFunc(c.Plan.Sites, func(s plan.Site) bool { return s.Name == tie })
		rig.ChangeSite(t, next, index, func(s *plan.Site) { s.Refused = "no settings cover it" })
		route := planner.Route{Waves: make([][]planner.Place, 2)}
		for id := range c.Relays {
			route.Waves[min(1, id.Index())] = append(route.Waves[min(1, id.Index())], planner.Place{Zone: id.Zone(), Relay: id.Index()})
		}
		d, err := deploy.Open(dir)
		require.NoError(t, err)
		change, err := d.Prepare(deploy.Change{From: planner.Running{Grid: g, Plan: c.Plan}, To: planner.Running{Grid: g, Plan: next}, Route: route}, inv)
		require.NoError(t, err)
		require.NoError(t, change.Begin())
		steps := d.Rollout.Steps

		step := func(number, status int, cause string, more ...string) {
			t.Helper()
			before, _ := os.ReadFile(filepath.Join(dir, "deployment.json"))
			var said bytes.Buffer
			args := append([]string{"rollout", "step", dir, strconv.Itoa(number), "--api", c.URL}, more...)
			require.Equal(t, status, commands.Converse(args, nil, &said, &said), "%s", &said)
			require.Contains(t, said.String(), cause)
			after, _ := os.ReadFile(filepath.Join(dir, "deployment.json"))
			require.Equal(t, status != 0, bytes.Equal(before, after))
		}
		take := func(number int) { step(number, 0, fmt.Sprintf("Step %d.", number), "--wait", "30s") }
		stop := func(ids ...node.ID) {
			for _, id := range ids {
				c.Stops[id]()
			}
		}
		start := func(ids ...node.ID) {
			for _, id := range ids {
				c.Stops[id]()
				c.Start(id)
			}
		}
		head := node.Relay(0, 0)

		c.Must("PUT", "/v1/zones/F2/mode"+rig.LongWait, rig.FastTrip)
		step(1, 2, "F2 is in fast-trip, and cannot keep that through this change")
		c.Must("PUT", "/v1/zones/F2/mode"+rig.LongWait, rig.Normal)
		take(1)
		step(2, 2, "the node of "+tie+" ("+node.Site(index).String()+") still has the old plan")
		start(node.Site(index))
		take(2)

		step(3, 2, "an agent of F2 still runs")
		stop(steps[1].Nodes...)
		c.Await("silence", func() bool { return rig.Decoded[describe.Zone](c, "GET", "/v1/zones/F2", "").State == picture.Unheard })
		wrong := fmt.Sprint("panel ", c.Defaults()[0]+1)
		c.Turn(head, wrong)
		step(3, 2, "and not on its default")
		require.GreaterOrEqual(t, rig.Decoded[describe.Zone](c, "GET", c.Zone, "").AgeS, ready.Quiet.Seconds(), "it waited")
		putBack := func() {
			c.Turn(head, fmt.Sprint("panel ", c.Defaults()[0]))
			c.Turn(head, "local off")
		}
		putBack()
		take(3)
		step(4, 2, "(r1.0) still runs, so step 3 is not done")
		stop(steps[2].Nodes...)
		take(4)
		step(5, 2, "(r1.1) still runs, so step 4 is not done")
		stop(steps[3].Nodes...)
		take(5)

		step(6, 2, "the API still has the old plan")
		stop(rig.Operator)
		step(6, 2, "cannot be checked")
		start(rig.Operator)
		step(6, 2, "the gateway of F2.R1 (r1.0) does not run on the new plan")
		c.Turn(head, wrong)
		start(slices.Concat(steps[2].Nodes, steps[3].Nodes)...)
		step(6, 2, "(s0) does not run on the new plan")
		start(slices.DeleteFunc(steps[4].Nodes, func(id node.ID) bool { return c.Stops[id] == nil })...)
		step(6, 2, "has it been loaded?")
		putBack()
		take(6)
		start(steps[5].Nodes...)
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		require.Equal(t, c.InMode(plan.FastTrip), c.Groups())
	})
}

// **`rollout.progress` and `rollout.next`** have a key `version`.
func TestTheFirstVersionOfARolloutsProgressIsRead(t *testing.T) {
	t.Parallel()
	c := rig.Deployed(t, host.Linux{}, nil)
	c.Start(rig.Operator)
	write := func(version int) {
		text := fmt.Sprintf(`{"version": %d, "plan": "ab", "steps": ["stop-agents", "start-agents"], "taken": 1, "instruction": "Stop.", "zones": ["F2"]}`, version)
		require.NoError(t, os.WriteFile(filepath.Join(c.Folder, "rollout.progress"), []byte(text), 0o600))
	}
	write(1)
	require.Contains(t, string(c.Must("GET", "/v1/rollout", "")), `"taken":1`)
	write(2)
	require.Contains(t, string(c.Call("GET", "/v1/rollout", "").Body), "is not a rollout of version 1")
}
