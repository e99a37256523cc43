package protocol_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/site"
)

// remoteSite is a site with no device, and every copy of its memory that was ever stored.
type remoteSite struct {
	*member
	*site.Site
	copies []map[node.Fact]uint64
	// runtime, unless it is nil, is what its second memory has stored.
	runtime map[node.Fact]uint64
}

func newRemoteSite() *remoteSite {
	r := &remoteSite{member: newWorld(3).members[solarSite], copies: make([]map[node.Fact]uint64, 1)}
	r.boot(0, 1, 100)
	r.w.run(5 * time.Second)
	return r
}

// boot starts its node on a clock, from a copy that is some writes old.
func (r *remoteSite) boot(age int, clock uint64, output int16) {
	r.memory = node.NewMemory(r.copies[max(0, len(r.copies)-1-age)], false, func(facts map[node.Fact]uint64) { r.copies = append(r.copies, facts) })
	cfg, spec := r.config(), site.SpecOf(r.w.plan, 0)
	cfg.Clock, spec.Remote = clock, true
	if r.runtime != nil {
		cfg.Runtime = node.NewMemory(r.runtime, false, func(facts map[node.Fact]uint64) {
			r.runtime = facts
			cfg.Runtime.Stored(true)
		})
	}
	r.Site = site.New(r.w.now, cfg, spec)
	r.machine, r.due = r.Site, 0
	r.Set(r.w.now, plan.Status{Connected: true, Output: output})
}

// A restarted site with no device counts at nameplate until it is given its status. It agrees to no new limit until 3 s after a
// leader first speaks. For up to a minute it saves, each second, when its wait ends, so a second restart does not begin that
// again. The saved time is ignored after the machine reboots.
func TestASiteWhoseNodeKeepsRestartingIsFreedWithoutACoordinator(t *testing.T) {
	r := newRemoteSite()
	r.w.cutAgents()
	for life := range 6 {
		r.boot(0, 1, 900)
		r.w.run(4 * time.Second)
		require.Equal(t, life >= 2, site.LimitOf(r.Site) == 2, "in life %d", life)
		r.machine = nil
		r.w.run(time.Second)
	}
	for _, m := range r.w.members {
		m.cut = false
	}
	r.boot(0, 1, 100)
	r.w.run(6 * time.Second)
	require.EqualValues(t, 1, r.w.counted(), "it promises again")
}

// Each life must assume that the last made a promise as it died, and only its second memory can say otherwise.
func TestASiteWhoseNodeKeepsRestartingOnADeadDiskIsFreedWithoutACoordinator(t *testing.T) {
	r := newRemoteSite()
	r.runtime = map[node.Fact]uint64{}
	r.w.cutAgents()
	for range 6 {
		r.boot(len(r.copies), 1, 900)
		r.w.run(5 * time.Second)
	}
	require.EqualValues(t, 2, site.LimitOf(r.Site), "it is still held back")
}

func TestAnAbstentionOnAnotherClockFreesNoSite(t *testing.T) {
	for clock, want := range map[uint64]plan.Level{1: 2, 2: 0, 0: 0} {
		r := newRemoteSite()
		r.w.cutAgents()
		r.boot(0, 1, 900)
		r.w.run(15 * time.Second)
		r.boot(0, clock, 900)
		require.Equal(t, want, site.LimitOf(r.Site))
	}
}

func TestALifeAbstainsWhateverItsMemorySays(t *testing.T) {
	r := newRemoteSite()
	r.boot(len(r.copies), 1, 100)
	r.w.run(site.AbstainFor - time.Second)
	require.EqualValues(t, 2, r.w.counted())
	r.w.run(3 * time.Second)
	require.EqualValues(t, 1, r.w.counted())
}

// Its zone runs throughout, and it is cut off, killed and given old copies at random.
func TestNoCopyOfItsMemoryLetsASiteRiseUnderFastRelays(t *testing.T) {
	t.Parallel()
	relied, freed := 0, 0
	for seed := range uint64(20) {
		r, random := newRemoteSite(), rand.New(rand.NewPCG(seed, 2))
		watch := func(most time.Duration) {
			for range random.Int64N(int64(most / (10 * tick))) {
				r.w.run(10 * tick)
				require.False(t, r.machine != nil && site.LimitOf(r.Site) == 2 && r.w.groups()[2] < 3, "seed %d at %v", seed, r.w.now)
			}
		}
		for range 8 {
			r.cut = false
			r.boot(random.IntN(2)*random.IntN(4), 1, 100)
			watch(7 * time.Second)
			relied += int(3 - r.w.groups()[2])
			for range 1 + random.IntN(3) {
				r.cut, r.machine = true, nil
				watch(time.Second)
				r.boot(random.IntN(2)*random.IntN(4), 1, 900)
				watch(9 * time.Second)
				freed += int(site.LimitOf(r.Site))
			}
		}
	}
	require.Greater(t, min(relied, freed), 20, "or this tests nothing")
}

// It cannot know that no leader renewed its promise as it died, and no copy that says so can be believed.
func TestASiteWhoseNodeRestartsInAnOutageIsFreedOnePromiseLater(t *testing.T) {
	r := newRemoteSite()
	r.w.cutAgents()
	r.w.run(3 * time.Second)
	r.boot(0, 1, 900)
	r.w.run(plan.Promise - time.Second)
	require.Less(t, site.LimitOf(r.Site), plan.Level(2), "its last life may have promised until now")
	r.w.run(15*time.Second - (plan.Promise - time.Second))
	require.EqualValues(t, 2, site.LimitOf(r.Site))
}
