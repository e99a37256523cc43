package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func (w *world) storedTerm(id node.ID) uint64 { return w.members[id].facts["last_term_in_zone_0"] }

// runUntil requires that something comes about within two seconds.
func (w *world) runUntil(t *testing.T, done func() bool) {
	t.Helper()
	for end := w.now + 2*time.Second; !done(); w.run(tick) {
		require.Less(t, w.now, end)
	}
}

// succeed kills the leader, and runs until the next has a certificate.
func (w *world) succeed(t *testing.T) {
	t.Helper()
	term := w.latest.Term
	w.members[w.leader].machine = nil
	w.runUntil(t, func() bool { return w.latest.Term > term })
}

func TestAQuietTermIsStoredLateButShowsOldDisksAfterABlackout(t *testing.T) {
	for _, witness := range []node.ID{node.Relay(0, 1), node.Site(0)} {
		w := newWorld(3)
		restore := w.backUp()
		w.succeed(t)
		w.run(200 * tick)
		require.Less(t, w.storedTerm(witness), w.latest.Term)
		w.run(500 * tick)
		restore(w.agents()...)
		for _, id := range w.field() {
			m := w.members[id]
			m.memory = nil
			if id == witness {
				m.recall(m.facts)
			}
			m.start()
		}
		w.waitsAndResumesHeld(t, w.latest)
	}
}

// A node stores a new term as soon as it acts on that leader's word, and otherwise within half a second.
func TestATermIsStoredAsSoonAsANodeActsOnIt(t *testing.T) {
	w := newWorld(3)
	w.members[w.leader].cut = true
	w.setOutput(900)
	w.runUntil(t, w.gives)
	for _, id := range w.field() {
		require.Equal(t, w.latest.Term, w.storedTerm(id), id)
	}
}

func TestANewLogsTermIsStoredAtOnce(t *testing.T) {
	w := newWorld(3)
	term := w.latest.Term + uint64(time.Second/time.Microsecond)
	w.usurp(w.aliases["follower1"], term).grant(headRelay, 1, plan.Inactive, 0)
	require.Equal(t, term, w.storedTerm(headRelay))
}
