package record_test

import (
	"encoding/json"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// sinceF9ef0a8 is what that release did not write in a line.
const sinceF9ef0a8 = `(,"(terms|aim|under|orders|signed)":.*)?,"seal":"\w+"|,"signer":\{[^}]*\}|"ordered":"fast-trip",`

func records(c *rig.Cluster) (dirs []string) {
	for _, id := range c.Agents() {
		dirs = append(dirs, c.RecordOf(id))
	}
	return dirs
}

// editRecords changes every day and every copy in some folders.
func editRecords(t *testing.T, dirs []string, pattern, with string) {
	for _, dir := range dirs {
		require.NoError(t, filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || filepath.Ext(path) != ".jsonl" {
				return err
			}
			text, err := os.ReadFile(path)
			require.NoError(t, err)
			return os.WriteFile(path, regexp.MustCompile(pattern).ReplaceAll(text, []byte(with)), 0o600)
		}))
	}
}

// ageRecords stops the first feeder's agents, and leaves their records as f9ef0a8 would have.
func ageRecords(c *rig.Cluster, t *testing.T) {
	for _, id := range c.Agents() {
		c.Stops[id]()
		require.NoError(t, os.RemoveAll(filepath.Join(c.RecordOf(id), "context")))
	}
	editRecords(t, records(c), sinceF9ef0a8, "")
}

// requireSignaturesChecked wants a sure answer, and doubt from copies with no seals in which something signed is changed.
func requireSignaturesChecked(c *rig.Cluster, t *testing.T, at time.Time) {
	t.Helper()
	require.Empty(t, c.Recorded(at).Doubt)
	for pattern, with := range map[string]string{
		`nothing`: "", `("signatures":\{"\d":")(\w{8})(\w{8})`: "$1$3$2", `("signatures":\{)("\d":"\w+",)+`: "$1",
		`("groups":\[[\d,]*)\d\]`: "${1}9]", `("certified":\{"plan":"\w+","epoch":)\d`: "${1}9",
	} {
		var copies []string
		for _, dir := range records(c) {
			copies = append(copies, t.TempDir())
			require.NoError(t, rig.CopyFolder(copies[len(copies)-1], dir))
		}
		editRecords(t, copies, sinceF9ef0a8, "")
		editRecords(t, copies, pattern, with)
		stay, err := query.Query(copies, node.Relay(0, 0), at)
		require.NoError(t, err)
		if with == "" {
			require.Empty(t, stay.Doubt)
			continue
		}
		require.Contains(t, stay.Doubt, "whose signatures fit no keys", pattern)
		require.Equal(t, "unknown", stay.Mode, pattern)
	}
}

// A search verifies the certificate in force, and the one that the relay moved under. So it finds an edit of their signatures,
// plan, epoch, term or groups, even under a new seal. `record/context/known.json` keeps every public key that the zone's agents
// have had.
func TestTheRecordsSignaturesAreCheckedThroughChangesOfKeys(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Running(t, w).Alone()
		c.Must("PUT", c.Zone+"/hold?by=Ada", "")
		first := rig.Amid()
		ageRecords(c, t)
		c.Restart(c.Agents()...)
		time.Sleep(10 * time.Second)
		requireSignaturesChecked(c, t, first)

		for _, step := range []func() error{func() error { return c.Deployment.Announce(c.Agents()) }, c.Deployment.Switch, c.Deployment.Retire} {
			require.NoError(t, step())
			reloadAll(c)
			time.Sleep(5 * time.Second)
		}
		c.Must("PUT", c.Relay+"/hold?by=Bo&wait=20s", "")
		second := rig.Amid()
		c.Restart(c.Agents()...)
		time.Sleep(10 * time.Second)
		requireSignaturesChecked(c, t, first)
		requireSignaturesChecked(c, t, second)

		// Once every machine has been replaced, none knows the keys that signed its copies.
		for _, id := range c.Agents() {
			c.Stops[id]()
			require.NoError(t, os.RemoveAll(filepath.Join(c.Data, id.String())))
			require.NoError(t, c.Deployment.Revoke([]node.ID{id}))
			c.Start(id)
			started := time.Now()
			reloadAll(c)
			time.Sleep(30 * time.Second)
			require.False(t, judgesSince(c, id).After(started), "it may have led at once, and what it signed then would never be checked")
		}
		for _, at := range []time.Time{first, second} {
			stay := c.Recorded(at)
			require.Equal(t, []any{"", true}, []any{stay.Doubt, stay.Held})
		}
		c.Must("PUT", c.Zone+"/hold?by=Cy&wait=20s", "")
		requireSignaturesChecked(c, t, rig.Amid())
	})
}

// judgesSince is the time from which an agent knows every key that can have signed.
func judgesSince(c *rig.Cluster, id node.ID) time.Time {
	line, err := os.ReadFile(filepath.Join(c.RecordOf(id), "context", "known.json"))
	require.NoError(c.T, err)
	var known struct{ Signers struct{ Since time.Time } }
	require.NoError(c.T, json.Unmarshal(line, &known))
	require.NotZero(c.T, known.Signers.Since)
	return known.Signers.Since
}

// reloadAll reloads the operator, and the first feeder's agents and relays.
func reloadAll(c *rig.Cluster) {
	c.Reload(append(c.Agents(), node.Relays(c.Plan.Zones[0])...)...)
	_ = c.Operator.Reload(rig.Operator)
}

// f9ef0a8 recorded only a mode's name, with no bypasses, seals or signatures. An upgraded agent therefore stores in `context`
// what its plan's modes do, and those times are judged by that, with a `doubt`. An earlier fast trip is `unknown` under an older
// plan, or if no folder has that context.
func TestAnEarlierReleasesRecordOfFastTripOutlastsItsPlan(t *testing.T) {
	for mode, change := range map[string]func(*plan.Zone, *plan.Mode){plan.FastTrip: func(*plan.Zone, *plan.Mode) {}, achieved.Partial: rig.Reclosing(0)} {
		t.Run(mode, func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				c := rig.Weakened(t, w, change)
				c.Call("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
				then := rig.Amid()
				want := c.Recorded(then)
				require.Equal(t, []any{mode, plan.FastTrip, ""}, []any{want.Mode, want.OrderedMode, want.Doubt})
				want.Certificate.Ordered, want.Unsigned = "", true
				want.Doubt = "an earlier release recorded that mode, and did not say whether a relay was bypassed"
				ageRecords(c, t)
				stay, err := query.Query(records(c), node.Relay(0, 0), then)
				require.NoError(t, err)
				require.Equal(t, []any{"unknown", plan.FastTrip, achieved.Unrecorded}, []any{stay.Mode, stay.OrderedMode, stay.Shortfalls[0].Code}, "with no plan at hand")

				c.Restart(c.Agents()...)
				time.Sleep(10 * time.Second)
				require.Equal(t, want, c.Recorded(then))
				for _, id := range c.Agents() {
					c.Stops[id]()
					_, next := rig.FourFeeders()
					later := record.Settings{Dir: c.RecordOf(id), Plan: "another", Planned: next.Zones[0]}
					require.NoError(t, later.KeepContext(time.Now(), record.Keys{}))
				}
				stay, err = query.Query(records(c), node.Relay(0, 0), then)
				require.NoError(t, err)
				require.Equal(t, want, stay)
			})
		})
	}
}
