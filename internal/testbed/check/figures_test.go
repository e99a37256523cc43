package check_test

import (
	"bytes"
	"encoding/json"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/check"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

// A sample starts at its change's scheduled time, even if the change is merged with others.
func TestSamplesStartAtTheScheduledTime(t *testing.T) {
	r := begin(t).rise(10 * ms).end()
	s := r.SettleMs
	assert.Equal(t, 2, s.Switching.Count)
	assert.InEpsilon(t, 20, s.Switching.P50, 0.01)
	assert.InDelta(t, 30, s.Switching.P99, 0)
	assert.InDelta(t, 30, s.WorstZoneP99, 0)
	assert.InDelta(t, 30, s.All.Max, 0)
	assert.InDelta(t, 10, r.SaveMs.Max, 0)
	assert.InDelta(t, 40, r.PermitMs.Max, 0)
	assert.Equal(t, report.GroupChanges{System: 2, Oracle: 2, BusiestRelay: 1}, r.GroupChanges)
	assert.InEpsilon(t, 400.0/900, r.CurtailedShare, 1e-9)
}

// If a later change moves the oracle again, the earlier sample ends once the relay is on the group of an epoch that includes
// its change.
func TestASupersededSampleEndsWithTheEpochThatIncludesItsChange(t *testing.T) {
	s := begin(t).change(high).wait(10*ms).change(low).wait(10*ms).commit(1, 1)
	r := s.grant(head, 1).wait(10*ms).grant(tail, 1).end()
	assert.Equal(t, 2, r.SettleMs.Switching.Count)
	assert.InDelta(t, 30, r.SettleMs.Switching.Max, 0)
	assert.Equal(t, 4, r.SettleMs.All.Count, "a merged change keeps its own samples")
	assert.Zero(t, r.SettleMs.Unfinished)
}

func TestTheCheckerDecidesWhoIsAffected(t *testing.T) {
	s := begin(t).rise(ms).change(low).emit(farm, node.Limited{Level: 1})
	r := s.commit(2, 2).grant(head, 2).grant(tail, 2).wait(5 * second).end()
	assert.Equal(t, 2, r.SettleMs.Unfinished)
	assert.InDelta(t, report.Infinite, r.SettleMs.Switching.P99, 0)
	assert.InDelta(t, 0.1, r.RightGroupShare, 0.001, "right only during the grace")
	assert.False(t, r.Promises.P4.Held)
	assert.False(t, r.P4Parts.Settle.Held)
	assert.True(t, r.P4Parts.Fallback.Held)
}

// A sample is **blocked**, and left out of the percentiles, if the relay or one that must move before it could not: it was
// picked up, without power or failing its writes, or its node was dead, frozen or cut off. It is also blocked if a person had a
// relay of the zone, the site was out of reach, or the zone had no majority that could save. An election, a slow disk or a slow
// network blocks nothing.
func TestOnlyWhatStandsInTheWayBlocks(t *testing.T) {
	up := begin(t).cut(tail).change(high).commit(2, 2).wait(ms).grant(head, 2).wait(second).fallBack(tail).end()
	assert.Equal(t, 1, up.SettleMs.Switching.Count, "a backup does not wait for its primary to slow down")
	assert.Equal(t, 1, up.SettleMs.Switching.Blocked)
	assert.InDelta(t, 1001, up.FallbackMs.Max, 0)

	leaderless := begin(t).do(history.Down, agents[0]).rise(100 * ms).end()
	assert.Zero(t, leaderless.SettleMs.Blocked, "an election is part of the settle time")
	assert.InDelta(t, 300, leaderless.SettleMs.Switching.Max, 0)
}

// Word of an epoch that is over a minute old counts as `undecided`.
func TestAnEpochThatIsNoLongerKeptIsUndecided(t *testing.T) {
	s := begin(t).do(history.Pause, head).commit(1, 1).commit(1, 1).wait(2*time.Minute).do(history.Resume, head)
	r := s.emit(head, node.Adopted{Epoch: 2}).end()
	assert.Equal(t, report.Verdict{Held: true, Checked: r.Promises.P3.Checked, Undecided: 1}, r.Promises.P3)
}

func TestClearingTimes(t *testing.T) {
	s := begin(t).fault(tail, 100*ms).fallBack(head).fallBack(tail).fault(tail, 600*ms)
	r := s.end()
	assert.InDelta(t, 0.41, r.ClearingS.System, 1e-9)
	assert.InDelta(t, 0.66, r.ClearingS.Fixed, 1e-9)
	assert.InDelta(t, 0.16, r.ClearingS.Oracle, 1e-9)
	assert.InDelta(t, 670, r.OperateMs.Backup.System, 1e-6)
	assert.InDelta(t, 600, r.OperateMs.Slowest5.System, 1e-3)
	assert.InDelta(t, 0.32, *r.Faults.MinMarginS, 1e-9)
	assert.Equal(t, 1, r.Faults.DuringSwitch)
}

func TestABreachThatMeetsNoFaultIsTriedOnAnother(t *testing.T) {
	r := begin(t).fallBack(tail).wait(ms).fallBack(head).fault(tail, 600*ms).end()
	assert.InDelta(t, 0.32, *r.Faults.MinMarginS, 1e-9)
	require.Len(t, r.Faults.Undercuts, 1)
	assert.InDelta(t, -0.18, r.Faults.Undercuts[0].MarginS, 1e-9)
}

func TestMarginWhenCurrentsChange(t *testing.T) {
	s := begin(t).strike(900, 250).wait(50*ms).currents(900, 900)
	r := s.wait(50*ms).do(history.Trip, tail).clear().end()
	assert.InDelta(t, 0.37, *r.Faults.MidFaultMinMarginS, 1e-9)
	assert.Nil(t, r.Faults.MinMarginS)
}

func TestOnlyAFrozenPrimaryMayTripAfterItsBackup(t *testing.T) {
	s := begin(t).strike(900, 250).wait(50*ms).currents(800, 800).do(history.Pause, tail)
	r := s.wait(420*ms).do(history.Trip, head).wait(30*ms).do(history.Resume, tail).do(history.Trip, tail).clear().end()
	assert.True(t, r.Promises.P1.Held)
	assert.Nil(t, r.Faults.MidFaultMinMarginS)

	s = begin(t).strike(900, 250).wait(50*ms).currents(800, 800)
	r = s.wait(420*ms).do(history.Trip, head).wait(30*ms).do(history.Trip, tail).clear().end()
	assert.False(t, r.Promises.P1.Held)
	require.NotNil(t, r.Faults.MidFaultMinMarginS)
	assert.LessOrEqual(t, *r.Faults.MidFaultMinMarginS, 0.0)
}

func TestABelievedSiteExposesOnlyAfterItRises(t *testing.T) {
	s := begin(t, believed, tightHead).wait(16*second).do(history.Load).change(high).emit(farm, node.Limited{Level: 2})
	r := s.fault(tail, 100*ms).end()
	assert.Equal(t, 1, r.Faults.Exposure)
	assert.True(t, r.Promises.P1.Held)

	r = begin(t, believed, tightHead).wait(16*second).fault(tail, 100*ms).end()
	assert.Zero(t, r.Faults.Exposure)
	assert.False(t, r.Promises.P1.Held)
}

// `--from`, `--to` and `--zone` narrow the figures, by the time at which each sample starts. The verdicts and `cost` always
// cover the whole run.
func TestAWindowNarrowsFiguresButNotVerdicts(t *testing.T) {
	s := begin(t, tightHead).fault(tail, 100*ms).wait(second).rise(ms)
	s.options = check.Options{From: second, Zone: "north"}
	r := s.end()
	assert.Zero(t, r.Faults.Count)
	assert.Equal(t, 2, r.SettleMs.Switching.Count)
	assert.False(t, r.Promises.P1.Held)

	s.options = check.Options{Zone: "west"}
	_, err := s.finish()
	require.ErrorContains(t, err, `no zone is called "west"`)
}

// The exit status is 0 if no promise was broken, 1 if one was, and 2 if the history is damaged or has no end.
func TestAHistoryThatCannotBeJudgedIsNoPass(t *testing.T) {
	for says, play := range map[string]func(*story){
		"no end record":           func(*story) {},
		"time runs backwards":     func(s *story) { s.wait(-ms).do(history.End) },
		"no relay r0.7":           func(s *story) { s.do(history.Pickup, node.Relay(0, 7)) },
		`"swapped" record`:        func(s *story) { s.do("swapped", head) },
		"no measured clock error": func(s *story) { s.add(history.Record{Kind: history.End, Machine: 1}) },
		"is of plan":              func(s *story) { s.do(history.End).header.Plan = "other" },
	} {
		s := begin(t)
		play(s)
		_, err := s.finish()
		assert.ErrorContains(t, err, says)
	}
}

func TestADirectoryGivesTheSameReport(t *testing.T) {
	s := begin(t).fault(tail, 100*ms).rise(ms).change(plan.Status{}).cut(head).wait(time.Second)
	var want, got bytes.Buffer
	require.NoError(t, s.end().JSON(&want))

	dir := t.TempDir()
	require.NoError(t, history.WriteHeader(dir, &s.header))
	require.NoError(t, s.plan.Save(filepath.Join(dir, history.PlanFile)))
	w, err := history.Create(dir, 0)
	require.NoError(t, err)
	for i := range s.records {
		w.Add(&s.records[i])
	}
	require.NoError(t, w.Close())
	r, err := check.Dir(dir, check.Options{})
	require.NoError(t, err)
	require.NoError(t, r.JSON(&got))
	assert.JSONEq(t, want.String(), got.String())

	var keys map[string]any
	require.NoError(t, json.Unmarshal(got.Bytes(), &keys))
	for key, inner := range map[string][]string{
		"promises": {"P1", "P6"}, "faults": {"count", "during_switch", "min_margin_s", "exposure"},
		"settle_ms": {"switching", "all", "worst_zone_p99", "blocked", "unfinished"},
		"save_ms":   {"count", "p50", "p99", "max"}, "permit_ms": {"p99"}, "right_group_share": nil, "curtailed_share": nil,
		"group_changes": {"system", "oracle", "busiest_relay", "fallbacks"}, "clearing_s": {"system", "fixed", "oracle"},
		"cost": {"machines", "processes", "cpu_cores", "pss_mib", "messages_per_s"},
	} {
		require.Contains(t, keys, key)
		for _, name := range inner {
			assert.Contains(t, keys[key], name)
		}
	}
}

func TestAPickupForcesOnlyTheWaitUntilItsDropout(t *testing.T) {
	r := begin(t).change(high).commit(2, 2).wait(10*ms).fault(head, 400*ms).wait(30*ms).grant(head, 2).wait(20*ms).grant(tail, 2).end()
	assert.InDelta(t, 520, r.SettleMs.WithBlocked.Max, 5)
	assert.Equal(t, 2, r.SettleMs.ForcedByPickups.Count)
	assert.InDelta(t, 470, r.SettleMs.ForcedByPickups.P50, 5, "the primary waited for its backup's dropout too")
	assert.InDelta(t, 470, r.SettleMs.ForcedByPickups.Max, 5)

	undone := begin(t).strike(900, 900).do(history.Pickup, head).change(high).commit(2, 2).wait(200*ms).change(low).commit(1, 1)
	r = undone.emit(head, node.Adopted{Epoch: undone.epoch}).emit(tail, node.Adopted{Epoch: undone.epoch}).end()
	assert.InDelta(t, 200, r.SettleMs.WithBlocked.P50, 5)
	assert.InDelta(t, 200, r.SettleMs.ForcedByPickups.P50, 5, "both were still waiting for the dropout")

	assert.Zero(t, begin(t).fault(head, 400*ms).wait(ms).rise(100*ms).end().SettleMs.ForcedByPickups.Max)
}

func TestAHeaderOfEndlessPartsIsRefused(t *testing.T) {
	for says, extra := range map[string][]int{"header.json: parts: part 1 has no zone": {}, "the header lists 1000001 parts": {0}} {
		s, dir := begin(t), t.TempDir()
		s.header.Parts = append(s.header.Parts, slices.Repeat([][]int{extra}, 1_000_000)...)
		require.NoError(t, history.WriteHeader(dir, &s.header))
		require.NoError(t, s.plan.Save(filepath.Join(dir, history.PlanFile)))
		_, err := check.Dir(dir, check.Options{})
		require.ErrorContains(t, err, says)
	}
}
