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
// is back or that choice is no longer the last. Released relays move one at a time, by the rule in switching/release.go.

// restore takes an operator's releases of relays.
func (l *Leader) restore(m *link.Message, ask *wire.Ask) {
	for _, h := range ask.Release {
		if h.Subject == wire.OneRelay && h.Index < len(l.relays) {
			l.restoreRelay(m, ask, h.Index)
		}
	}
}

// restoreRelay takes one. An order is repeated until it is certified, so it can arrive after the next person has left.
func (l *Leader) restoreRelay(m *link.Message, ask *wire.Ask, r int) {
	relay := &l.relays[r]
	handedBack := relay.local && relay.Answered && !relay.report.InControl
	if handedBack && relay.release == nil && relay.chosenBy <= givenAfter(m, ask) {
		relay.release = &ledger.Release{Relay: r, Boot: relay.Boot, Choices: relay.report.Choices}
		relay.moveAfter = 0
	}
}

// givenAfter is the earliest that an order can first have been given.
func givenAfter(m *link.Message, ask *wire.Ask) node.Time {
	return m.SentAfter - node.AtMost(m.Stamp-cmp.Or(ask.Given, m.Stamp))
}

// followRelease takes in a report, after hearOfPerson and before it replaces the last.
func (l *Leader) followRelease(m *link.Message, r int, report *wire.RelayReport) {
	relay := &l.relays[r]
	if relay.puttingBack != 0 && report.Answered >= relay.puttingBack && !report.Unsure {
		if relay.puttingBack = 0; relay.local && report.Group == relay.report.Group {
			relay.moveAfter = m.Arrived + peer.LeastSilence // it has not moved, so the others may try
		}
	}
	if release := relay.release; release != nil && (m.Boot != release.Boot || report.Local && report.Choices != release.Choices) {
		relay.release = nil
	}
	if report.Lapsed && relay.release == nil { // nothing of the person's choice is left to undo
		relay.release = &ledger.Release{Relay: r, Boot: m.Boot, Choices: report.Choices}
	}
}

// watchReleases ends the release of each relay that is the zone's again, but for those that must make way for another.
func (l *Leader) watchReleases() {
	drawn := l.detour()
	for r := range l.relays {
		l.relays[r].detoured = slices.Contains(drawn, r)
	}
	for r := range l.relays {
		if turn := l.turn(r); turn.Draws {
			drawn = append(drawn, turn.WaitsFor)
		}
	}
	for r := range l.relays {
		switch relay := &l.relays[r]; {
		case relay.local || !relay.Answered || relay.puttingBack != 0:
		case !slices.Contains(drawn, r):
			relay.release = nil
		case relay.release == nil && l.only(r, relay.report.Group):
			relay.release = &ledger.Release{Relay: r, Boot: relay.Boot}
		}
	}
}

// detour lists the relays that must go back by another mode's order before the zone's own change may go on. Modes
// share groups, so released relays can leave some of the zone's own on an order that they never set out on.
func (l *Leader) detour() (relays []int) {
	if l.modes.Phase == node.Closed || l.change.InOrder() || slices.ContainsFunc(l.relays, func(relay relayState) bool { return relay.local && relay.ID != l.modes.Out }) {
		return nil
	}
	order, off := l.standing().Detour()
	for r := 0; off && r < len(l.relays); r++ {
		if !order.Arrived(r, switching.Back) {
			relays = append(relays, r)
		}
	}
	return relays
}

// releases lists those that the next epoch logs.
func (l *Leader) releases() (releases []ledger.Release) {
	for r := range l.relays {
		if release := l.relays[r].release; release != nil {
			releases = append(releases, *release)
		}
	}
	return releases
}

func (l *Leader) released(r int) bool {
	return l.relays[r].release != nil && slices.Contains(l.saved.Released, *l.relays[r].release)
}

// turn is what a released relay may do, but for another that is moving.
func (l *Leader) turn(r int) switching.Turn {
	relay := &l.relays[r]
	if relay.release == nil || l.unseen(r) || l.isOut(r) || l.modes.Unknown {
		return switching.Turn{WaitsFor: switching.Nobody}
	}
	return l.standing().Turn(r)
}

func (l *Leader) standing() switching.Standing {
	s := switching.Standing{Zone: l.ordered, Mode: new(plan.Mode), Open: l.modes.Phase != node.Closed, Direction: l.direction()}
	for mode := 1; mode <= len(l.zone.Modes); mode++ {
		if mode == l.modes.In {
			s.Mode = l.moves(mode)
		} else if l.spares(mode) && switching.ClosedAgainst(l.zone, mode, l.positions()) == switching.Nobody {
			s.Others = append(s.Others, l.moves(mode))
		}
	}
	for other := range l.relays {
		s.Relays = append(s.Relays, l.stand(other))
	}
	return s
}

// positions has each switch where it was last heard to be. One that may hold a permit counts as Away.
func (l *Leader) positions() []plan.Position {
	positions := make([]plan.Position, len(l.sites))
	for i := range l.sites {
		s := &l.sites[i]
		if positions[i] = s.standing.Position; l.modes.Serves == s.ID && l.modes.Away && s.standing.Answered <= s.awayAt {
			positions[i] = plan.Away
		}
	}
	return positions
}

// stand is where a relay really is, or will be once a person's leased group has ended.
func (l *Leader) stand(r int) switching.Stand {
	relay, planned := &l.relays[r], &l.zone.Relays[r]
	switch group := relay.report.Group; {
	case relay.local && !l.isOut(r) && l.unseen(r): // they may have chosen again
		anywhere := switching.Stand{Theirs: true}
		for group := planned.Default(); group <= planned.Groups(); group++ {
			anywhere.May = append(anywhere.May, group)
		}
		return anywhere
	case relay.local && !l.isOut(r):
		theirs := relay.chosen != plan.Inactive || relay.release != nil
		moved := relay.release != nil && relay.astray && !relay.report.Found
		return switching.Stand{May: []plan.Group{planned.Fallback(group)}, Theirs: theirs, Leased: group < planned.Default(), Moved: moved}
	case l.change != nil:
		return switching.Stand{May: l.change.May(r)}
	}
	return switching.Stand{May: []plan.Group{planned.Default()}}
}

func (l *Leader) unseen(r int) bool {
	relay := &l.relays[r]
	return !relay.Answered || relay.lost || relay.report.Unsure
}

// movingBeside returns another released relay whose move may be on its way.
func (l *Leader) movingBeside(r int) int {
	for other := range l.relays {
		if other != r && l.relays[other].puttingBack != 0 && !l.isOut(other) {
			return other
		}
	}
	return switching.Nobody
}

// putBack returns the grant for a relay that is a person's, if any may go now.
func (l *Leader) putBack(now node.Time, r int) offer {
	relay := &l.relays[r]
	steady := l.modes.In == l.saved.Modes.In && l.modes.Phase == l.saved.Modes.Phase
	if !l.released(r) || relay.report.Busy || !steady || l.movingBeside(r) != switching.Nobody {
		return offer{}
	}
	at, group := relay.report.Group, l.turn(r).Group
	named := group != plan.Inactive && (group == at || group == l.certificate.Groups[r])
	// Its default may be slower than a backup's lease allows for.
	if !named || l.change == nil && !l.leasesEnded(now) {
		return offer{}
	}
	relay.moveAfter = now + peer.LeastSilence
	return offer{group: group, from: at, putBack: true}
}

// notePutBack notes what the grant that is about to be sent may lead to.
func (l *Leader) notePutBack(r int, o offer) {
	relay := &l.relays[r]
	if o.group != o.from {
		relay.puttingBack = relay.number
	}
	if l.modes.Phase != node.Closed {
		l.change.Allow(r, relay.number, o.group)
	}
}

// describeRelease says whether a relay is released, and which other it waits for.
func (l *Leader) describeRelease(r int, view *wire.RelayView) {
	view.InControl, view.Released = l.relays[r].report.InControl, l.released(r)
	if !view.Released {
		return
	}
	ahead := l.turn(r).WaitsFor
	if ahead == switching.Nobody {
		ahead = l.movingBeside(r)
	}
	if ahead != switching.Nobody {
		view.WaitsFor = l.relays[ahead].ID
	}
}
