package agent

import (
	"github.com/epochrelay/epochrelay/internal/protocol/beat"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/replica"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
	"github.com/epochrelay/epochrelay/internal/protocol/zone"
)

// Most inputs of a quiet agent are errands: a fellow's clock, a note about the record, an operator's read, or the beat that confirms a read.
// None gives the leader anything to decide. So a step that follows only errands is short: it answers the reads, and looks at no relay or site.
//
// A step that is wrongly short could show an old state as current. So any input that is not named here makes the next step whole,
// as does the time that the last whole step asked for.

// inputs is what has come since the last step. Each value outweighs those before it.
type inputs uint8

const (
	nothingKnown inputs = iota
	onlyErrands
	news
)

// errands says whether the next step may be short.
type errands struct {
	since inputs
	// wholeAt is when the next whole step is due. allowed is set if the last one found that steps may be short until then.
	wholeAt node.Time
	allowed bool
	// wasShort is set if the last step was.
	wasShort bool
}

func (e *errands) note(input inputs) { e.since = max(e.since, input) }

// take returns all that has come since the last step.
func (e *errands) take(woken beat.Cause) inputs {
	switch woken {
	case beat.Unwoken:
	case beat.Confirmation:
		e.note(onlyErrands)
	default:
		e.note(news)
	}
	since := e.since
	e.since = nothingKnown
	return since
}

// Step implements node.Machine.
func (a *Agent) Step(now node.Time) node.Time {
	e := &a.errands
	mayBeShort := e.take(a.member.TakeCause()) == onlyErrands && now < e.wholeAt
	e.wasShort = mayBeShort && e.allowed && a.stepShort(now)
	if e.wasShort {
		return min(e.wholeAt, a.link.Pump(now))
	}
	e.wholeAt = a.stepWhole(now)
	e.allowed = a.leader == nil || (replica.IsConfirmed(a.replica) && zone.WaitsForItsAlarm(a.leader, mayBeShort))
	return e.wholeAt
}

// classify must see a message before anything else has taken it in.
func (a *Agent) classify(now node.Time, m *link.Message, body codec.Value) inputs {
	isErrand := false
	switch body := body.(type) {
	case *wire.Clock, *wire.Question:
		isErrand = m.From.Role() == node.RoleAgent && !replica.Misses(a.replica, now, m.From)
	case *wire.Ask:
		isErrand = m.From.Role() == node.RoleOperator && body.Number == 0 && body.Begin == nil
	}
	if isErrand && !m.NewBoot {
		return onlyErrands
	}
	return news
}

// stepShort stands in for a whole step, unless it reports that one is needed after all.
func (a *Agent) stepShort(now node.Time) (suffices bool) {
	if !replica.IsSteady(a.replica) || a.canvass.stage != over {
		return false
	}
	if a.leader == nil {
		return true
	}
	if zone.ReadWasNews(a.leader) {
		return false
	}
	if !zone.HasReads(a.leader) {
		return true
	}
	// A confirmation may show that the log is old, and no read is then to be answered.
	a.replica.ResignIfUnfit(now)
	if !replica.IsSteady(a.replica) || !zone.TakeConfirmation(a.leader, now) {
		return false
	}
	a.errands.wholeAt = min(a.errands.wholeAt, a.answerReads(now), a.replica.Step(now))
	return true
}
