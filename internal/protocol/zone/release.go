package zone

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/peer"
	"github.com/epochrelay/epochrelay/internal/protocol/switching"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A release is about one choice of a person who has left. It is void at once, or else it is logged, and stands until the relay
// is back or that choice is no longer the last. Released relays change their curves one at a time, by the rule in switching/release.go.

// restore takes an operator's releases of relays.
func (pe *people) restore(m *link.Message, ask *wire.Ask) {
	for _, h := range ask.Release {
		if h.Subject == wire.OneRelay && h.Index < len(pe.at) {
			pe.restoreRelay(m, ask, h.Index)
		}
	}
}

// restoreRelay takes one. An order is repeated until it is certified, so it can arrive after the next person has left.
func (pe *people) restoreRelay(m *link.Message, ask *wire.Ask, r int) {
	p, relay := &pe.at[r], &pe.leases.relays[r]
	handedBack := p.local() && relay.Answered && !relay.report.InControl
	if handedBack && p.release == nil && p.chosenBy <= givenAfter(m, ask) {
		p.release = &ledger.Release{Relay: r, Boot: relay.Boot, Choices: relay.report.Choices}
		pe.leases.retryNow(r)
	}
}

// givenAfter is the earliest that an order can first have been given.
func givenAfter(m *link.Message, ask *wire.Ask) node.Time {
	return m.SentAfter - node.AtMost(m.Stamp-cmp.Or(ask.Given, m.Stamp))
}

// followRelease takes in a report, after hear and before it replaces the last.
func (pe *people) followRelease(m *link.Message, r int, report *wire.RelayReport) {
	p, relay := &pe.at[r], &pe.leases.relays[r]
	if p.puttingBack != 0 && report.Answered >= p.puttingBack && !report.Unsure {
		p.puttingBack = 0
		if p.local() && report.Group == relay.report.Group {
			pe.leases.retryAt(r, m.Arrived+peer.LeastSilence) // it has not moved, so the others may try
		}
	}
	if release := p.release; release != nil && (m.Boot != release.Boot || report.Local && report.Choices != release.Choices) {
		p.release = nil
	}
	if report.Lapsed && p.release == nil { // nothing of the person's choice is left to undo
		p.release = &ledger.Release{Relay: r, Boot: m.Boot, Choices: report.Choices}
	}
}

// watch ends the release of each relay that is the zone's again, but for those that must make way for another.
func (pe *people) watch() {
	drawn := pe.detour()
	for r := range pe.at {
		pe.at[r].detoured = slices.Contains(drawn, r)
	}
	for r := range pe.at {
		if turn := pe.turn(r); turn.Draws {
			drawn = append(drawn, turn.WaitsFor)
		}
	}
	for r := range pe.at {
		switch p, relay := &pe.at[r], &pe.leases.relays[r]; {
		case p.local() || !relay.Answered || p.puttingBack != 0:
		case !slices.Contains(drawn, r):
			p.release = nil
		case p.release == nil && pe.leases.only(r, relay.report.Group):
			p.release = &ledger.Release{Relay: r, Boot: relay.Boot}
		}
	}
}

// detour lists the relays that must go back by another mode's order before the zone's own change may go on. Modes
// share groups, so released relays can leave some of the zone's own on an order that they never set out on.
func (pe *people) detour() (relays []int) {
	if pe.modes.phase == node.Closed || pe.modes.change.InOrder() || slices.ContainsFunc(pe.leases.relays, func(relay relayState) bool { return pe.have(relay.ID.Index()) && relay.ID.Principal() != pe.modes.out }) {
		return nil
	}
	order, off := pe.standing().Detour()
	for r := 0; off && r < len(pe.at); r++ {
		if !order.Arrived(r, switching.Back) {
			relays = append(relays, r)
		}
	}
	return relays
}

// releases lists those that the next epoch logs.
func (pe *people) releases() (releases []ledger.Release) {
	for r := range pe.at {
		if release := pe.at[r].release; release != nil {
			releases = append(releases, *release)
		}
	}
	return releases
}

func (pe *people) released(r int) bool {
	return pe.at[r].release != nil && slices.Contains(pe.log.saved.Released, *pe.at[r].release)
}

// turn is what a released relay may do, but for another that is moving.
func (pe *people) turn(r int) switching.Turn {
	p := &pe.at[r]
	if p.release == nil || pe.leases.unseen(r) || pe.modes.isOut(r) || pe.modes.unknown() {
		return switching.Turn{WaitsFor: switching.Nobody}
	}
	return halt{pe.modes}.limit(r, pe.standing().Turn(r))
}

func (pe *people) standing() switching.Standing {
	s := switching.Standing{Zone: pe.zone, Mode: new(plan.Mode), Open: pe.modes.phase != node.Closed, Direction: pe.modes.direction()}
	for mode := 1; mode <= len(pe.zone.Modes); mode++ {
		if mode == pe.modes.in {
			s.Mode = pe.modes.moves(mode)
		} else if pe.mayGoBy(mode) || pe.onTheWay(mode) {
			s.Others = append(s.Others, pe.modes.moves(mode))
		}
	}
	if pe.modes.bypasses.lacks() {
		s.Mode = pe.zone.Halted(pe.modes.in)
	}
	for other := range pe.at {
		s.Relays = append(s.Relays, pe.stand(other))
	}
	return s
}

// mayGoBy reports whether another mode's order is proven as the switches stand, and without the relay that is out.
func (pe *people) mayGoBy(mode int) bool {
	// Nothing goes back by a switch's other order, since it may be closed.
	twin := pe.modes.in != 0 && pe.zone.IsFor(pe.modes.in, pe.switches.serves.Index()) && pe.zone.IsFor(mode, pe.switches.serves.Index())
	return !twin && pe.modes.bypasses.spares(mode) && switching.ClosedAgainst(pe.zone, mode, pe.knownPositions()) == switching.Nobody
}

// knownPositions has a hand-operated switch with leave to close as Open, since nothing shows when it is moved. If it is open, an order
// that the relays lie on keeps their margin. If it is closed, they have none there, and going straight would give them none either.
func (pe *people) knownPositions() []plan.Position {
	sw := pe.switches
	positions := sw.positions()
	if sw.serves != 0 && sw.away && sw.served().attended {
		positions[sw.sites.places[sw.serves.Index()]] = plan.Open
	}
	return positions
}

// onTheWay reports whether a mode is the base of one whose order is in use. Nothing else joins that order to normal, so
// an island or a bypass cannot rule the base out. The zone's own tie does if its switchgear may have closed it, and relays then go straight.
func (pe *people) onTheWay(base int) bool {
	for mode := 1; mode <= len(pe.zone.Modes); mode++ {
		switch {
		case pe.zone.Base(mode) != base:
		case mode == pe.modes.in:
			tie := pe.switches.sites.places[pe.switches.serves.Index()]
			return pe.knownPositions()[tie] != plan.Away
		case pe.mayGoBy(mode):
			return true
		}
	}
	return false
}

// stand is where a relay really is, or will be once a person's leased group has ended.
func (pe *people) stand(r int) switching.Stand {
	p, relay, planned := &pe.at[r], &pe.leases.relays[r], &pe.zone.Relays[r]
	switch group := relay.report.Group; {
	case p.local() && !pe.modes.isOut(r) && pe.leases.unseen(r): // they may have chosen again
		anywhere := switching.Stand{Theirs: true, Last: pe.given(r)}
		if p.chosen != plan.Inactive {
			anywhere.Last = []plan.Group{planned.Fallback(p.chosen)}
		}
		for group := planned.Default(); group <= planned.Groups(); group++ {
			anywhere.May = append(anywhere.May, group)
		}
		return anywhere
	case p.local() && !pe.modes.isOut(r):
		theirs := p.chosen != plan.Inactive || p.release != nil
		moved := p.release != nil && p.holder == astray && !relay.report.Found
		return switching.Stand{May: []plan.Group{planned.Fallback(group)}, Theirs: theirs, Leased: group < planned.Default(), Moved: moved}
	}
	may := pe.given(r)
	if in := pe.modes.in; in != 0 && p.release == nil && may[len(may)-1] == pe.zone.Modes[in-1].SideStepOf(r) {
		may = []plan.Group{planned.Default()} // to every order the two are the same
	}
	return switching.Stand{May: may}
}

// given lists the defaults on which the zone may have left a relay.
func (pe *people) given(r int) []plan.Group {
	if pe.modes.change != nil {
		return pe.modes.change.May(r)
	}
	return []plan.Group{pe.zone.Relays[r].Default()}
}

// movingBeside returns another released relay whose move may be on its way.
func (pe *people) movingBeside(r int) int {
	for other := range pe.at {
		if other != r && pe.at[other].puttingBack != 0 && !pe.modes.isOut(other) {
			return other
		}
	}
	return switching.Nobody
}

// onlyStopsReclosing reports whether a move is to a one-shot copy of normal's default, in a change that is entering its mode.
// That is safe at any time, so it neither waits for another released relay nor holds one up.
func (pe *people) onlyStopsReclosing(r int, from, to plan.Group) bool {
	fromNormal := pe.modes.phase == node.Entering && from == pe.zone.Relays[r].Default()
	return fromNormal && to != plan.Inactive && to == pe.zone.OneShotStep(pe.modes.in, r)
}

// putBack returns the grant for a relay that is a person's, if any may go now.
func (pe *people) putBack(now node.Time, r int) offer {
	relay := &pe.leases.relays[r]
	steady := pe.modes.in == pe.log.saved.Modes.In && pe.modes.phase == pe.log.saved.Modes.Phase
	if !pe.released(r) || relay.report.Busy || !steady || (halt{pe.modes}).opensForARelease(pe.modes.goal()) {
		return offer{}
	}
	at, group := relay.report.Group, pe.turn(r).Group
	if KeepsChoice(pe.zone, r, pe.modes.crews.anyHold(), pe.modes.next(), at, group) {
		return offer{}
	}
	needsTurn := !pe.onlyStopsReclosing(r, at, group)
	if pe.movingBeside(r) != switching.Nobody && needsTurn {
		return offer{}
	}
	if needsTurn && !allRoused(pe.leases.relays) { // that depends on the groups that the others are really on
		return offer{}
	}
	named := group != plan.Inactive && (group == at || group == pe.log.certificate.Groups[r])
	// Its default may be slower than a backup's lease allows for.
	if !named || pe.modes.change == nil && !pe.leases.ended(now) {
		return offer{}
	}
	pe.leases.retryAt(r, now+peer.LeastSilence)
	return offer{group: group, from: at, putBack: true}
}

// notePutBack notes what the grant that is about to be sent may lead to.
func (pe *people) notePutBack(r int, o offer) {
	p, relay := &pe.at[r], &pe.leases.relays[r]
	node.Assert(pe.released(r), "a person's relay moves only on a logged release")
	sameCurves := pe.onlyStopsReclosing(r, o.from, o.group)
	node.Assert(sameCurves || pe.movingBeside(r) == switching.Nobody, "released relays change their curves one at a time")
	if o.group != o.from && !sameCurves {
		p.puttingBack = relay.number
	}
	pe.modes.allow(r, relay.number, o.group)
}

// describeRelease says whether a relay is released, and which other it waits for.
func (pe *people) describeRelease(r int, view *wire.RelayView) {
	view.InControl, view.Released = pe.leases.relays[r].report.InControl, pe.released(r)
	if !view.Released {
		return
	}
	ahead := pe.turn(r).WaitsFor
	if ahead == switching.Nobody {
		ahead = pe.movingBeside(r)
	}
	if ahead != switching.Nobody {
		view.WaitsFor = pe.leases.relays[ahead].ID.Principal()
	}
}
