package zone

import (
	"cmp"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A zone serves one switch at a time. Its permit to close Away is logged before it is sent, and stays
// in the log until the switch has answered a later grant without it, and is not Away. Its permit to
// close Home is logged as taken away on the same evidence, before any relay moves.

// switches decides which transfer or island the zone serves, and what each may do.
type switches struct {
	*tenure
	ways   *ways
	log    *log
	modes  *modes
	people *people
	leases *leases
	sites  *sites
	desk   *desk

	// serves, away and locked are as the next epoch will have them. node.Modes describes them.
	serves       node.ID
	away, locked bool
	// all has one for each site, in the same place.
	all []switchState
}

// switchState is what the leader keeps for a site that is a switch.
type switchState struct {
	// The site's own state is only read here.
	*siteState
	// standing is the last report, or else what the log has. course and cut are as the next epoch will have them.
	standing wire.SwitchReport
	course   node.Course
	cut      node.Cut
	// inherited is set while a lockout stands that was logged before the leader met this life of the node, whose memory may be older.
	inherited bool
	// sent is the last grant, and owed the number of the last that differed from the one before.
	sent wire.SwitchGrant
	owed uint64
	// homeAt and awayAt are the numbers of the last grants that had those permits.
	homeAt, awayAt uint64
	// heldAt is the number of the first grant that told of the newest hold.
	heldAt uint64
	// mistaken is set while its node presumes it to be open, and the zone has it Away.
	mistaken bool
	// rested is set once it has been in its normal position while the feeder is abnormal.
	rested bool

	// remarked is as the next epoch will have it.
	remarked ledger.Remarked

	rollCall
}

func (s *switchState) wants() bool { return s.standing.Asking || s.standing.Position == plan.Away }

// modeIn is the mode in which the zone serves it, or would.
func (s *switchState) modeIn(mo *modes) int {
	return ModeFor(mo.zone, s.plan.Index, mo.bypasses.standing())
}

func (sw *switches) served() *switchState { return &sw.all[sw.sites.places[sw.serves.Index()]] }

// serving reports whether the switch that the zone serves still needs it.
func (sw *switches) serving() bool {
	if sw.serves == 0 {
		return false
	}
	s := sw.served()
	return s.standing.Position == plan.Away || s.wants() && sw.stops(s) == 0
}

// watch takes up a request, and brings the permits that the next epoch logs up to date.
func (sw *switches) watch(now node.Time) {
	sw.noteCourses()
	sw.noteRests()
	sw.callRolls(now)
	if sw.modes.unknown() {
		return
	}
	for i := range sw.all {
		s := &sw.all[i]
		acceptable := sw.serves == 0 && s.wants() && sw.declines(s) == 0
		if acceptable && (s.standing.Position == plan.Away || !sw.anyReturning()) {
			sw.serves = s.ID
		}
	}
	if sw.serves == 0 {
		return
	}
	s, mode := sw.served(), sw.served().modeIn(sw.modes)
	// An island's own controller may have closed it there.
	sw.locked = sw.locked && (s.standing.Answered == 0 || s.standing.Position != plan.Home)
	if !sw.serving() {
		sw.away = sw.away && (s.standing.Answered <= s.awayAt || s.standing.Position == plan.Away)
		if !sw.away && (mode == 0 || sw.modes.in != mode) {
			sw.serves, sw.locked = 0, false
		}
		return
	}
	if sw.isolates(s) && s.standing.Answered > s.homeAt && s.standing.Position != plan.Home {
		sw.locked = true
	}
	due := !sw.away && sw.modes.in == mode && sw.modes.phase == node.Closed && s.wants()
	unopposed := due && !sw.people.anyLocal() && sw.stops(s) == 0
	if unopposed && sw.modes.bypasses.mayEnter(mode) && !sw.ways.doubts(mode) {
		sw.leases.readMetered(now)
		sw.away = sw.leases.stamps.onOwnPlan(now) && sw.sites.raise(now, sw.sites.places[s.plan.Index], 1)
	}
}

func (sw *switches) isolates(s *switchState) bool {
	mode := sw.zone.ModeOf(s.plan.Index)
	return mode > 0 && sw.zone.Modes[mode-1].Isolated
}

// declines says why a switch's request is turned down. One that is Away already must be followed.
func (sw *switches) declines(s *switchState) node.Reason {
	if !s.wants() {
		return 0
	}
	mode := s.modeIn(sw.modes)
	atItsBase := sw.zone.Base(mode) == sw.modes.ordered && sw.modes.phase == node.Closed
	switch {
	case s.yieldsToFire(sw):
		return cmp.Or(sw.stops(s), node.FireOrdered)
	case sw.serves == s.ID:
		if why := sw.stops(s); s.standing.Position != plan.Away || why == node.Islanded {
			return why
		}
	case s.plan.Refused != "":
		return node.NotProven
	case s.standing.Position == plan.Away:
	case sw.wouldBegin(s):
		return node.Abnormal
	case sw.serving():
		return node.ServingAnother
	case sw.modes.ordered != 0 && !atItsBase:
		return node.InAnotherMode
	case !sw.modes.bypasses.spares(mode):
		return node.Bypassed
	case sw.people.anyLocal():
		return node.InLocalControl
	case sw.leases.stamps.anyMisset(): // a fence only puts the permit off, since those of an abandoned change lift one by one
		return node.OtherPlan
	default:
		return sw.stops(s)
	}
	return 0
}

// stops says why a switch may not close Away, even if its request has been taken up or it has a permit.
func (sw *switches) stops(s *switchState) (why node.Reason) {
	for i := range sw.all {
		switch other := &sw.all[i]; {
		case other.ID == s.ID || !other.inForce():
		case other.plan.Island && !s.plan.Island && sw.zone.ModeOf(other.plan.Index) != 0:
			return node.Islanded
		default:
			why = node.ServingAnother
		}
	}
	if why == 0 && sw.zone.ModeOf(s.plan.Index) != 0 && sw.desk.anyRelayHeld() {
		return node.Held
	}
	if why == 0 && s.reclosesOnCrew(sw.modes) {
		return node.InAnotherMode
	}
	if why == 0 && sw.leftOpen(s) {
		return node.CutOff
	}
	return why
}

// mayClose reports whether a switch that needs a mode may hold a permit to close Away: it has yet to answer a grant that is newer than every one.
// So it does if it may close at home on a withdrawal from before a hold.
func (sw *switches) mayClose(s *switchState) bool {
	if s.plan.Control != plan.Switched || sw.zone.ModeOf(s.plan.Index) == 0 {
		return false
	}
	m := &sw.log.saved.Modes
	return s.mayReturn(sw) || (m.Unknown || m.Serves == s.ID && m.Away) && s.standing.Answered <= s.awayAt
}

// mayBeAway reports whether the zone's tables must allow for a switch.
func (sw *switches) mayBeAway(s *switchState) bool {
	return sw.modes.unknown() || s.standing.Position == plan.Away || sw.serves == s.ID && sw.away
}

// permits is what a switch is allowed now. Like a site's, they need a usable stamp from its present boot.
func (sw *switches) permits(now node.Time, s *switchState) wire.Permits {
	next, saved := new(sw.modes.next()), &sw.log.saved.Modes
	// The next leader may find either the certified epoch or the one in flight, which can differ from both of its neighbours.
	flying := next
	if sw.log.flight != nil {
		flying = &sw.log.flight.Modes
	}
	p := wire.Permits{Taken: next.Serves == s.ID, Accepted: saved.Serves == s.ID, Barred: sw.bars(s, next, saved, flying), Kept: sw.keeps(now, s)}
	p.FromFastTrip = p.Taken && sw.zone.Base(s.modeIn(sw.modes)) != 0
	p.Logged = s.recalled()
	p.Hold, p.Held = s.newestHold(sw)
	_, p.Relearned = sw.desk.book.Find(ledger.IsRelearned)
	p.Closed, p.Fire, p.Fired = s.mistaken, plan.ForFire(sw.zone.ModeName(saved.Ordered)), numberOf(sw.log.saved, sw.log.saved.Stops.Fire)
	p.Shared, p.Cleared, p.Roll, p.Lead = sw.shares(s), sw.cleared(now, s), s.roll, sw.lead(now, s)
	if unknown := next.Unknown || saved.Unknown; unknown || !s.Answered {
		p.Obstructed = !s.inForce() || unknown && (sw.isolates(s) || p.Barred)
		return p
	}
	ours := next.Serves == s.ID || saved.Serves == s.ID || flying.Serves == s.ID
	has := func(m *node.Modes) bool { return m.Serves == s.ID && m.Away }
	// One that is ordered away gives up its permit for home while it asks the zones before this one.
	outward := ours || s.standing.State.Ordered()
	unlocked := !outward || !sw.isolates(s)
	lineIsFree := !p.Barred && !p.Kept
	p.Home = s.Usable.Set && unlocked && !sw.people.anyLocal() && lineIsFree
	awayLogged := has(saved) && has(flying) && has(next)
	unopposed := awayLogged && s.wants() && sw.stops(s) == 0
	p.Away = s.Usable.Set && unopposed && !sw.people.anyLocal() && !sw.ways.doubts(sw.modes.goal())
	p.Away = p.Away && !sw.leases.stamps.replanned()
	p.Away = p.Away && sw.modes.bypasses.spares(sw.modes.goal()) // one that was closed by hand is followed all the same
	wayOutIsBlocked := ours && sw.isolates(s) && s.standing.Position == plan.Home && !sw.ways.wayIsClear(now, s)
	p.Obstructed, p.Declined = wayOutIsBlocked || sw.ways.wayHomeIsBlocked(s), sw.declines(s)
	return p
}

// number makes permits the next grant to a switch, and notes what it may lead to.
func (sw *switches) number(now node.Time, s *switchState, p wire.Permits) *wire.SwitchGrant {
	saved := &sw.log.saved.Modes
	lockedOut := saved.Serves == s.ID && saved.Locked && sw.isolates(s)
	node.Assert(!p.Away || saved.Serves == s.ID && saved.Away, "a permit to close Away is logged before it is sent")
	node.Assert(!p.Home || !lockedOut, "a switch that the log has locked out may not close Home")
	node.Assert(!p.Home && !p.Away || s.Usable.Set, "a switch's permit needs a stamp that a majority has confirmed")
	s.sent.Number++
	if p.Roll != s.sent.Roll {
		s.rolledAt = s.sent.Number
	}
	s.dateOrders(now, p, sw.ages)
	if p != s.sent.Permits {
		s.sent.Permits, s.owed = p, s.sent.Number
	}
	if p.Home {
		s.homeAt = s.sent.Number
	}
	if p.Away {
		s.awayAt = s.sent.Number
	}
	return &s.sent
}

func (sw *switches) of(s *siteState) *switchState { return &sw.all[sw.sites.places[s.plan.Index]] }

// movesFor reports whether any of the zone's relays must move before a switch is permitted.
func (sw *switches) movesFor(id node.ID) bool {
	mode := sw.zone.ModeOf(id.Index())
	return mode > 0 && len(sw.zone.Modes[mode-1].Moves) > 0
}

// positions has each switch where it was last heard to be. One that may hold a permit counts as Away.
func (sw *switches) positions() []plan.Position {
	positions := make([]plan.Position, len(sw.all))
	for i := range sw.all {
		s := &sw.all[i]
		positions[i] = s.standing.Position
		if sw.serves == s.ID && sw.away && s.standing.Answered <= s.awayAt {
			positions[i] = plan.Away
		}
	}
	return positions
}

// wouldDecline lets an operator be refused before a request is made, which would stand until it is withdrawn.
func (sw *switches) wouldDecline(s *switchState) node.Reason {
	if s.plan.Control == plan.Switched {
		if s.inForce() && s.attended { // an operator may have yet to act on its permit
			if sw.people.anyLocal() {
				return node.InLocalControl
			}
			return sw.stops(s)
		}
		asking := *s
		asking.standing.Asking = true
		return sw.declines(&asking)
	}
	return sw.declinesPlain(s)
}
