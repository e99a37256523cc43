package zone

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// An API that cannot give a zone protection warns its relays' nodes. So if no API briefs the zone after a gap, it asks those.
// If they ran through the gap and had no warning, it has missed no more than any zone does whose control room is cut off.

const (
	// briefingWait leaves the matter to an API first, which may have been cut off from the relays' nodes too.
	briefingWait = 10 * time.Second
	// The nodes are asked every inquiryEvery. One that is silent is waited for during inquiryLength.
	inquiryEvery, inquiryLength = time.Second, 5 * time.Second
)

// inquiry is what the relays' nodes have said about a gap.
type inquiry struct {
	begins, askAt node.Time
	answers       map[node.ID]wire.Missed
}

func inquiryAfter(gap node.Time) inquiry {
	return inquiry{begins: gap + briefingWait, answers: map[node.ID]wire.Missed{}}
}

// hear takes in a node's answer.
func (d *desk) hear(m *link.Message, body codec.Value) {
	if word, ok := body.(*wire.Missed); ok && m.SentAfter >= d.inquiry.begins {
		d.inquiry.answers[m.From] = *word
	}
}

// clears asks the nodes that have yet to answer, and reports whether half of them vouch for the time up to a point, and none denies it.
func (q *inquiry) clears(now node.Time, t *tenure, resumed wire.Point) bool {
	if !t.reached(now, q.begins) {
		return false
	}
	var silent []node.ID
	vouching, restarted := 0, 0
	for r := range t.zone.Relays {
		id := node.Relay(t.zone.Index, r)
		switch word, answered := q.answers[id]; {
		case t.zone.Relays[r].IsFuse():
		case !answered:
			silent = append(silent, id)
		case word.Since.Before(resumed):
			vouching++
		case word.Warned:
			return false
		default:
			restarted++
		}
	}
	if len(silent) > 0 && t.reached(now, q.askAt) {
		q.askAt = now + inquiryEvery
		for _, id := range silent {
			t.link.Send(now, id, new(wire.Missed))
		}
	}
	return vouching >= restarted+len(silent) && (len(silent) == 0 || t.reached(now, q.begins+inquiryLength))
}
