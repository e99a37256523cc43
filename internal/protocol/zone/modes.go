package zone

import (
	"cmp"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
)

// modes takes the zone from one mode to another, with or without a bypassed relay, and finds the mode of a new log.
type modes struct {
	*tenure
	bypasses *bypasses
	log      *log
	people   *people
	switches *switches
	leases   *leases
	sites    *sites
	desk     *desk

	// These are as the next epoch will have them. node.Modes describes them, and switches has the rest.
	ordered, in  int
	phase        node.Phase
	out, doubted node.ID
	outAskedBack bool
	certainty    certainty
	// plain is the last order with no ID, and standing has the modes that standing orders ask for. ordered follows from them.
	plain    int
	standing []int
	// change is nil while the relays are on their ladders.
	change *switching.Change
	// phased is when this leader last certified another phase, or was elected.
	phased node.Time
	words  []word
	// lastOrder changes with each order for a mode that is no repeat.
	lastOrder uint64

	countdowns *countdowns
	crews      *crews
}

// certainty says whether a zone knows its mode.
type certainty uint8

const (
	certain certainty = iota
	// A new log is unstated until the relays have been read, or stated if an operator has ordered the mode to go to.
	unstated
	stated
	// It is statedByBegin if a supervisor has named that mode in beginning the zone.
	statedByBegin
)

// hasGoal reports whether a new log has been told which mode to go to.
func (c certainty) hasGoal() bool { return c == stated || c == statedByBegin }

// word is what operators' orders mean for one relay.
type word struct {
	// askedBack is the number of the first grant since an operator asked it back. letIn is their word to let it in, until the next epoch.
	askedBack uint64
	letIn     bool
	// sinceOrder is the number of the first grant since the last order for a mode.
	sinceOrder uint64
	// balks counts the times that it has turned a crossing back since.
	balks int
	// overruledAt is when an operator last said to set a relay that is out. A choice that is heard of later stays.
	overruledAt node.Time
}

func (mo *modes) unknown() bool { return mo.certainty != certain }

// next is what the next epoch logs.
func (mo *modes) next() node.Modes {
	m := node.Modes{
		Ordered: mo.ordered, In: mo.in, Phase: mo.phase, Out: mo.out, Returning: mo.outAskedBack,
		Unknown: mo.unknown(), Stated: mo.certainty.hasGoal(), ByBegin: mo.certainty == statedByBegin, Doubted: mo.doubted,
		Serves: mo.switches.serves, Away: mo.switches.away, Locked: mo.switches.locked, Kept: mo.crews.keep(),
	}
	if len(mo.standing) > 0 || m.Kept || (mo.unknown() && mo.plain != 0) {
		m.Standing, m.Plain = true, mo.plain
	}
	return m
}

// adopt is the reverse of next.
func (mo *modes) adopt(m node.Modes) {
	mo.ordered, mo.in, mo.phase, mo.out, mo.outAskedBack, mo.doubted = m.Ordered, m.In, m.Phase, m.Out, m.Returning, m.Doubted
	switch {
	case !m.Unknown:
		mo.certainty = certain
	case m.ByBegin:
		mo.certainty = statedByBegin
	case m.Stated:
		mo.certainty = stated
	default:
		mo.certainty = unstated
	}
	mo.plain, mo.standing = m.LastPlain(), StandingModes(mo.zone, mo.desk.book)
	mo.switches.adopt(m)
}

// meet takes up the log's modes, which may be from an earlier plan.
func (mo *modes) meet(now node.Time) {
	m := mo.switches.meet(mo.log.saved.Modes)
	mo.words = make([]word, len(mo.zone.Relays))
	mo.phased = now
	place, listed := mo.sites.places[m.Serves.Index()]
	noSuchSwitch := m.Serves != 0 && (!listed || mo.sites.all[place].plan.Control != plan.Switched)
	noSuchRelay := m.Out != 0 && m.Out.Index() >= len(mo.leases.relays)
	if mo.renumbered(m) || noSuchSwitch || noSuchRelay {
		m = node.Modes{Unknown: true}
	}
	if m.Out != 0 && gone(mo.zone, m.Out.Index()) {
		m.Out, m.Returning = 0, false
	}
	m.Unknown = m.Unknown && Modal(mo.zone)
	if !m.Unknown {
		m.Doubted, m.Stated = 0, false
	} else {
		m.Serves, m.Stated = 0, m.Stated || m.Ordered != 0 // an older release had no such flag
	}
	mo.adopt(m)
	mo.crews.meet()
	if m.In != 0 {
		mo.change = mo.newChange(m.In)
		if m.Phase == node.Closed {
			mo.change.Closed(switching.Forward)
		}
	}
	mo.countdowns = &countdowns{modes: mo}
	mo.countdowns.meet()
}

// modeID and a mode's name are the ID of a note on its order. An older log's has some other.
const modeID = "mode "

// renumbered reports whether logged modes cannot mean what they did. A rollout checks only what is certified,
// and an entry that is not can outlast it on one disk.
func (mo *modes) renumbered(m node.Modes) bool {
	if max(m.Ordered, m.In, m.Plain, mo.log.saved.Left) > len(mo.zone.Modes) {
		return true
	}
	switched := func(mode int) bool { return mode != 0 && mo.zone.Modes[mode-1].Kind != plan.Ordered }
	note, _ := mo.desk.book.LastMode()
	plain := m.Ordered
	if m.Standing {
		plain = m.Plain
	}
	renamed := plain != 0 && note.Index == plain && strings.HasPrefix(note.ID, modeID) && note.ID != modeID+mo.zone.ModeName(plain)
	unexplained := m.Ordered != plain && !m.Kept && !slices.Contains(StandingModes(mo.zone, mo.desk.book), m.Ordered)
	withoutItsSwitch := switched(m.In) && m.Serves != node.Site(mo.zone.Modes[m.In-1].Switch)
	return renamed || !m.Unknown && (switched(m.Ordered) || unexplained) || switched(m.Plain) || withoutItsSwitch
}

// Modal reports whether a zone's log can hold a mode, or a permit that never runs out.
func Modal(zone *plan.Zone) bool {
	return len(zone.Modes) > 0 || slices.ContainsFunc(zone.Sites, func(s plan.Site) bool { return s.Control == plan.Switched })
}

// moves is a mode's order, without the relay that is out.
func (mo *modes) moves(mode int) *plan.Mode {
	planned := &mo.zone.Modes[mode-1]
	if out := mo.out; out != 0 && mo.isOut(out.Index()) {
		return planned.Without(out.Index())
	}
	return planned
}

func (mo *modes) newChange(mode int) *switching.Change {
	return switching.NewChange(mo.zone, mo.moves(mode))
}

// goal is the mode that the zone is making for.
func (mo *modes) goal() int {
	if mo.switches.serving() {
		return mo.zone.FirstGoal(mo.in, mo.switches.served().modeIn(mo))
	}
	if mo.phase != node.Leaving && mo.zone.Detours(mo.in, mo.ordered) {
		return mo.in // which is as safe, whereas the way would reclose
	}
	return mo.ordered
}

func (mo *modes) direction() switching.Direction {
	if mo.phase == node.Leaving {
		return switching.Back
	}
	return switching.Forward
}

// orderMode carries out an operator's order, and reports whether it could. as is what a zone whose mode is unknown makes of it.
func (mo *modes) orderMode(now node.Time, mode int, as certainty) bool {
	statement := mo.unknown() && mode <= len(mo.zone.Modes)
	if statement && mo.outOfReach(now, mode) {
		return false
	}
	if statement && (mode == 0 || mo.zone.Modes[mode-1].Kind != plan.Ordered || mo.bypasses.mayOrder(mode)) {
		mo.ordered, mo.certainty = mode, as
		return true
	}
	if mode > len(mo.zone.Modes) {
		return false
	}
	taken := mo.switches.serves != 0 && (!mo.switches.served().unmoved() || mo.zone.Guard(mode) == plan.Unguarded)
	if mode > 0 && (mo.zone.Modes[mode-1].Kind != plan.Ordered || taken || !mo.bypasses.mayOrder(mode)) {
		return false
	}
	mo.plain = mode
	mo.follow(mo.standing)
	return true
}

// steer decides the phase of the next epoch. No epoch is in flight, so each is certified before the next.
func (mo *modes) steer(now node.Time) {
	// A relay goes out, or comes back, in an epoch of its own.
	if mo.out != mo.log.saved.Modes.Out {
		return
	}
	readmitted := mo.readmit(now)
	if readmitted {
		return
	}
	if mo.unknown() {
		mo.doubted = mo.doubt()
		if mo.doubted == 0 {
			mo.discover(now)
		}
		return
	}
	goal, way := mo.goal(), crossing{mo}
	if way.changesOver(now) {
		mo.in, mo.phase = goal, node.Entering
		mo.change = mo.newChange(goal).Knowing(mo.change, switching.Nobody)
		return
	}
	if way.stays() {
		goal = mo.in
	}
	onward := mo.in == mo.zone.Base(goal)
	if onward && mo.phase != node.Closed {
		goal, onward = mo.in, false // it sets out only from the end of its base
	}
	turnsRound := goal == mo.in && mo.phase == node.Leaving
	switch {
	case mo.in == 0 || onward:
		// No relay leaves normal's defaults while another has a lease, or a switch could close where the mode does not cover it.
		bound := goal != 0 && mo.bypasses.mayEnter(goal) && (!mo.switches.away || mo.switches.serving())
		ready := bound && halt{mo}.allowsEntering(now, goal)
		if ready && (mo.switches.locked || !mo.zone.Modes[goal-1].Isolated) {
			mo.in, mo.phase = goal, node.Entering
			mo.change = mo.newChange(goal).Closed(switching.Back)
			mo.watchHoldUp(now)
		}
	case goal != mo.in && mo.phase != node.Leaving:
		if !mo.switches.away {
			mo.phase = node.Leaving
		}
	case turnsRound && mo.bypasses.mayEnter(goal) && (!mo.zone.Modes[mo.in-1].Isolated || mo.switches.locked):
		for _, r := range way.obstacles() {
			mo.words[r].balks++
		}
		mo.phase = node.Entering
	case mo.phase != node.Closed && !blinded(now, mo.leases) && len(mo.awaited()) == 0:
		if mo.phase == node.Leaving {
			mo.in = mo.zone.Base(mo.in)
		}
		if mo.phase == node.Leaving && mo.in != 0 {
			mo.change = mo.newChange(mo.in).Closed(switching.Forward)
		}
		mo.phase = node.Closed
		mo.switches.watch(now) // so that the epoch that closes the change has the permit too
	}
}

// certified follows the certificate of an epoch that had other modes before it.
func (mo *modes) certified(now node.Time, before node.Modes) {
	if mo.log.saved.Modes.Phase != before.Phase {
		mo.phased = now
	}
	if mo.in == 0 && mo.change != nil {
		mo.change = nil
		mo.leases.sweepNow(now) // leases need their own pace again
	}
	node.Assert((mo.in == 0) == (mo.change == nil), "the relays are on their ladders just when the zone is in normal")
	// A change goes on without a relay that the log now has out.
	if out := mo.log.saved.Modes.Out; out != 0 && out != before.Out && out == mo.out && mo.change != nil {
		mo.change = mo.newChange(mo.in).Knowing(mo.change, out.Index())
	}
}

// awaited lists the relays that are not known to be at the end of an open change.
func (mo *modes) awaited() (relays []int) {
	for r := range mo.leases.relays {
		if !mo.change.Arrived(r, mo.direction()) || (halt{mo}).keepsOpen(r) {
			relays = append(relays, r)
		}
	}
	return relays
}

// named is the group that the next epoch names for a relay in a zone that is not in normal.
func (mo *modes) named(r int) plan.Group {
	if mo.isOut(r) {
		return mo.place(r)
	}
	if group := mo.people.turn(r).Group; group != plan.Inactive {
		return group
	}
	if (pins{mo.leases}).onLadder(r) {
		return mo.zone.Relays[r].Default()
	}
	return cmp.Or(crossing{mo}.haltedOn(r), mo.change.Next(r, mo.direction()))
}

// mayShift reports whether a relay may be granted a default.
func (mo *modes) mayShift(now node.Time, r int) bool {
	relay, unknown := &mo.leases.relays[r], mo.unknown() || mo.log.saved.Modes.Unknown
	barred := mo.crews.barsLeaving() || mo.leases.tags.bar(now, r)
	return mo.leases.bootedInTime(r) && !relay.report.Unsure && !unknown && mo.reached(now, relay.moveAfter) && !barred
}

// shift returns the grant that takes a relay from one default to another, if it may go now.
func (mo *modes) shift(now node.Time, r int) offer {
	relay, target := &mo.leases.relays[r], mo.log.certificate.Groups[r]
	report := &relay.report
	switch {
	case !mo.mayShift(now, r):
	case mo.people.have(r) || mo.people.releasing(r):
		return mo.people.putBack(now, r)
	case report.Group == target:
		if report.Epoch == 0 && mo.leases.only(r, target) {
			return offer{group: target, from: target} // a node that has restarted needs an epoch
		}
	default:
		return mo.stepUnder(r, mo.log.certificate, mo.log.saved.Modes.Phase)
	}
	return offer{}
}

// stepUnder returns the grant of a relay's next step, if its turn has come, and an epoch in that phase names it.
func (mo *modes) stepUnder(r int, c *node.Certificate, phase node.Phase) offer {
	relay, target := &mo.leases.relays[r], c.Groups[r]
	if !relay.report.Busy && isNextStep(mo, r, target, phase) && mo.change.MayMove(r, mo.direction()) {
		return offer{group: target, from: relay.report.Group, step: true, epoch: c.Epoch}
	}
	return offer{}
}

// isNextStep reports whether a group that an epoch in some phase names is the one to grant a relay when its turn comes.
func isNextStep(mo *modes, r int, target plan.Group, phase node.Phase) bool {
	switch {
	case mo.leases.relays[r].lost: // a move that is never answered would keep the others from going back, and a section from closing again
	case mo.phase == node.Closed || mo.phase != phase:
	case crossing{mo}.haltedOn(r) != plan.Inactive:
	default:
		return target == mo.change.Next(r, mo.direction()) && halt{mo}.allows(r, target)
	}
	return false
}

// awaitReadings has an order wait until each relay has been read since.
func (mo *modes) awaitReadings() {
	mo.lastOrder = mo.desk.book.Count() + 1
	for r := range mo.leases.relays {
		mo.words[r].sinceOrder, mo.words[r].balks = mo.leases.relays[r].number+1, 0
	}
}

// noteStep comes before the grant of a relay's next step is sent.
func (mo *modes) noteStep(r int, number uint64, armed bool) {
	mo.change.Granted(r, number, mo.direction())
	if armed {
		mo.change.Armed(r)
	}
}

// hearStep takes in a relay's group, and reports whether the change can have put it there.
func (mo *modes) hearStep(r int, answered uint64, group plan.Group) bool {
	return mo.change.Answered(r, answered, group)
}

// allow has an open change allow for a grant that is none of its steps.
func (mo *modes) allow(r int, number uint64, group plan.Group) {
	if mo.phase != node.Closed {
		mo.change.Allow(r, number, group)
	}
}

// stepsGoAhead reports whether a change of mode may go by the epoch in flight. One that takes a relay out, or lets it back in, changes the order.
func (mo *modes) stepsGoAhead() bool {
	out := mo.log.saved.Modes.Out
	return mo.change != nil && mo.log.flight.Modes.Out == out && mo.out == out && mo.replica.StepsGoAhead()
}

// changesMode reports whether the log has the zone anywhere but in the mode that it is making for.
func (mo *modes) changesMode() bool {
	return mo.goal() != mo.log.saved.Modes.In || mo.log.saved.Modes.Phase != node.Closed
}

func (mo *modes) mustMove(r, mode int) bool {
	return mode != 0 && !mo.isOut(r) && slices.ContainsFunc(mo.zone.Modes[mode-1].Moves, func(m plan.Move) bool { return m.Relay == r })
}
