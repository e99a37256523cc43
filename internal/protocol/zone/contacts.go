package zone

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/peer"
)

// The relays, or the sites, ail once one in ailingOneIn of them does.
const ailingOneIn = 5

// confirm makes usable the newest stamp that it can, for a node that is renewed once a period.
func (t *tenure) confirm(now node.Time, c *peer.Contact, period time.Duration) {
	confirmed := t.replica.Confirmed()
	c.Confirm(confirmed)
	// One is needed at once, and the next in time for the next renewal.
	if c.Unconfirmed() && (!c.Usable.Set || t.reached(now, c.Oldest()+period/2)) {
		t.replica.Reconfirm(c.Oldest())
	}
}

// asked notes a message that must be answered.
func (t *tenure) asked(now node.Time, c *peer.Contact) {
	c.Asked(now, t.link.Patience(c.ID), t.alarm)
	if c.Stranded(now) {
		t.replica.AwaitWitnesses(c.ID)
	}
}

// Ailing counts the relays that are being asked again if they are many, and likewise the sites.
func (l *Leader) Ailing() (many int) {
	var all, repeated [2]int
	count := func(c *peer.Contact) {
		all[KindOf(c.ID)]++
		if c.Ailing() {
			repeated[KindOf(c.ID)]++
		}
	}
	for r := range l.leases.relays {
		if !l.zone.Relays[r].IsFuse() {
			count(&l.leases.relays[r].Contact)
		}
	}
	for i := range l.sites.all {
		count(&l.sites.all[i].Contact)
	}
	for kind := range all {
		if repeated[kind]*ailingOneIn >= all[kind] {
			many += repeated[kind]
		}
	}
	return many
}

// KindOf is 0 for a relay and 1 for a site, for counts that keep the two apart.
func KindOf(id node.ID) int {
	if id.Role() == node.RoleRelay {
		return 0
	}
	return 1
}
