package worker

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// lateAfter is the usual write bound: no shorter wait for a core can cost a pulse.
const lateAfter = 50 * time.Millisecond

func (m *member) noteDue(what string, due time.Duration) { m.noteLate(what, host.Recent(), due) }

// noteLate records a wait that no scenario asked for, so that the checker can say why a relay fell back.
// Of all that queued behind one wait, it keeps only what is later than the rest.
func (m *member) noteLate(what string, now, due time.Duration) {
	if late := now - due; late >= lateAfter && (now-m.lateAt >= lateAfter || late > m.late+lateAfter) {
		m.lateAt, m.late = now, late
		m.process.log.Add(&history.Record{At: now, Kind: history.Late, Node: m.id, Late: late, Text: what})
	}
}

// timed is a relay's machine that notes its late steps. An agent is never long without a datagram.
type timed struct {
	node.Machine
	member *member
	due    node.Time
}

func (m *member) timed(machine node.Machine) node.Machine {
	if m.id.Role() == node.RoleRelay {
		return &timed{machine, m, node.Never}
	}
	return machine
}

func (t *timed) Step(now node.Time) node.Time {
	if now-lateAfter >= t.due {
		t.member.noteDue("its timer", t.member.Host(t.due))
	}
	next := t.Machine.Step(now)
	t.member.noteInstalled()
	t.due = max(next, now)
	return next
}
