package search

import (
	"fmt"
	"time"
)

const (
	// One seed in absenceEvery has an agent of each zone away for long enough to be logged out.
	absenceEvery, absenceTurn = 20, 1
	// Nothing else happens for absenceCalm, which is then cheap. The agent is logged out at about outAt after that.
	absenceCalm, outAt = 28 * time.Second, 2 * time.Second
)

// absence names the three agents of each zone, as the targets of failures.
type absence struct {
	*script
	absent, leader, follower string
}

// longAbsence strikes at the other two agents while the third is logged out, is out, and is logged back.
//
// One seed in 20 keeps an agent of each zone away for over 30 s, and strikes at the others while it is logged out, is out and
// returns.
//
//reference:testbed What a seed draws
func (s *script) longAbsence() {
	place := 1 + s.IntN(s.agents)
	a := absence{s, fmt.Sprintf("\"agent\"\nonly = %d", place), `"leader"`, fmt.Sprintf("\"follower\"\nexcept = %d", place)}
	back := outAt + s.span(time.Second, s.rough/2)
	if s.chance(0.4) {
		a.followerIsLeftBehind(back)
		return
	}
	if s.chance(0.2) {
		back = outAt + s.span(time.Millisecond, time.Second)
	}
	a.strike(-s.calm, s.calm+back, oneOf(s.Rand, "kill", "kill", "partition", "partition", "pause", "wipe", "stale_disk"), a.absent)
	for range 1 + s.IntN(3) {
		a.survivorsRestart(oneOf(s.Rand, s.span(outAt, outAt+time.Second), s.span(outAt, back), s.span(outAt, back), back+s.blink()))
	}
	for range s.IntN(4) {
		a.anyStep(oneOf(s.Rand, outAt, back))
	}
	for range s.IntN(2) * s.IntN(4) {
		oneOf(s.Rand, plots...)(s, oneOf(s.Rand, outAt, back, s.moment()))
	}
	if s.chance(0.3) { // the agent that returns finds only one survivor
		a.strike(s.span(outAt, back), s.rough, oneOf(s.Rand, "kill", "partition"), oneOf(s.Rand, a.leader, a.follower))
	}
}

func (a absence) strike(at, length time.Duration, kind, target string) {
	a.event(at, length, kind, "target = %s\ncount = %d", target, a.feeders)
}

// survivorsRestart restarts one on any disk, and sometimes the other with it.
func (a absence) survivorsRestart(at time.Duration) {
	pair := oneOf(a.Rand, [2]string{a.leader, a.follower}, [2]string{a.follower, a.leader})
	a.strike(at, a.span(time.Millisecond, 2*time.Second), oneOf(a.Rand, "kill", "stale_disk", "stale_disk", "wipe"), pair[0])
	if a.chance(0.3) {
		a.strike(at+a.blink(), a.span(time.Millisecond, 2*time.Second), "kill", pair[1])
	}
}

// anyStep strikes any of the three just after a step of the log.
func (a absence) anyStep(at time.Duration) {
	kind, target := oneOf(a.Rand, "kill", "partition", "pause", "stale_disk", "wipe"), oneOf(a.Rand, a.absent, a.leader, a.follower)
	step := aim{a.script, at, oneOf(a.Rand, "stored", "certified", "recovered", "elected")}
	step.strike(oneOf(a.Rand, 0, a.blink()), oneOf(a.Rand, a.blink(), a.length()), kind, "target = %s", target)
}

// followerIsLeftBehind has the leader go on with the agent that returns, if it may. It then loses its disk,
// and has only the follower to recover from.
func (a absence) followerIsLeftBehind(back time.Duration) {
	behind := back + oneOf(a.Rand, -a.blink(), -a.blink(), a.span(time.Millisecond, 200*time.Millisecond))
	lost := behind + a.span(700*time.Millisecond, 2*time.Second)
	a.strike(-a.calm, a.calm+back, oneOf(a.Rand, "kill", "pause", "partition"), a.absent)
	a.event(lost-400*time.Millisecond, time.Second, "churn", "rate = 20") // no sooner, or an entry in flight would hold the return up
	if a.chance(0.4) {                                                    // it has the return, and never hears that this is committed
		aim{a.script, back, "certified"}.strike(0, lost-back, "partition", "target = %s", a.follower)
	} else {
		a.strike(behind, lost-behind, oneOf(a.Rand, "partition", "partition", "kill", "full_disk"), a.follower)
	}
	a.strike(lost, a.span(2*time.Second, 4*time.Second), oneOf(a.Rand, "partition", "kill"), a.absent)
	a.strike(lost-time.Millisecond, a.span(10*time.Millisecond, 100*time.Millisecond), oneOf(a.Rand, "wipe", "stale_disk"), a.leader)
}
