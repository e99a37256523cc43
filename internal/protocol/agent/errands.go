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
	// mayBeShort is set if only errands called for the last step, and wasShort if it then was.
	mayBeShort, wasShort bool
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

// step takes a short one if that will do, and then returns when the next is due.
func (e *errands) step(now node.Time, a *Agent) (next node.Time, short bool) {
	e.mayBeShort = e.take(a.member.TakeCause()) == onlyErrands && now < e.wholeAt
	e.wasShort = e.mayBeShort && e.allowed && e.run(now, a)
	if !e.wasShort {
		return 0, false
	}
	return min(e.wholeAt, a.link.Pump(now)), true
}

// noteWholeStep follows one that has asked for the next at some time.
func (e *errands) noteWholeStep(next node.Time, a *Agent) {
	e.wholeAt = next
	e.allowed = a.leader == nil || (replica.IsConfirmed(a.replica) && zone.WaitsForItsAlarm(a.leader, e.mayBeShort))
}

// classify must see a message before anything else has taken it in.
func classify(r *replica.Replica, now node.Time, m *link.Message, body codec.Value) inputs {
	isErrand := false
	switch body := body.(type) {
	case *wire.Clock, *wire.Question:
		isErrand = m.From.Role() == node.RoleAgent && !replica.Misses(r, now, m.From)
	case *wire.Ask:
		isErrand = m.From.Role() == node.RoleOperator && body.Number == 0 && body.Begin == nil
	}
	if isErrand && !m.NewBoot {
		return onlyErrands
	}
	return news
}

// run stands in for a whole step, unless it reports that one is needed after all.
func (e *errands) run(now node.Time, a *Agent) (suffices bool) {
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
	e.wholeAt = min(e.wholeAt, a.answerReads(now), a.replica.Step(now))
	return true
}
