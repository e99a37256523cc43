package replay

import (
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file checks that a person at a relay wins.

type person struct {
	// local lasts while they have control, and chosen while the relay is on a group of their choice.
	// An operator who has released the relay since has given that group up.
	local, chosen, released bool
	// found is the default that the relay had when they came, and leftAt when it was back on that.
	found  int
	leftAt time.Duration
}

func (p *part) takePerson(r *relay, rec *record) {
	if r.local = rec.K == "local"; r.local && !r.chosen {
		r.found = r.Fallback(r.kept)
	}
	r.released = r.released && !r.local
	r.leftAt, r.zones[0].calmAt = p.now, p.now
	r.zones[0].touch()
}

func (p *part) judgePerson(r *relay, rec *record) {
	if r.local || r.chosen {
		undone := r.local && (rec.Cause == "grant" || rec.Cause == "fallback") || rec.Cause == "grant" && rec.Group != r.Fallback(r.kept) && !r.released
		p.check("person wins", !undone, "a %s takes %s from a person's group %d to %d", rec.Cause, r.name, r.kept, rec.Group)
		// A leased group lapses to normal's default, from which the node goes on to its mode's.
		lapsed := rec.Cause != "outside" && r.Leased(r.kept)
		r.chosen, r.released, r.leftAt = rec.Group != r.found && (rec.Cause != "grant" || lapsed), r.released || lapsed, p.now
	} else if rec.Cause == "grant" {
		r.leftAt = 0
	}
}

// excused reports whether the promises leave a relay out. Its backups may keep their leases for a while after a person has gone.
func (p *part) excused(r *relay) bool {
	return r.local || r.chosen || r.leftAt > 0 && p.now < r.leftAt+spec.Fallback
}
