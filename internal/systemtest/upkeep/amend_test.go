package upkeep_test

import (
	"bytes"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/commands"
	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/page/pagetest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func ctl(a *rig.Amender, command string) string {
	var said bytes.Buffer
	require.Zero(a.T, commands.Converse([]string{"ctl", command, "--api", a.URL, "--token-file", filepath.Join(a.Folder, api.Read.TokenFile())}, nil, &said, &said), "%s", &said)
	return said.String()
}

// inConsole does nothing where there is no browser, so that the rest of the test still runs.
func inConsole(a *rig.Amender, use func(*pagetest.Tab)) {
	if !pagetest.Available() {
		a.T.Log("there is no browser, so the console is not checked")
		return
	}
	if a.Tab == nil {
		a.Tab = pagetest.NewTab(a.T)
	}
	a.Operate(a.Tab)
	use(a.Tab)
	a.Tab.Open("about:blank")
}

func showsRelays(a *rig.Amender, zone string) (names []string) {
	for _, r := range rig.Decoded[describe.Zone](a.Cluster, "GET", zone, "").Relays {
		if r.Group != nil && !r.Stale {
			names = append(names, r.Name)
		}
	}
	return names
}

// A site and a relay come, each in the middle of the grid's list, and then others go.
//
// A zone signs under the digest of the plan with which it was last rolled out. So its `certificate.plan` can differ from the
// utility's `plan`, until a rollout concerns all zones.
func TestAmendingLeavesTheOtherSubstationRunning(t *testing.T) {
	sweeptest.Long(t)
	rig.InBubble(t, func(t *testing.T, w host.World) {
		whole, _ := rig.Planned("../testdata/substations.toml")()
		comes, joins, goes, leaves := whole.Sites[1].Name, "F1.R3", whole.Sites[2].Name, "F1.R2"
		a := &rig.Amender{Scratch: t.TempDir()}
		a.Cluster = rig.DeployedOn(t, w, func() (*grid.Grid, *plan.Plan) {
			g := rig.Without(whole, comes, joins)
			p, err := planner.Plan(g, planner.Options{})
			require.NoError(t, err)
			return g, p
		}, func(_ *plan.Plan, used *inventory.Inventory) { a.Inv = used }).Run()
		a.Dir = filepath.Dir(filepath.Dir(a.Folder))
		const far = "/v1/zones/F5"
		// farStays waits until the far zone shows its fastest groups. Since the last call its relays must have done nothing.
		farActs, farPlan := int64(-1), a.Plan.Digest
		farStays := func(when deploy.Action) {
			var zone describe.Zone
			a.Await("the far zone's leases", func() bool {
				zone = rig.Decoded[describe.Zone](a.Cluster, "GET", far+rig.LongWait, "")
				return zone.State == picture.Live && zone.Adapted > 0 && slices.Equal(rig.ShownGroups(zone), rig.AssignedIn(a.Plan.Zones[4]))
			})
			require.Equal(t, farPlan, zone.Certificate.Plan)
			acts := a.Acts[4].Load()
			require.True(t, farActs < 0 || acts == farActs, "a far relay moved by %s", when)
			farActs = acts
		}
		farStays("")
		a.Must("PUT", "/v1/relays/F1.R4/hold?by=Ada", "")
		a.Must("PUT", "/v1/sites/"+goes+"/hold?by=Bo", "")
		then := time.Now()

		farFiles := func() (text string) {
			for _, id := range append(slices.Clone(a.Nodes[node.Agent(4, 0)].Node.Config.Peers), a.Nodes[node.Agent(4, 1)].Node.Config.Peers[0]) {
				if content, err := os.ReadFile(a.Files[id.ID]); id.ID != rig.Operator {
					require.NoError(t, err)
					text += string(content)
				}
			}
			return text
		}
		filesBefore := farFiles()

		a.Write(whole)
		require.Contains(t, a.Give(2, ""), "relay F1.R3 (r0.4) has no [[device]]")
		a.Inv.Devices = append(a.Inv.Devices, inventory.Device{Node: joins, Profile: a.Inv.Devices[0].Profile, Address: hosttest.Subnet(t) + "1:6502"})
		a.Inv.Machines[0].Host += "0"
		a.Write(whole)
		require.Contains(t, a.Give(2, ""), "which is in none of the zones concerned")
		a.Inv.Machines[0].Host = strings.TrimSuffix(a.Inv.Machines[0].Host, "0")
		a.Write(whole)
		said := a.Give(0, "")
		t.Log(said)
		for _, text := range []string{"Left running: ", comes + "\tis new", joins + "\tis new", "\thas new settings"} {
			require.Contains(t, said, text)
		}
		require.NotContains(t, said, "F5")
		require.Contains(t, ctl(a, "rollout"), `"what": "has new settings"`)
		inConsole(a, func(tab *pagetest.Tab) {
			tab.Await(rig.Shows("A new plan is ready to roll out") + " && " + rig.Shows(comes+"is new") + " && " + rig.Shows("has new settings"))
		})
		a.Finish(func(action deploy.Action) {
			farStays(action)
			switch action {
			case deploy.StopAgents:
				progress := rig.Decoded[api.Progress](a.Cluster, "GET", "/v1/rollout", "").Rollout
				require.Equal(t, string(action), progress.Steps[progress.Taken-1])
				require.NotContains(t, progress.Zones, "F5")
				require.Contains(t, ctl(a, "next-step"), "an agent of F2 still runs")
				inConsole(a, func(tab *pagetest.Tab) {
					tab.Await(rig.Shows("Stop these agents, and no others") + " && " + rig.Shows("F2 (a1.2)"))
					rig.Press(tab, "Check the next step")
					tab.Await(rig.Shows("an agent of F2 still runs"))
				})
			case deploy.ChangeSites:
				inConsole(a, func(tab *pagetest.Tab) {
					tab.Await(rig.Shows(joins + " (r0.4)"))
					a.Stops[rig.Operator]()
					rig.Press(tab, "Check the next step")
					tab.Await(rig.Shows("NOT CHECKED"))
					a.Start(rig.Operator)
					a.Operate(tab)
					rig.Press(tab, "Check the next step")
					tab.Await(rig.Shows("the gateway of " + joins + " (r0.4) does not run on the new plan"))
				})
			default:
			}
		})
		require.Equal(t, reply.NotFound, a.Call("GET", "/v1/rollout/next", "").Code)
		require.Nil(t, rig.Decoded[api.Progress](a.Cluster, "GET", "/v1/rollout", "").Rollout)
		a.Await("the new relay", func() bool { return slices.Contains(showsRelays(a, a.Zone), joins) })
		a.Must("PUT", "/v1/sites/"+comes+"/permit"+rig.LongWait, rig.Full)
		a.Must("DELETE", "/v1/transfers/F1-to-F2"+rig.LongWait, "")
		a.Must("PUT", "/v1/transfers/F2-to-F1"+rig.LongWait, "")
		a.Must("DELETE", "/v1/transfers/F2-to-F1"+rig.LongWait, "")

		a.Inv.Devices = slices.DeleteFunc(a.Inv.Devices, func(d inventory.Device) bool { return d.Node == "r0.1" })
		a.Write(rig.Without(whole, goes, leaves))
		a.Must("PUT", "/v1/sites/"+goes+"/status"+rig.LongWait, rig.Full)
		said = a.Give(0, "1\n")
		require.Contains(t, said, goes+" is connected: disconnect it")
		require.Contains(t, said, "holds "+goes+": release it")
		inConsole(a, func(tab *pagetest.Tab) {
			rig.Press(tab, "Check the next step")
			tab.Await(rig.Shows(goes+" is connected: disconnect it") + " && " + rig.Shows("holds "+goes+": release it") + " && " + rig.Shows(leaves+"goes"))
		})
		require.Equal(t, "Bo", rig.Decoded[describe.Zone](a.Cluster, "GET", a.Zone, "").HoldList[1].By)
		a.Must("DELETE", "/v1/sites/"+goes+"/hold?by=Bo", "")
		a.Must("PUT", "/v1/sites/"+goes+"/status"+rig.LongWait, `{"connected": false}`)
		a.Await("step 1 to be ready", func() bool { return rig.Decoded[api.NextStep](a.Cluster, "GET", "/v1/rollout/next", "").Ready })
		a.Finish(farStays)
		for _, cause := range []string{"an agent of F2 still runs", "still runs, so step", "and not its new one", "the API still has the old plan", "the node of " + goes, "the gateway of " + leaves} {
			require.Contains(t, a.Refusals, cause)
		}
		want := []string{whole.Relays[0].Name, "F1.R4", "F1.R5", joins}
		a.Await("the relays that are left", func() bool { return slices.Equal(want, showsRelays(a, a.Zone)) })
		require.Equal(t, reply.NotFound, a.Call("GET", "/v1/sites/"+goes, "").Code)
		require.NoFileExists(t, filepath.Join(a.Dir, "keys", "r0.1.key"))
		lists, _ := filepath.Glob(filepath.Join(a.Dir, "machines", "*", "a0.*.revoked"))
		require.Len(t, lists, 3, "so that no older folder brings its key back")
		a.Must("GET", a.Zone+"/faults", "")

		// A hold and the record still mean the relay that they meant, though its place in the grid has moved twice.
		holds := rig.Decoded[describe.Zone](a.Cluster, "GET", a.Zone, "").HoldList
		require.Len(t, holds, 1)
		require.Equal(t, "F1.R4", holds[0].Relay)
		require.True(t, rig.Decoded[query.Stay](a.Cluster, "GET", "/v1/relays/F1.R4/record?at="+url.QueryEscape(then.Format(time.RFC3339Nano)), "").Held)

		var deployed bytes.Buffer
		require.Zero(t, commands.Converse([]string{"deploy", filepath.Join(a.Scratch, plan.FileName), "--out", a.Dir,
			"--grid", filepath.Join(a.Scratch, "grid.toml"), "--inventory", filepath.Join(a.Scratch, "inventory.toml")}, nil, &deployed, &deployed), "%s", &deployed)
		require.Equal(t, filesBefore, farFiles())
		farStays("the end")
	})
}
