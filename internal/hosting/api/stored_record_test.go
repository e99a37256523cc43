package api_test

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
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// sinceF9ef0a8 is what that release did not write in a line.
const sinceF9ef0a8 = `(,"(terms|aim|under|orders|signed)":.*)?,"seal":"\w+"|,"signer":\{[^}]*\}|"ordered":"fast-trip",`

func (c *cluster) records() (dirs []string) {
	for _, id := range c.agents() {
		dirs = append(dirs, c.recordOf(id))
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
func (c *cluster) ageRecords(t *testing.T) {
	for _, id := range c.agents() {
		c.stops[id]()
		require.NoError(t, os.RemoveAll(filepath.Join(c.recordOf(id), "context")))
	}
	editRecords(t, c.records(), sinceF9ef0a8, "")
}

// requireSignaturesChecked wants a sure answer, and doubt from copies with no seals in which something signed is changed.
func (c *cluster) requireSignaturesChecked(t *testing.T, at time.Time) {
	t.Helper()
	require.Empty(t, c.recorded(at).Doubt)
	for pattern, with := range map[string]string{
		`nothing`: "", `("signatures":\{"\d":")(\w{8})(\w{8})`: "$1$3$2", `("signatures":\{)("\d":"\w+",)+`: "$1",
		`("groups":\[[\d,]*)\d\]`: "${1}9]", `("certified":\{"plan":"\w+","epoch":)\d`: "${1}9",
	} {
		var copies []string
		for _, dir := range c.records() {
			copies = append(copies, t.TempDir())
			require.NoError(t, copyFolder(copies[len(copies)-1], dir))
		}
		editRecords(t, copies, sinceF9ef0a8, "")
		editRecords(t, copies, pattern, with)
		stay, err := record.Query(copies, node.Relay(0, 0), at)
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
//
//reference:record Edits
func TestTheRecordsSignaturesAreCheckedThroughChangesOfKeys(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w).alone()
		c.must("PUT", c.zone+"/hold?by=Ada", "")
		first := amid()
		c.ageRecords(t)
		c.restart(c.agents()...)
		time.Sleep(10 * time.Second)
		c.requireSignaturesChecked(t, first)

		for _, step := range []func() error{func() error { return c.deployment.Announce(c.agents()) }, c.deployment.Switch, c.deployment.Retire} {
			require.NoError(t, step())
			c.reloadAll()
			time.Sleep(5 * time.Second)
		}
		c.must("PUT", c.relay+"/hold?by=Bo&wait=20s", "")
		second := amid()
		c.restart(c.agents()...)
		time.Sleep(10 * time.Second)
		c.requireSignaturesChecked(t, first)
		c.requireSignaturesChecked(t, second)

		// Once every machine has been replaced, none knows the keys that signed its copies.
		for _, id := range c.agents() {
			c.stops[id]()
			require.NoError(t, os.RemoveAll(filepath.Join(c.data, id.String())))
			require.NoError(t, c.deployment.Revoke([]node.ID{id}))
			c.start(id)
			started := time.Now()
			c.reloadAll()
			time.Sleep(30 * time.Second)
			require.False(t, c.judgesSince(id).After(started), "it may have led at once, and what it signed then would never be checked")
		}
		for _, at := range []time.Time{first, second} {
			stay := c.recorded(at)
			require.Equal(t, []any{"", true}, []any{stay.Doubt, stay.Held})
		}
		c.must("PUT", c.zone+"/hold?by=Cy&wait=20s", "")
		c.requireSignaturesChecked(t, amid())
	})
}

// judgesSince is the time from which an agent knows every key that can have signed.
func (c *cluster) judgesSince(id node.ID) time.Time {
	line, err := os.ReadFile(filepath.Join(c.recordOf(id), "context", "known.json"))
	require.NoError(c.t, err)
	var known struct{ Signers struct{ Since time.Time } }
	require.NoError(c.t, json.Unmarshal(line, &known))
	require.NotZero(c.t, known.Signers.Since)
	return known.Signers.Since
}

// reloadAll reloads the operator, and the first feeder's agents and relays.
func (c *cluster) reloadAll() {
	c.reload(append(c.agents(), node.Relays(c.plan.Zones[0])...)...)
	_ = c.operator.Reload(operator)
}

// f9ef0a8 recorded only a mode's name, with no bypasses, seals or signatures. An upgraded agent therefore stores in `context`
// what its plan's modes do, and those times are judged by that, with a `doubt`. An earlier fast trip is `unknown` under an older
// plan, or if no folder has that context.
//
//reference:record Earlier versions and deployments
func TestAnEarlierReleasesRecordOfFastTripOutlastsItsPlan(t *testing.T) {
	for mode, change := range map[string]func(*plan.Zone, *plan.Mode){plan.FastTrip: func(*plan.Zone, *plan.Mode) {}, achieved.Partial: reclosing(0)} {
		t.Run(mode, func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				c := weakened(t, w, change)
				c.call("PUT", c.zone+"/mode"+longWait, fastTrip)
				then := amid()
				want := c.recorded(then)
				require.Equal(t, []any{mode, plan.FastTrip, ""}, []any{want.Mode, want.OrderedMode, want.Doubt})
				want.Certificate.Ordered, want.Unsigned = "", true
				want.Doubt = "an earlier release recorded that mode, and did not say whether a relay was bypassed"
				c.ageRecords(t)
				stay, err := record.Query(c.records(), node.Relay(0, 0), then)
				require.NoError(t, err)
				require.Equal(t, []any{"unknown", plan.FastTrip, achieved.Unrecorded}, []any{stay.Mode, stay.OrderedMode, stay.Shortfalls[0].Code}, "with no plan at hand")

				c.restart(c.agents()...)
				time.Sleep(10 * time.Second)
				require.Equal(t, want, c.recorded(then))
				for _, id := range c.agents() {
					c.stops[id]()
					_, next := fourFeeders()
					later := record.Settings{Dir: c.recordOf(id), Plan: "another", Planned: next.Zones[0]}
					require.NoError(t, later.KeepContext(time.Now(), record.Keys{}))
				}
				stay, err = record.Query(c.records(), node.Relay(0, 0), then)
				require.NoError(t, err)
				require.Equal(t, want, stay)
			})
		})
	}
}
