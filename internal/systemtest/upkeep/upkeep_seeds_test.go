package upkeep_test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

var (
	upkeepSeeds = flag.Int("upkeep.seeds", 2, "how many `seeds` TestRandomUpkeepKeepsHoldsFastTripAndTheRecord plays")
	upkeepFirst = flag.Int("upkeep.first", 1, "its first `seed`")
)

const proceduresPerWalk = 12

// walker follows the manual's procedures in a random order, and keeps its own account of what must outlast them.
type walker struct {
	*changer
	upkept
	// left has a folder for each disk that is no longer in use. Backups are given those too.
	left []string
	// restore goes back to the last backup, when the account was backedUp.
	restore  func(survives func(node.ID) bool)
	backedUp upkept
	// lost are the sightings that only a surviving disk can still have.
	lost     []sighting
	numbered int
}

// upkept is the part of the account that a restore takes back.
type upkept struct {
	// holds has each one's zone, by its id.
	holds     map[string]int
	sightings []sighting
	machines  []inventory.Machine
	// rotated counts the steps of the rotation under way.
	rotated int
	// rollout is the one under way at a backup.
	rollout *deploy.Rollout
}

// sighting is the first relay's true group at some time.
type sighting struct {
	at    time.Time
	group plan.Group
}

func (w *walker) number() int {
	w.numbered++
	return w.numbered
}

func (w *walker) placeHold() {
	id, zone := fmt.Sprint("job-", w.number()), w.IntN(len(w.Plan.Zones))
	w.Must("PUT", w.ZonePath(zone)+"/hold"+rig.LongWait+"&id="+id, "")
	w.holds[id] = zone
}

// sight notes the first relay's group in one mode or the other.
func (w *walker) sight() {
	w.Must("PUT", w.Zone+"/mode"+rig.LongWait, []string{rig.Normal, rig.FastTrip}[w.IntN(2)])
	time.Sleep(10 * time.Second)
	group := w.Groups()[0]
	if at := rig.Amid(); w.Groups()[0] == group {
		w.sightings = append(slices.Clip(w.sightings), sighting{at, group})
	}
	w.Must("PUT", w.Zone+"/mode"+rig.LongWait+despiteHolds, rig.Normal)
}

// settle waits for what the manual asks before the next procedure.
func (w *walker) settle() {
	time.Sleep(10 * time.Second)
	w.reportSites()
	for zone := range w.Plan.Zones {
		w.Await("every agent, with its record", func() bool {
			z := rig.Decoded[describe.Zone](w.Cluster, "GET", w.ZonePath(zone), "")
			return z.State == picture.Live && z.AgentsReady == len(z.Agents) && z.RecordsBehind == 0
		})
	}
}

func (w *walker) judgeHolds() {
	found := map[string]int{}
	for zone := range w.Plan.Zones {
		for _, hold := range w.HoldsOf(zone) {
			found[hold.ID] = zone
		}
	}
	require.Subset(w.T, found, w.holds) // a surviving disk may have kept more
}

func (w *walker) judgeRecord(since time.Time) {
	const unsound = "edited|damaged|signature"
	for _, seen := range w.sightings {
		stay := w.Recorded(seen.at)
		require.Equal(w.T, []any{seen.group, "", false}, []any{stay.Group, stay.Doubt, stay.Unsigned}, seen.at)
	}
	for _, seen := range w.lost {
		stay := w.Recorded(seen.at)
		require.True(w.T, stay.Doubt != "" || stay.Group == seen.group, seen.at)
		require.NotRegexp(w.T, unsound, stay.Doubt)
	}
	for _, period := range slices.Concat(w.History(since, time.Now())...) {
		require.NotRegexp(w.T, unsound, period.Doubt)
	}
}

func (w *walker) walk() {
	began := time.Now()
	procedures := map[string]func(){
		"move agents": w.moveAgents, "replace a machine": w.replaceMachine, "reboot": w.rebootMachine, "rotate": w.rotate, "rotate further": w.rotate,
		"revoke": w.revoke, "change the plan": w.changePlan, "change it again": w.changePlan, "back up": w.takeBackup, "restore": w.loseAndRestore,
	}
	names := slices.Sorted(maps.Keys(procedures))
	w.Write(w.truth)
	w.sight()
	w.takeBackup()
	for range proceduresPerWalk {
		w.placeHold()
		name := names[w.IntN(len(names))]
		w.T.Log(time.Now().UTC().Format(time.TimeOnly), name)
		procedures[name]()
		w.settle()
		w.judgeHolds()
		w.sight()
	}
	w.judgeModes()
	w.judgeRecord(began)
}

// For the manual's upkeep at length, run `go test ./internal/systemtest/upkeep -run RandomUpkeep -upkeep.seeds 300 -timeout 1h`.
func TestRandomUpkeepKeepsHoldsFastTripAndTheRecord(t *testing.T) {
	sweeptest.Long(t)
	t.Parallel()
	for seed := *upkeepFirst; seed < *upkeepFirst+*upkeepSeeds; seed++ {
		t.Run(strconv.Itoa(seed), func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, world host.World) {
				if seed%2 == 0 {
					world = rig.Served{World: world}
				}
				c := &changer{Amender: rig.Amending(t, world, rig.WithModes), Rand: rand.New(rand.NewPCG(uint64(seed), 0)), uncommissioned: map[string]bool{}}
				c.truth, c.planned = rig.WithModes()
				for _, zone := range c.planned.Zones {
					require.True(t, slices.ContainsFunc(zone.Modes, func(m plan.Mode) bool { return m.Name == plan.FastTrip }))
				}
				c.planFile = filepath.Join(t.TempDir(), plan.FileName)
				require.NoError(t, c.planned.Save(c.planFile))
				(&walker{changer: c, upkept: upkept{holds: map[string]int{}}}).walk()
			})
		})
	}
}
