package planner

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
	"github.com/epochrelay/epochrelay/internal/planning/planner/wiring"
)

// optionsFor lists the changes that could mend a failure.
func (a *attempted) optionsFor(f *proof.Failure) (options []Change) {
	s, g := a.study, a.study.Part.Grid
	if f.Relay == "" {
		if f.Line != "" {
			options = append(options, Change{Kind: AddRelay, Line: f.Line})
		}
		return options
	}
	tree, _ := s.Part.Tree() // or there would be no study
	section := slices.IndexFunc(tree.Sections, func(at grid.Section) bool { return at.Relay != grid.None && g.Relays[at.Relay].Name == f.Relay })
	if section < 0 {
		return nil
	}
	alter := func(at int) {
		relay := &g.Relays[tree.Sections[at].Relay]
		if relay.Fixed == nil && !relay.Spec().Directional {
			options = append(options, Change{Kind: MakeDirectional, Relay: relay.Name})
		}
		if relay.Fixed == nil && relay.Spec().Directional && slices.ContainsFunc(g.Sites, func(site grid.Site) bool { return site.Support && site.Leg != nil }) {
			options = append(options, Change{Kind: DropDirection, Relay: relay.Name})
		}
		if relay.Fixed != nil && !study.Melts(relay) {
			options = append(options, Change{Kind: FreeSettings, Relay: relay.Name})
		}
		if study.Melts(relay) {
			for _, link := range protection.LinksNear(&relay.Fixed.Phase) {
				other, _ := link.Element() // a standard one
				tooSmall := relay.Name == f.Relay && f.Late == nil && other.PickupA < relay.Fixed.Phase.PickupA
				if !tooSmall {
					options = append(options, Change{Kind: OtherLink, Relay: relay.Name, Link: link})
				}
			}
		}
		options = append(options, linkOptions(s, study.UnitOf(grid.Local(s.Part.Relays, tree.Sections[at].Relay), false))...)
		if tree.Sections[at].Depth > 1 {
			options = append(options, Change{Kind: RemoveRelay, Relay: relay.Name, Fuse: study.Melts(relay)})
		}
	}
	if relay := &g.Relays[tree.Sections[section].Relay]; f.Late == nil && relay.Fixed == nil {
		options = append(options, Change{Kind: LargerCT, Relay: relay.Name})
	}
	if f.Late != nil {
		options = placesFor(s, g.Relays[tree.Sections[section].Relay].Line, f.Late.Fault.Line)
		if primary := tree.OfLine(f.Late.Fault.Line); primary != section {
			options = append(options, Change{Kind: AcceptNoBackup, Relay: g.Relays[tree.Sections[primary].Relay].Name})
		}
	}
	if drawsNothing(f.Late) && startsAVoltage(g, tree, section) {
		options = append(options, Change{Kind: AddGrounding, Relay: f.Relay})
	}
	alter(section)
	for _, kind := range study.Kinds() {
		if f.Late == nil || f.Late.Amps[kind] == 0 {
			continue
		}
		u := study.UnitOf(grid.Local(s.Part.Relays, tree.Sections[section].Relay), false)
		for _, below := range a.chain(u, kind, f.Late.Amps[kind]) {
			alter(tree.OfRelay(s.Part.Relays[below.Relay()]))
		}
	}
	if at := slices.IndexFunc(tree.Sections, func(at grid.Section) bool { return at.Relay != grid.None && g.Relays[at.Relay].Name == f.Primary }); at >= 0 {
		alter(at)
	}
	return options
}

// startsAVoltage says whether a section's relay is the first at its voltage.
func startsAVoltage(g *grid.Grid, tree *grid.Tree, section int) bool {
	at := &tree.Sections[section]
	if at.Depth == 1 {
		return true
	}
	own, _ := g.Ends(at.Relay)
	before, _ := g.Ends(tree.Sections[at.Parent].Relay)
	return g.Buses[own].KV != g.Buses[before].KV
}

// drawsNothing says whether a fault that is late, if there is one, is to ground and gives no residual current.
func drawsNothing(late *study.Weak) bool {
	return late != nil && late.Fault.Type.Grounded() && late.Amps[study.Ground] < 1 && late.Amps[study.Phase] < 1
}

// chain lists the relays that hold up an element at a current: its slowest primary, that one's, and so on.
func (a *attempted) chain(u study.Unit, kind study.Kind, amps float64) []study.Unit {
	var slowest *study.Link
	var slowestA, most float64
	for l := range a.study.Duties[u][0].Links {
		link, top := &a.study.Duties[u][0].Links[l], a.study.Top()
		if link.Kind != kind || amps/study.Security > link.Through.At[top] {
			continue
		}
		// One that does not pick up at all is the worse the further it is from that.
		e, primaryA := link.Primary.Element(a.ladders[link.Primary.Relay()].Default(), link.Against), (amps/study.Security-link.Excess.At[top])/link.Ratio
		if slow := min(e.Time(primaryA), 1e3+e.PickupA-primaryA); slow > most {
			slowest, slowestA, most = link, primaryA, slow
		}
	}
	if slowest == nil {
		return nil
	}
	return append(a.chain(slowest.Primary, slowest.Against, slowestA), slowest.Primary)
}

// linkOptions lists what could be done about the service transformer that holds a unit's pickups highest.
func linkOptions(s *study.Study, u study.Unit) (options []Change) {
	const leastOverRated, largeKVA = 1.25, 500
	var largest *study.Ride
	for i := range s.Duties[u][0].Rides {
		if ride := &s.Duties[u][0].Rides[i]; ride.Fuse != nil && (largest == nil || ride.Fuse.PickupA > largest.Fuse.PickupA) {
			largest = ride
		}
	}
	if largest == nil {
		return nil
	}
	t := &s.Part.Grid.Transformers[largest.Transformer]
	link := protection.LinkFor(leastOverRated * s.Part.Grid.RatedA(t))
	if smaller, _ := link.Element(); smaller.PickupA < largest.Fuse.PickupA {
		options = append(options, Change{Kind: SmallerLink, Transformer: t.Name, Link: link})
	}
	if t.KVA >= largeKVA*float64(len(t.Windings[0].Legs))/3 {
		lines := slices.ContainsFunc(s.Part.Services(), func(service grid.Service) bool {
			return service.Transformer == largest.Transformer && len(service.Lines) > 0
		})
		options = append(options, Change{Kind: AcceptTrips, Transformer: t.Name, Lines: lines})
	}
	return options
}

// placesFor spreads a few places for a new relay along the way from one line to another.
func placesFor(s *study.Study, from, to int) (options []Change) {
	const most = 5
	g, w := s.Part.Grid, wiring.Trace(s.Part)
	var way []int
	for bus := w.Beyond(to); bus != grid.None && w.Feed(bus).Line != from; bus = w.Feed(bus).Parent {
		if line := w.Feed(bus).Line; line != grid.None && !slices.ContainsFunc(g.Relays, func(r grid.Relay) bool { return r.Line == line }) {
			way = append(way, line)
		}
	}
	for i := range min(most, len(way)) {
		place := len(way) - 1 - i*len(way)/min(most, len(way))
		options = append(options, Change{Kind: AddRelay, Line: g.Lines[way[place]].Name})
	}
	return options
}

// LiesInFuses says whether only another link can mend a failure.
func LiesInFuses(g *grid.Grid, failure *proof.Failure) bool {
	isFuse := func(name string) bool {
		return slices.ContainsFunc(g.Relays, func(r grid.Relay) bool { return r.Name == name && study.Melts(&r) })
	}
	return failure.Late == nil && isFuse(failure.Relay) && (failure.Primary == "" || isFuse(failure.Primary))
}
