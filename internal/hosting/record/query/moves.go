package query

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
)

// followWithin is how soon after an epoch a relay has reported, or is pinned for its silence.
const followWithin = 5 * time.Second

// moves gathers what could have moved a relay after a word of the first release, which says nothing
// of how far it reaches. The report of a move can be
// lost with its gateway or its leader, so a group that was assigned since then may have been taken.
type moves struct {
	// Epoch is the one in force when the span began, and First the group that it named.
	Epoch uint64 `json:",omitempty"`
	First int    `json:",omitempty"`
	// Later are the groups that were named in the span.
	Later []int `json:",omitempty"`
	// Next is the place of the relay's next word in the same term. Reached is the group that it
	// gave, or 0 if the relay had restarted.
	Next    *place `json:",omitempty"`
	Reached int    `json:",omitempty"`
}

func (q *query) findMoves(e *record.Entry, at place) {
	m, index := &q.Moves, q.Relay.Index()
	follows := e.Term == q.Latest.Term && at.compare(q.Place) > 0
	isNearest := m.Next == nil || at.compare(*m.Next) < 0
	isLaterWord := e.Confirmed != nil && e.Confirmed.Relay == index && e.Confirmed.Since.After(q.At)
	if c := e.Confirmed; isLaterWord && follows && isNearest {
		m.Next, m.Reached = &at, 0
		if c.Epoch != 0 {
			m.Reached = int(c.Group)
		}
	}
	c := e.Certified
	if c == nil || index >= len(c.Groups) || e.At.After(q.At) || c.Epoch < q.Latest.Confirmed.Epoch {
		return
	}
	if e.At.After(q.Latest.At) && q.At.Sub(e.At) < followWithin {
		if !slices.Contains(m.Later, c.Groups[index]) {
			m.Later = append(m.Later, c.Groups[index])
		}
	} else if c.Epoch > m.Epoch {
		m.Epoch, m.First = c.Epoch, c.Groups[index]
	}
}

// unreported says whether a group was assigned that is neither the relay's last nor its next.
func (m *moves) unreported(last int) bool {
	return slices.ContainsFunc(append(m.Later, m.First), func(g int) bool { return g != 0 && g != last && g != m.Reached })
}
