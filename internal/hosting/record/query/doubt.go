package query

import (
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
)

// AddDoubt gives one more reason for doubt.
func (s *Stay) AddDoubt(reason string) { s.Doubt = allOf([]string{s.Doubt, reason}) }

// allOf joins those reasons that are not empty.
func allOf(reasons []string) string {
	return strings.Join(slices.DeleteFunc(reasons, func(reason string) bool { return reason == "" }), "; and ")
}

// distrust gives a reason to doubt all of the answer.
func (s *Stay) distrust(reason string) {
	s.AddDoubt(reason)
	s.forgetState()
}

// forgetState says that the holds and the mode at that time are not known.
func (s *Stay) forgetState() {
	s.HeldUnknown, s.Mode, s.OrderedMode, s.Shortfalls = true, record.ModeUnknown, record.ModeUnknown, nil
}

// doubts lists every reason why the word that was found may not hold at the time asked for.
func (q *query) doubts() (reasons []string) {
	w := word{q.Latest, q.Place, q.Until}
	add := func(applies bool, reason string) {
		if applies {
			reasons = append(reasons, reason)
		}
	}
	add(q.Rivals, "the record has it on two groups at that time, so a clock was wrong")
	add(w.Unsure, "the zone's clocks did not agree when that was recorded, so it may be about another time")
	firstRelease := w.Confirmed.From.IsZero()
	if w.vouches(q.At) || (firstRelease && !q.At.After(w.At)) {
		return reasons
	}
	early := q.At.Before(w.Confirmed.From)
	add(early, "it was first seen on that group at "+stamp(w.Confirmed.From)+", and may have come onto it at any time until then")
	add(q.Lost, "the leader could not write its record at that time")
	if early {
		return reasons
	}
	ended := q.Reach[w.Term].Before(q.At)
	if ended && q.Loss != nil {
		return append(reasons, "the record from "+stamp(q.Loss.From)+" to "+stamp(q.Loss.To)+" is lost, since it was restored from a backup")
	}
	add(ended, "no leader's record of this relay reaches that time; without a leader it keeps its mode, and any lease ends within 5 s")
	pinned := q.InForce != nil && q.InForce.Mode == "" && slices.Contains(q.InForce.Pinned, q.Relay.Index())
	add(pinned, "the relay was silent, slow or held, and so assigned its default")
	add(!firstRelease && !ended && !pinned, "the record last has it on that group at "+stamp(w.until)+", and it may have left it since")
	add(firstRelease && q.Moves.unreported(int(w.Confirmed.Group)),
		"another group had been assigned, and the relay may have taken it without its report arriving")
	return reasons
}

func stamp(t time.Time) string { return t.UTC().Format("2006-01-02T15:04:05.000Z") }
