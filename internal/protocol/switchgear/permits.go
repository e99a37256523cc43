package switchgear

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Permits are what its zones allow a switch, with the roll that it calls before a move. A remote transfer
// that is no Switch has them too, since beside switchgear it closes only on the answer to a call.
type Permits struct {
	site  Site
	mover mover
	zones []permit
	roll  roll
	// leaveEnds is when the answer to the roll does, on which the last leave to close was taken.
	leaveEnds node.Time
}

// permit is what one zone allows, by the newest grant of its newest term.
type permit struct {
	wire.SwitchGrant
	term, wishNumber uint64
	// place is the zone's in the site's list.
	place int
	// isolates is set if the zone's mode for this switch is not proven with it Home.
	isolates bool
	// newestHold and newestFire are the highest Hold and Fired of any grant, since a log forgets what has ended.
	newestHold, newestFire uint64
}

// mover is what the roll is called for.
type mover interface {
	// calls reports whether its next move needs a zone's answer.
	calls(p permit) bool
	// readingTime is how long it usually takes to be read.
	readingTime() time.Duration
}

// plainTransfer is the mover that is no Switch.
type plainTransfer struct{}

func (plainTransfer) calls(p permit) bool        { return p.Shared }
func (plainTransfer) readingTime() time.Duration { return 0 }

// NewPermits returns none, for a site in so many zones. isolates is by their places, and counts as set where it ends.
func NewPermits(site Site, zones int, isolates []bool) *Permits {
	z := &Permits{site: site, mover: plainTransfer{}}
	for place := range zones {
		z.zones = append(z.zones, permit{place: place, isolates: place >= len(isolates) || isolates[place]})
	}
	return z
}

// AssumeShared counts on switchgear in a zone that may share the line, until that zone is heard.
func (z *Permits) AssumeShared(place int) { z.zones[place].Shared = true }

// awaitLogs is for switchgear whose node has just started, and has yet to hear what the logs have of it.
func (z *Permits) awaitLogs(shared bool) {
	for i := range z.zones {
		z.zones[i].Logged.State, z.zones[i].Shared = node.Unrecalled, shared
	}
}

// precedes reports whether a grant is newer.
func (p *permit) precedes(grant *wire.SiteGrant) bool {
	return grant.Term != p.term || grant.Switch.Number > p.Number
}

// Take takes in a zone's grant, if that is its newest.
func (z *Permits) Take(now node.Time, place int, grant *wire.SiteGrant) {
	p := &z.zones[place]
	if !p.precedes(grant) {
		return
	}
	if grant.Switch.Cleared == z.roll.number && grant.Switch.Cleared != p.Cleared {
		z.roll.answeredAt = now
	}
	p.SwitchGrant, p.term, p.wishNumber = *grant.Switch, grant.Term, grant.WishNumber
}

// Standing is their part of a report to a zone, whose leader is of a term.
func (z *Permits) Standing(place int, term uint64) wire.SwitchReport {
	report := wire.SwitchReport{Call: z.roll.number}
	if p := &z.zones[place]; p.term == term {
		report.Answered = p.Number
	}
	return report
}

func (z *Permits) any(holds func(permit) bool) bool { return slices.ContainsFunc(z.zones, holds) }

func (z *Permits) all(holds func(permit) bool) bool {
	return !z.any(func(p permit) bool { return !holds(p) })
}

// away reports whether every zone allows the switch Away.
func (z *Permits) away() bool { return z.all(func(p permit) bool { return p.Away }) }

// isolated reports whether any zone's mode for the switch is not proven with it Home. That zone has its section.
func (z *Permits) isolated() bool { return z.any(func(p permit) bool { return p.isolates }) }

// hasSection reports whether a zone may have the switch's section.
func (z *Permits) hasSection(p permit) bool { return p.isolates || !z.isolated() }

// barred reports whether a zone that may have its section needs that open for another switch.
func (z *Permits) barred() bool {
	return z.any(func(p permit) bool { return (p.Barred || p.Kept) && z.hasSection(p) })
}

// led reports whether another switch is being opened in a zone that may have its section.
func (z *Permits) led() bool {
	return z.any(func(p permit) bool { return p.Lead == wire.Opening && z.hasSection(p) })
}
