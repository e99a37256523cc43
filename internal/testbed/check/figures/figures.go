// Package figures sums up what the checker measures: times to settle, clearing times, switches and costs. It judges no promise.
package figures

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

const mostListedFallbacks = 100

// MergeFallbacks keeps the least expected, and of those the earliest.
func MergeFallbacks(all *report.Fallbacks, more report.Fallbacks) {
	for cause, count := range more.ByCause {
		all.Count(cause, count)
	}
	rank := func(f report.Fallback) int {
		return slices.Index([]report.FallbackCause{report.Unexplained, report.LateProcess, report.NewLeader, report.PoorNetwork, report.AfterFailure}, f.Cause)
	}
	all.Listed = append(all.Listed, more.Listed...)
	slices.SortFunc(all.Listed, func(a, b report.Fallback) int {
		return cmp.Or(rank(a)-rank(b), cmp.Compare(a.AtS, b.AtS), cmp.Compare(a.Relay, b.Relay))
	})
	all.Listed = all.Listed[:min(len(all.Listed), mostListedFallbacks)]
}

// Set is what a part has measured.
type Set struct {
	Switching, All, Save, Permit, Transfer, Fallback, Heal, Feeder, Forced waits
	Primary, Backup, Head                                                  schemes

	// Margins counts the pairs timed in faults, whatever the window.
	Margins, Deferred int
	Faults            report.Faults
	Changes           report.GroupChanges
	Fallbacks         report.Fallbacks
	Activity          report.Activity
	Costs             []history.Cost

	Switches map[string]*SwitchTally
	Modes    map[string]*ModeTally
	Tied     ModeTally

	// Relay-seconds.
	RunningS, FallbackS, ReachableS, SwitchableS, WrongS, SwitchableWrongS float64
	// Energy.
	Available, Withheld float64
}

func (f *Set) allWaits() []*waits {
	return []*waits{&f.Switching, &f.All, &f.Save, &f.Permit, &f.Transfer, &f.Fallback, &f.Heal, &f.Feeder, &f.Forced}
}

func (f *Set) counts() []*int {
	return []*int{
		&f.Margins, &f.Deferred, &f.Faults.Count, &f.Faults.DuringSwitch, &f.Changes.InPickup, &f.Faults.Margins, &f.Faults.Unseen,
		&f.Faults.Overlapping, &f.Faults.BelowMargin, &f.Changes.System, &f.Changes.Oracle, &f.Changes.Fallbacks, &f.Activity.Changes,
		&f.Activity.Epochs, &f.Activity.Elections, &f.Activity.Transfers, &f.Activity.Refusals, &f.Activity.Failures,
		&f.Activity.Restorations.Asked, &f.Activity.Restorations.Permitted,
	}
}

func (f *Set) sums() []*float64 {
	return []*float64{&f.RunningS, &f.FallbackS, &f.ReachableS, &f.WrongS, &f.SwitchableS, &f.SwitchableWrongS, &f.Available, &f.Withheld}
}

func addEach[T int | float64](totals, parts []*T) {
	for i, total := range totals {
		*total += *parts[i]
	}
}

// Merge adds what another part has measured.
func (f *Set) Merge(other *Set) {
	for i, w := range other.allWaits() {
		f.allWaits()[i].merge(w)
	}
	for cause, count := range other.Faults.ExposureByCause {
		f.Faults.Expose(cause, count)
	}
	for cause, t := range other.Switches {
		TallyOf(&f.Switches, cause).Add(t)
	}
	for mode, t := range other.Modes {
		TallyOf(&f.Modes, mode).Add(t)
	}
	f.Tied.Add(&other.Tied)
	MergeFallbacks(&f.Fallbacks, other.Fallbacks)
	addEach(f.counts(), other.counts())
	addEach(f.sums(), other.sums())
	f.Primary.merge(&other.Primary)
	f.Backup.merge(&other.Backup)
	f.Head.merge(&other.Head)
	f.Faults.Tightest = TightestOf(append(f.Faults.Tightest, other.Faults.Tightest...))
	f.Faults.Undercuts = TightestOf(append(f.Faults.Undercuts, other.Faults.Undercuts...))
	f.Faults.MidFaultMinMarginS = Least(f.Faults.MidFaultMinMarginS, other.Faults.MidFaultMinMarginS)
	f.Changes.BusiestRelay = max(f.Changes.BusiestRelay, other.Changes.BusiestRelay)
	f.Costs = append(f.Costs, other.Costs...)
}

func share(part, whole float64) float64 {
	if whole == 0 {
		return 0
	}
	return part / whole
}

// Fill puts the figures into a report. breaker is the time that one takes to open.
func (f *Set) Fill(r *report.Report, breaker time.Duration) {
	s := &r.SettleMs
	s.Switching, s.All = f.Switching.report(), f.All.report()
	s.Blocked, s.Unfinished = s.Switching.Blocked+s.All.Blocked, s.Switching.Unfinished+s.All.Unfinished
	s.WithBlocked, s.ForcedByPickups = f.Switching.whole(), f.Forced.report()
	s.BlockedSwitching, s.Deferred = f.Switching.blocked.spread(), f.Deferred
	r.SaveMs, r.PermitMs, r.TransferPermitMs = f.Save.report(), f.Permit.report(), f.Transfer.report()
	r.FallbackMs, r.HealMs = f.Fallback.report(), f.Heal.report()

	r.Faults, r.GroupChanges, r.Fallbacks, r.Activity = f.Faults, f.Changes, f.Fallbacks, f.Activity
	if len(f.Faults.Tightest) > 0 {
		r.Faults.MinMarginS = &r.Faults.Tightest[0].MarginS
	}
	r.RightGroupShare = share(f.ReachableS-f.WrongS, f.ReachableS)
	r.SwitchableRightShare, r.NoneSwitchable = share(f.SwitchableS-f.SwitchableWrongS, f.SwitchableS), f.SwitchableS == 0
	r.FallbackShare, r.CurtailedShare = share(f.FallbackS, f.RunningS), share(f.Withheld, f.Available)
	r.ClearingS = f.Primary.mean(breaker, time.Second)
	r.OperateMs = report.Operate{
		Primary: f.Primary.mean(0, time.Millisecond), Backup: f.Backup.mean(0, time.Millisecond),
		FeederHead: f.Head.mean(0, time.Millisecond), Slowest5: f.Primary.slowest(),
	}
	f.fillModes(r)
}

// Cost sums up what the run took, for a report that has its duration and size.
func (f *Set) Cost(r *report.Report) (total report.Cost) {
	const dayS = 24 * 60 * 60
	for _, c := range f.Costs {
		total.Machines += c.Machines
		total.Processes += c.Processes
		total.CPUCores += c.CPUCores
		total.PSSMiB += c.PSSMiB
		total.MessagesPerS += share(float64(c.Messages), r.DurationS)
		total.BytesPerRelayPerDay += share(float64(c.RelayBytes)*dayS, r.DurationS*float64(r.Size.Relays))
		total.BusiestRelayBytesPerDay = max(total.BusiestRelayBytesPerDay, share(float64(c.MostRelayBytes)*dayS, r.DurationS))
	}
	return total
}

// TightestOf sorts some margins, and keeps the least.
func TightestOf(margins []report.Margin) []report.Margin {
	const kept = 10
	slices.SortStableFunc(margins, func(a, b report.Margin) int { return cmp.Compare(a.MarginS, b.MarginS) })
	return margins[:min(kept, len(margins))]
}

// TallyOf returns that of a key, which it makes if need be.
func TallyOf[T any](tallies *map[string]*T, key string) *T {
	if *tallies == nil {
		*tallies = map[string]*T{}
	}
	if (*tallies)[key] == nil {
		(*tallies)[key] = new(T)
	}
	return (*tallies)[key]
}

func (f *Set) fillModes(r *report.Report) {
	var all SwitchTally
	r.Switches.ByCause, r.ByMode = map[string]report.Switches{}, map[string]*report.Mode{}
	for cause, t := range f.Switches {
		all.Add(t)
		r.Switches.ByCause[cause] = t.report()
	}
	r.Switches.Switches = all.report()
	for mode, t := range f.Modes {
		r.ByMode[mode] = t.report()
	}
	if f.Tied.Faults > 0 {
		r.ByMode[plan.Normal].Tied = f.Tied.report()
	}
	r.SettleMs.Feeder, r.SettleMs.FeederWithBlocked = f.Feeder.report(), f.Feeder.whole()
}
