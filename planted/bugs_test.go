package planted_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

// bug is a mistake that the search must find. breaks matches the verdict that must show it.
type bug struct {
	name, breaks string
	changes      []change
}

func planting(name, breaks string, changes ...change) bug { return bug{name, breaks, changes} }

var pulseToTheEnd = change{"relay/lease.go", "deadline - s.spec.Timeout - s.spec.WriteBound", "deadline"}

// neverHurry takes away a second guard, by which a node ends its pulses in time to fall back for its relay.
var neverHurry = change{"relay/lease.go", "return s.offered - s.spec.Lease", "return time.Hour + s.offered - s.spec.Lease"}

// leaveUnheard is safe alone. It takes away a second guard, which hides the loss of a logged permit.
var leaveUnheard = change{"agent/courses.go", "s.standing.Position = logged.Course, logged.Course, logged.Position\n\t\ts.standing.Asking = logged.Served && ", "_ = logged.Course, logged.Course, logged.Position\ns.standing.Asking = false && "}

// askNoWitness takes away another, which has a zone wait when a relay's node knows more than the disks.
var askNoWitness = change{"replica/recovery.go", "t.running || r.witnessed(now, t.best)", "true"}

// selectAtOnce takes away a third, by which no selection leaves while the last may still land.
var selectAtOnce = change{"relay/fresh.go", "max(s.selectable, n.announce(now, g.Group))", "n.announce(now, g.Group)"}

var bugs = []bug{
	planting("acknowledge-before-the-sync", "P2", ackBeforeSync),
	planting("ignore-a-failed-sync", "P2", change{"replica/disk.go", "if w.failing {", "if w.failing = false; w.failing {"}, askNoWitness),
	planting("vote-after-a-wipe", "P[23]", change{"replica/recovery.go", "case t.everyone && !t.unbegun ||", "case !t.best.isBlank() ||"}, askNoWitness),
	planting("keep-any-log-on-recovery", "P[23]", change{"replica/recovery.go", "if a.state.moreUpToDate(best) {", "if best.isBlank() {"}, askNoWitness),
	planting("keep-own-log-on-recovery", "P2", change{"replica/recovery.go", "if a.state.moreUpToDate(best) {", "if a.state.moreUpToDate(best) && r.promise.awaits(a.state) {"}, askNoWitness),
	planting("take-a-strangers-disk", "P[23]", change{"replica/owner.go", " && owner.Disowns(r.label) {", " && false {"}),
	planting("leader-without-the-field-stays", "Convergence", change{"agent/canvass.go", "c.Heir = a.heir(now);", "c.Heir = 0;"}),
	planting("count-on-a-slow-site-again", "Convergence", change{"agent/sites.go", "return l.unsteady(now, &s.steadiness, lapsed && (!said || s.steadiness.down) || slow) || lapsed", "return lapsed || said && slow"},
		change{"agent/sites.go", "max(2*l.relayTrip, 2*l.link.RoundTrip(s.id), s.lag-promiseReserve/2)", "2 * l.relayTrip"}),
	planting("drop-a-large-state", "Convergence", change{"link/parts.go", "maxParts = 1 << 13", "maxParts = 74"},
		change{"replica/fetch.go", "asked.Fetch == 0 || len(reply.State) <= link.LeastPortion", "true"}),
	planting("skip-the-stagger", "P1|Invariants", skipStagger),
	planting("primary-slows-first", "P1", primarySlowsFirst),
	planting("new-leader-forgets-old-leases", "P1", forgetOldLeases),
	planting("forget-unanswered-grants", "P1", forgetUnanswered),
	planting("lease-from-receipt", "P4", leaseFromReceipt),
	planting("obey-an-older-grant", "P1", obeyOlderGrant),
	planting("switch-during-a-pickup", "P5", change{"../testbed/model/write.go", "(r.blocked() || group < 1", "(group < 1"}),
	planting("fall-back-during-a-pickup", "P5", change{"../testbed/model/relay.go", "r.spec.Heartbeat + r.spec.FallbackDelay", "r.spec.Heartbeat"}),
	planting("restart-on-the-default", "P1", restartOnDefault),
	planting("restart-unrestricted", "P1", restartUnbound),
	planting("promise-while-abstaining", "P1|Invariants", promiseAbstaining),
	planting("trust-an-abstention-that-is-over", "P1|Invariants", trustOldAbstention),
	planting("every-visit-needs-a-release", "Convergence", change{"relay/state.go", "s.borrowed || overtaken || slowed", "s.borrowed || overtaken || slowed || s.Local"}),
	planting("honour-a-void-permit", "P1", honourVoidPermit),
	planting("one-zone-permits-alone", "P1", oneZonePermits),
	planting("trust-a-lapsing-promise", "P1", trustLapsing),
	planting("restarted-site-is-a-duplicate", "Convergence", change{"agent/sites.go", "(m.Boot != status.Boot || report.Seq > status.Seq)", "report.Seq > status.Seq"}),
	planting("renew-without-a-majority", "P[134]", renewUnconfirmed),
	planting("ahead-without-the-followers", "P3", change{"relay/node.go", "n.ahead.grant = body", "n.adopt(c.Epoch)"}),
	planting("ahead-of-the-rule", "P1", change{"agent/ahead.go", "l.move(now, r, c.Groups[r])", "(offer{group: c.Groups[r], lease: l.zone.Relays[r].Lease})"}),
	planting("ahead-of-a-newer-grant", "P1", change{"relay/node.go", "n.take(node.Agent(n.leader.Zone, g.Certificate.Leader), g)", "n.waiting = g"}),
	planting("move-a-new-boot-without-a-stamp", "P[13]", moveWithoutStamp),
	planting("believe-any-alert", "P2", change{"agent/sites.go", "o.Boot == status.Boot && o.Seq > status.Seq", "o.Seq > 0"}),
	planting("no-allowance-for-a-slow-clock", "P4", change{"../planning/plan/timing.go", "LongestLease = 4900", "LongestLease = 5000"}),
	planting("pulse-until-the-deadline", "P4", pulseToTheEnd),
	planting("sleep-past-the-deadline", "P4", change{"relay/lease.go", "due = max(s.stepIn()+1, retry)", "due = node.Never"}),
	planting("leave-a-late-write", "P1|Invariants", change{"relay/lease.go", "case s.undo != plan.Inactive:", "case false:"}),
	planting("permit-without-a-stamp", "P1", permitWithoutStamp),
	planting("permit-with-leases-out-of-order", "Invariants", permitOutOfOrder),
	planting("earliest-from-arrival", "Invariants", earliestAtArrival),
	planting("no-allowance-for-drift", "Invariants", noDrift),
	planting("restarted-tie-reports-itself-open", "P1|Invariants", tieSeemsOpen),
	planting("older-epoch-to-a-relay-ahead", "P3", change{"agent/grants.go", " && !relay.ahead\n", "\n"}),
	planting("epoch-before-the-first-grant", "P3", change{"relay/epoch.go", "return n.epoch != 0 && ", "return "}),

	planting("no-room-for-the-write", "P1|P4|Invariants", noRoomForTheWrite),
	planting("answer-at-once-after-a-start", "P1", answerAtOnce),
	planting("forget-an-open-write", "P1", forgetOpenWrite),
	planting("count-every-pulse", "P1|Invariants", countEveryPulse),
	planting("pulse-from-its-answer", "P1|Invariants", pulseFromItsAnswer),
	planting("assume-a-fresh-pulse", "P1|Invariants", assumeFreshPulse),
	planting("start-forgets-the-last-write", "P1|Invariants", startForgetsWrite),
	planting("failed-selection-renews", "P1|Invariants", failedSelectionRenews),
	planting("commission-without-a-fallback", "Invariants", change{"relay/commission.go", `, "a timeout after "+after); err != nil`, `, after); err != nil && false`}),
	planting("commission-without-a-pulse", "Invariants", change{"relay/commission.go", `"just short of the timeout after "+after); err != nil`, `""); err != nil && false`}),
	planting("forgive-an-early-fallback", "Invariants", change{"relay/health.go", "case continuous && ", "case false && "}),
	planting("select-on-an-old-reading", "Invariants", change{"relay/fresh.go", "return now-s.readAt <= freshFor+s.allowance()", "return true"}),
	planting("trust-a-failed-watchdog", "Invariants", change{"relay/health.go", "case !s.spec.Leased() || s.local() || s.shared:", "case true:"}),
	planting("lease-on-in-local-control", "Invariants", change{"agent/modes.go", "l.goal() == 0 && !l.anyLocal()", "l.goal() == 0"}),
	planting("pulse-out-of-time", "P1|Invariants", pulseOutOfTime),
	planting("pulse-in-a-pickup", "P1|Invariants", pulseInPickup),
	planting("pulse-unanswered", "P1|Invariants", pulseUnanswered),
	planting("fallback-passes-for-a-selection", "P1|Invariants", defaultAtOnce, selectAtOnce),
	planting("boot-within-the-timeout", "P1|Invariants", change{"../testbed/world/relay.go", "Boot: planned.Boot", "Boot: planned.Boot / 10"}, anyBootTime),
	planting("power-up-on-a-leased-group", "P[14]|Invariants", change{"../testbed/world/relay.go", "Boot: planned.Boot", "KeepsGroup: true, Boot: planned.Boot"}, powerUpAnywhere),
	planting("overrule-a-person", "Invariants", overrulePerson),
	planting("release-a-later-choice", "Invariants", releaseAnyChoice),
	planting("release-stands-for-the-next-person", "Invariants", releaseStands),
	planting("restore-over-a-later-choice", "Invariants", restoreAnyChoice),
	planting("forget-a-logged-choice", "Invariants", choiceUnlogged),
	planting("believe-a-group-ahead-of-its-settings", "P1|Invariants", change{"relay/late.go", "!r.Early ||", "true ||"}),
	planting("unsure-is-not-done", "P[13]|Invariants", change{"relay/state.go", "if a.Outcome == device.Refused {", "if a.Outcome == device.Refused || a.Outcome == device.Unknown && a.Reading != nil {"}),
	planting("answer-for-an-earlier-leader", "P1|Invariants", answerOldTerm),
	planting("lease-without-a-pass", "Invariants", leaseWithoutPass),
	planting("answer-without-reading", "Invariants", answerFromMemory),
	planting("report-from-an-earlier-term", "P1|Invariants", reportOfAnyTerm),
	planting("begin-at-the-old-epoch", "P[23]|Convergence", change{"operator/begin.go", "b.Origin.Add(now))", "b.Origin.Add(0*now))"},
		change{"operator/begin.go", "return known + leap + clock%leap", "return wire.MaxBase"}), // the leap would make up for it

	planting("move-before-its-turn", "P1", moveOutOfTurn),
	planting("move-back-before-its-turn", "P1", backOutOfTurn),
	planting("forget-a-granted-move", "P1", forgetGrantedMove),
	planting("narrow-by-an-old-answer", "P1", narrowByOldAnswer),
	planting("new-leader-takes-a-change-as-closed", "P1", resumeAsClosed),
	planting("change-mode-under-leases", "P1", changeUnderLeases),
	planting("lapse-without-drift", "P1|Invariants", lapseWithoutDrift),
	planting("lease-in-a-change", "P1", leaseInChange,
		change{"agent/grants.go", "if l.change != nil || relay.local || target", "if relay.local || target"},
		change{"agent/grants.go", " || l.change != nil || l.modes.Unknown", " || l.modes.Unknown"},
		change{"agent/epoch.go", "if l.modes.In != 0 {\n\t\tfor r := range entry.Groups {\n\t\t\tentry.Groups[r] = l.named(r)", "if l.modes.In != 0 {\nfor r := range entry.Groups {\nif entry.Groups[r] = l.named(r); l.leasing() && entry.Groups[r] == l.zone.Relays[r].Default() {\nentry.Groups[r] = max(1, entry.Groups[r]-1)\n}"}),
	planting("move-with-the-switch-at-home", "P1", moveUnlocked),
	planting("permit-before-the-last-move", "P1", permitWhileOpen),
	planting("leave-under-a-permit", "P1|Invariants", leaveUnderPermit),
	planting("revoke-without-an-answer", "P1|Invariants", revokeUnanswered),
	planting("close-on-a-refused-request", "Invariants", foundIsOrder),
	planting("close-on-one-zone", "P1", closeOnOneZone),
	planting("obey-an-older-permit", "P1|Invariants", obeyOlderPermit),
	planting("empty-log-is-normal", "P1", emptyIsNormal),
	planting("forget-an-open-change", "P1|Convergence", forgetOpenChange),
	planting("close-before-the-last-move", "P1", closeEarly),
	planting("lease-on-after-an-order", "P1|Convergence", change{"agent/modes.go", " && l.goal() == 0 && ", " && "}),
	planting("permit-before-it-is-logged", "P1|Invariants", permitUnlogged, leaveUnheard),
	planting("permit-against-the-epoch-in-flight", "P1|Invariants", flightUnseen),
	planting("report-in-mid-move", "P1|Invariants", reportInMidMove, change{"site/switch.go", "due = max(g.quietUntil, g.sent+retryInterval/2)", "due = g.sent + time.Millisecond"}),
	planting("home-before-the-relays", "P1", homeWhileLocked),
	planting("switch-permit-without-a-stamp", "P1|Invariants", awayWithoutStamp),
	planting("resume-without-the-permit", "P1|Invariants", resumeWithoutPermit, leaveUnheard),
	planting("resume-with-a-switch-unheard", "P1|Invariants", switchUnheard, change{"agent/discover.go", " || l.anyLocal()) {", ") {"}),
	planting("lease-with-a-tie-unheard", "P1|Invariants", tieUnheard),
	planting("switch-again-on-a-fast-clock", "P1|Invariants", change{"relay/spec.go", "node.AtMost(s.SwitchTime)", "s.SwitchTime"}),
	planting("go-on-before-the-bypass-is-logged", "P1", outUnlogged, change{"agent/bypass.go", "\t\tm.Out = id\n", "\t\tif m.Out = id; l.change != nil {\nl.change = l.newChange(m.In).Knowing(l.change, b.Relay)\n}\n"}),
	planting("bypass-any-relay", "P1", change{"agent/bypass.go", "!l.zone.MayBypass(b.Relay, m.Changing(l.goal(), len(l.zone.Modes))...)", "m.Phase == node.Closed"}),
	planting("bypass-drops-the-waits", "P1", change{"../planning/plan/mode.go", "own = slices.Concat(own, after)", "own = nil"}),
	planting("enter-any-mode-with-a-relay-out", "P1", change{"agent/bypass.go", "return l.modes.Out == 0 || mode > 0 &&", "return true || mode > 0 &&"}),
	planting("lease-with-a-relay-out", "Invariants", leaseWithOneOut),
	planting("return-before-it-is-set", "P1", returnUnset),
	planting("return-without-an-answer", "P1", returnUnanswered, change{"agent/bypass.go", " || relay.lost || report.Answered < relay.askedBack", ""}),
	planting("return-in-mid-change", "P1", returnInChange),
	planting("begin-without-the-bypass", "P1|Invariants", beginWithoutBypass),
	planting("grants-hide-the-bypass", "P1|Invariants", grantHidesBypass),
	planting("new-log-clears-the-memory", "P1|Invariants", unknownClearsMemory),
	planting("find-the-mode-in-doubt", "P1|Invariants", ignoreDoubt),
	planting("believe-a-remembered-bypass", "P1", believeMemory),
	planting("bypass-in-any-unknown-mode", "P1", change{"agent/bypass.go", "case m.Unknown && !l.declarable(now, id):", "case false:"}),
	planting("put-back-out-of-order", "Invariants", putBackAnywhere),
	planting("leave-a-switch-for-a-persons-group", "P1", leaveForPeople),
	planting("close-on-a-held-feeder", "Invariants", change{"agent/switches.go", "\t\treturn node.Held\n", "if l.modes.Serves != s.id {\nreturn node.Held\n}\n"}),
	planting("answer-a-hold-before-its-switch", "Invariants", change{"agent/switches.go", "m.Away) && s.standing.Answered <= s.awayAt", "m.Away) && len(l.holds) == 0"}),
	planting("lease-under-a-hold", "Invariants", change{"agent/operator.go", "return l.held(wire.WholeZone, 0) || l.held(wire.OneRelay, r)", "return l.held(wire.OneRelay, r)"}),
	planting("serve-a-tie-under-an-island", "Invariants",
		change{"agent/switches.go", "\t\t\treturn node.Islanded\n", ""}),
	planting("release-straight-to-its-place", "Invariants", change{"switching/release.go", "range s.Others {", "range s.Others[:0] {"}),
	planting("begin-in-normal", "Invariants", change{"agent/begin.go", "Stated: order.Stated && ", "Stated: "}),
	planting("one-last-order-for-all", "Invariants", change{"ledger/ledger.go", "if i := slices.IndexFunc(orders, func(o Order) bool { return o.Boot == boot }); i >= 0 {", "if i := len(orders) - 1; i >= 0 && orders[i].Boot == boot {"}),
	planting("follow-any-term", "P1|Convergence", followAnyTerm),
	planting("shift-without-a-stamp", "P[13]", shiftWithoutStamp),
}

// The allowances that a real process gets must not hide a late fallback.
func TestTimerBugsAreFoundInRealTime(t *testing.T) {
	slow(t)
	dir := t.TempDir()
	scenario := filepath.Join(dir, "cut.toml")
	require.NoError(t, os.WriteFile(scenario, []byte(`seed = 3
duration = "11s"
grid = {feeders = 2, relays = 12, sites = 6, seed = 7}
event = [{kind = "churn", rate = 10, for = "9s"}, {kind = "partition", at = "1500ms", for = "8s", target = "relay", count = 100}]
`), 0o600))
	output, _ := exec.CommandContext(t.Context(), build(t, "./cmd/epochrelay", pulseToTheEnd, neverHurry), "run", scenario, "--out", filepath.Join(dir, "run")).Output()
	require.Regexp(t, "P4 at .* without contact", string(output))
}
