package zone

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const (
	// A report that was delayed dates a stay too late. A later one corrects that if it gains redateBy, and more than
	// drift explains. On a slow link none may, so the leader asks for redateWithin, or for a few times a longer delay.
	redateBy, redateWithin, redateDelays = 200 * time.Millisecond, 10 * time.Second, 5
	// A delay of lateBy counts too, unless the link is known to be about that long.
	lateBy = 100 * time.Millisecond
)

// stays is what the relays have said of their groups in this term, for operators and the record.
// Nothing is decided by it.
type stays struct {
	*tenure
	present []stay
	// moves are the last of the term's, of which there have been moved.
	moves []wire.Move
	moved uint64
}

// stay is a wire.Stay on the leader's clock.
type stay struct {
	wire.Move
	since, from, until node.Time
	// place counts its move among the term's, from 1.
	place uint64
	// dated is set once no later report can correct since.
	dated bool
}

// hear takes in the stays of a relay's report.
func (w *stays) hear(m *link.Message, body codec.Value) {
	r := m.From.Index()
	report, ok := body.(*wire.RelayReport)
	if !ok || m.From.Zone() != w.zone.Index || r >= len(w.zone.Relays) || report.Term != w.term {
		return
	}
	known := &w.present[r]
	if m.Boot == known.Boot && report.Stay == known.Stay {
		known.until = max(known.until, m.SentAfter-node.AtMost(report.Until))
	}
	heldUp := m.Arrived - m.SentAfter
	if usual := m.Queued != link.Untimed && m.Queued < lateBy/2; heldUp < lateBy || usual && heldUp < redateBy {
		heldUp = 0
	}
	for _, s := range report.Stays {
		told := stay{
			Move:  wire.Move{Relay: r, Boot: m.Boot, Stay: s.Number, Group: s.Group, Epoch: s.Epoch, Unwatched: max(0, s.Since-s.From), HeldUp: heldUp, Mover: s.Mover},
			since: m.Arrived - s.Since, from: m.Arrived - node.AtLeast(s.From), until: m.SentAfter - node.AtMost(s.Until),
			dated: heldUp == 0 || s.Since > max(redateWithin, redateDelays*heldUp),
		}
		if told.Boot == known.Boot && told.Stay == known.Stay {
			known.until, known.dated = max(known.until, told.until), known.dated || told.dated
			told.from, told.until = min(told.from, known.from), known.until
			gain := redateBy
			if known.HeldUp > 0 && told.HeldUp == 0 {
				gain = lateBy
			}
			if told.since > known.since-max(gain, s.Since-node.AtLeast(s.Since)) {
				continue
			}
		} else if told.Boot == known.Boot && told.Stay < known.Stay {
			continue
		}
		w.note(m.Arrived, told)
	}
}

// extend takes in that a stay has lasted until a time, if it is the relay's present one.
func (w *stays) extend(r int, boot, number uint64, until node.Time) {
	if known := &w.present[r]; known.Boot == boot && known.Stay == number {
		known.until = max(known.until, until)
	}
}

// dated is the number of a relay's present stay if all but its end is known, and otherwise 0.
func (w *stays) dated(r int, boot uint64) uint64 {
	if known := &w.present[r]; known.dated && known.Boot == boot {
		return known.Stay
	}
	return 0
}

func (w *stays) note(now node.Time, next stay) {
	w.cfg.Outside.Emit(node.Stayed{
		Relay: next.Relay, Group: next.Group, Epoch: next.Epoch, Mover: next.Mover,
		Since: now - next.since, From: now - next.from, Until: now - next.until, Left: w.present[next.Relay].heard(now),
	})
	w.moved++
	next.Seen, next.Ago, next.place = now, now-next.since, w.moved
	w.present[next.Relay] = next
	w.moves = append(w.moves[max(0, len(w.moves)+1-wire.KeptMoves):], next.Move)
}

func (s *stay) heard(now node.Time) node.Time {
	if s.place == 0 {
		return node.Never
	}
	return now - s.until
}

// after returns the moves that follow the first seen of the term. If some are no longer kept, it
// puts each relay's last in their place.
func (w *stays) after(seen uint64) (moves []wire.Move, missed bool) {
	dropped := w.moved - uint64(len(w.moves))
	for _, s := range w.present {
		if seen < s.place && s.place <= dropped {
			moves = append(moves, s.Move)
		}
	}
	return slices.Concat(moves, w.moves[min(max(seen, dropped), w.moved)-dropped:]), seen < dropped
}

// Heard returns, for each relay, how long ago it was last known to be on the group of its newest node.Stayed, or Never if it has none.
func (l *Leader) Heard(now node.Time) (ago []node.Time) {
	for r := range l.stays.present {
		ago = append(ago, l.stays.present[r].heard(now))
	}
	return ago
}
