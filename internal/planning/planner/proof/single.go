package proof

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Judge applies the checks of a default to single groups, with every site at nameplate.
// Groups must be as they behave on their relays. It is not safe for concurrent use.
type Judge struct {
	proof Proof
	// changes says whether a relay has other groups, and so may be blind for a moment.
	changes func(relay int) bool
}

// NewJudge returns a judge for duties and links that were bounded with a study's anchors.
func NewJudge(s *study.Study, changes func(relay int) bool) *Judge {
	return &Judge{Proof{Study: s, ladders: make([]study.Ladder, len(s.Part.Relays))}, changes}
}

// seat puts a unit's relay on a group, and returns the group's place.
func (j *Judge) seat(u study.Unit, group *protection.Settings) int {
	ladder := append(j.proof.ladders[u.Relay()][:0], study.Group{Settings: *group})
	if j.changes(u.Relay()) {
		ladder = append(ladder, ladder[0])
	}
	j.proof.ladders[u.Relay()] = ladder
	return len(ladder) - 1
}

func (j *Judge) verdict() *Failure {
	failures := j.proof.Failures
	if j.proof.Failures = nil; len(failures) == 0 {
		return nil
	}
	return &failures[0]
}

// Duty returns the first way in which a group fails a duty, its links aside, or nil.
func (j *Judge) Duty(u study.Unit, duty *study.Duty, group *protection.Settings) *Failure {
	p, at := &j.proof, j.seat(u, group)
	if duty.Standing[study.Phase] != nil {
		p.checkStanding(u, duty, at, p.Top())
	}
	p.checkReach(u, duty)
	p.checkRides(u, duty, at)
	return j.verdict()
}

// BacksUp says whether a group clears each of some faults within a backup's limit.
func (j *Judge) BacksUp(u study.Unit, weakest []study.Weak, group *protection.Settings) bool {
	j.seat(u, group)
	return !slices.ContainsFunc(weakest, func(weak study.Weak) bool {
		weak.AsBackup = true
		return j.proof.LateS(u, &weak) > grading.ToleranceS
	})
}

func (j *Judge) setting(u study.Unit, l *study.Link, backup, primary *protection.Settings) setting {
	return setting{link{l, u, study.Normal}, j.seat(l.Primary, primary), j.seat(u, backup), j.proof.Top()}
}

// Trails says whether a unit keeps the margin on a link.
func (j *Judge) Trails(u study.Unit, l *study.Link, backup, primary *protection.Settings) bool {
	return j.proof.holds(j.setting(u, l, backup, primary))
}

// Undercut describes a link on which a unit does not keep the margin. It calls the primary's group by a number, if that is not 0.
func (j *Judge) Undercut(u study.Unit, l *study.Link, backup, primary *protection.Settings, number int) *Failure {
	at := j.setting(u, l, backup, primary)
	if ladder := &j.proof.ladders[l.Primary.Relay()]; number > 0 {
		*ladder, at.primaryGroup = slices.Repeat((*ladder)[:1], max(number, len(*ladder))), number-1
	}
	j.proof.failMargin(at)
	return j.verdict()
}
