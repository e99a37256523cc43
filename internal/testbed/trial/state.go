package trial

import (
	"fmt"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// stance is how far a zone has come on its way to a mode.
type stance struct {
	*plan.Mode
	made []bool
	// out is the slot of a relay that is bypassed, or -1.
	out int
}

func (s stance) whole() bool { return s.Mode != nil && !slices.Contains(s.made, false) }

// edgy draws from a range, and half the time gives one of its ends.
func (b *Bench) edgy(least, most float64) float64 {
	return least + (most-least)*max(0, min(1, 2*b.random.Float64()-0.5))
}

func pick[T any](b *Bench, list []T) T { return list[b.random.IntN(len(list))] }

// A state has a load, a source voltage, perhaps a lost source transformer, each site's status, switched capacitors, transfers,
// islands and open devices. A feeder may be in any mode, or anywhere on its way to one. Half of the draws from each range are at one
// of its ends.
//
//reference:trials States and faults
func (b *Bench) drawState() error {
	limits, r := &b.g.Limits, b.random
	b.state = fault.State{
		Load: b.edgy(limits.MinLoad, limits.MaxLoad), SourcePU: b.edgy(limits.MinSourcePU, limits.MaxSourcePU), Outage: r.IntN(4) == 0, Sites: b.state.Sites,
	}
	connected, highest, dark := b.edgy(0, 1), 1+r.IntN(3), r.IntN(3) == 0
	for _, index := range b.part.Sites {
		site, kind := &b.plan.Sites[index], b.g.Sites[index].Kind
		output := b.edgy(0, float64(site.Bands[r.IntN(min(highest, len(site.Bands)))]))
		if kind == grid.Battery && r.IntN(2) == 0 {
			output = -output
		}
		b.caps[index] = 1 // so that no hysteresis widens the envelope
		b.setSite(index, plan.Status{Connected: r.Float64() < connected && (!dark || kind != grid.Solar), Output: int16(output)})
	}
	b.drawShunts()
	b.drawSwitches()
	b.drawOpenings()
	b.state.Load = min(b.state.Load, b.mostLoad())
	return b.apply()
}

// drawShunts puts each switched shunt in or out of service, on its own.
func (b *Bench) drawShunts() {
	if !slices.ContainsFunc(b.part.Shunts, func(i int) bool { return b.g.Shunts[i].Switched }) {
		return
	}
	b.shuntsOut = nil
	share := b.edgy(0, 1)
	b.connect(b.part.WithShunts(func(s *grid.Shunt) bool {
		in := b.random.Float64() < 0.1+0.8*share
		if !in {
			b.shuntsOut = append(b.shuntsOut, s.Name)
		}
		return in
	}))
}

// mostLoad is the share of peak above which a formed island gives up.
func (b *Bench) mostLoad() float64 {
	most := math.Inf(1)
	for _, island := range b.state.Islands {
		zone := b.plan.Zones[b.g.Islands[island].Feeder]
		for _, what := range zone.Modes[zone.ModeOf(len(b.g.Sites)+len(b.g.Transfers)+island)-1].GivesUp {
			var percent float64
			if _, err := fmt.Sscanf(what, "load above %f%% of peak", &percent); err == nil {
				most = min(most, percent/100)
			}
		}
	}
	return most
}

// setSite gives a site a status, and the least cap that allows it.
func (b *Bench) setSite(index int, status plan.Status) {
	b.state.Sites[index] = fault.SiteState{Connected: status.Connected, Output: float64(status.Output) / plan.FullOutput}
	b.caps[index] = b.plan.Sites[index].Wish(b.caps[index], status)
}

// drawSwitches takes some switches from home, each with zones that serve no other. Any other zone
// may be on its way to any mode that leaves it live.
func (b *Bench) drawSwitches() {
	clear(b.stances)
	b.sudden = false
	busy, transfers := map[int]bool{}, len(b.part.Transfers)
	for _, i := range b.random.Perm(transfers + len(b.part.Islands)) {
		inForce, first := &b.state.Transfers, len(b.g.Sites)
		var index, line int
		if i < transfers {
			index = b.part.Transfers[i]
			line = b.g.Transfers[index].Open
		} else {
			inForce, index, first = &b.state.Islands, b.part.Islands[i-transfers], first+len(b.g.Transfers)
			line = b.g.Islands[index].Boundary
		}
		site := &b.plan.Sites[first+index]
		b.caps[site.Index] = 0
		if b.random.IntN(4) > 0 || site.Refused != "" || slices.ContainsFunc(site.Zones, func(zone int) bool { return busy[zone] }) {
			continue
		}
		position := pick(b, []plan.Position{plan.Home, plan.Open, plan.Away, plan.Away, plan.Away})
		b.caps[site.Index] = 1
		for _, zone := range site.Zones {
			busy[zone] = true
			if number := b.plan.Zones[zone].ModeOf(site.Index); number > 0 {
				if z, fast := b.plan.Zones[zone], b.plan.Zones[zone].ForFastTrip(); fast != 0 && z.ModeFrom(fast, site.Index) != 0 && b.random.IntN(2) == 0 {
					number = z.ModeFrom(fast, site.Index)
				}
				mode := &b.plan.Zones[zone].Modes[number-1]
				if site.Island && position == plan.Away && b.random.IntN(4) == 0 && !slices.Contains(mode.GivesUp, "margins until its relays have moved") {
					b.sudden = true
				} else if position != plan.Home || !mode.Isolated {
					b.stances[zone] = b.drawStance(mode, position == plan.Away)
				}
			}
		}
		switch position {
		case plan.Away:
			*inForce = append(*inForce, index)
		case plan.Open:
			b.state.Opened = append(b.state.Opened, line)
		case plan.Home:
		}
	}
	for _, zone := range b.part.Feeders {
		if modes := b.plan.Zones[zone].Modes; !busy[zone] && len(modes) > 0 && b.random.IntN(2) == 0 {
			if mode := &modes[b.random.IntN(len(modes))]; !mode.Isolated {
				b.stances[zone] = b.drawStance(mode, false)
			}
		}
	}
}

// drawStance makes some of a mode's moves, and only what those wait for: the state in which they are furthest ahead.
func (b *Bench) drawStance(mode *plan.Mode, whole bool) stance {
	made, share := make([]bool, len(mode.Moves)), math.Pow(min(1, 1.2*b.random.Float64()), 3)
	for i, move := range slices.Backward(mode.Moves) {
		if made[i] = made[i] || whole || b.random.Float64() < share; made[i] {
			for earlier := range i {
				made[earlier] = made[earlier] || mode.Moves[earlier].Relay == move.Relay || slices.Contains(move.After, earlier)
			}
		}
	}
	if len(mode.Spares) > 0 && b.random.IntN(4) == 0 {
		return stance{mode, made, pick(b, mode.Spares)}
	}
	return stance{mode, made, -1}
}

// drawOpenings trips breakers, and opens three-phase switches and lines. Unless the loads are balanced,
// anything but one breaker or switch is among what a proof names as left out.
func (b *Bench) drawOpenings() {
	const switchKm = 0.001
	balanced := !slices.ContainsFunc(b.part.Loads, func(i int) bool { return len(b.g.Loads[i].Legs) < 3 }) &&
		!slices.ContainsFunc(b.part.Sites, func(i int) bool { return b.g.Sites[i].Leg != nil })
	b.unproven = false
	for opened := 0; len(b.devices) > 0 && b.random.IntN(3) == 0; opened++ {
		anyLine := balanced || b.random.IntN(3) == 0
		lines := slices.DeleteFunc(slices.Clone(b.part.Lines), func(i int) bool {
			return len(b.g.Lines[i].Nodes) < 3 || !anyLine && b.g.Lines[i].LengthKm > switchKm
		})
		if b.unproven = !balanced && opened > 0; len(lines) > 0 && b.random.IntN(3) == 0 {
			line := pick(b, lines)
			b.state.Opened, b.unproven = append(b.state.Opened, line), b.unproven || !balanced && b.g.Lines[line].LengthKm > switchKm
		} else {
			b.state.Tripped = append(b.state.Tripped, pick(b, b.part.Relays))
		}
	}
}

// apply puts the solver and the devices in the bench's state.
func (b *Bench) apply() (err error) {
	b.solver.Set(b.state)
	lowest := map[int][]plan.Group{}
	for feeder, table := range b.tables {
		zone := b.plan.Zones[feeder]
		caps := make(plan.Envelope, len(zone.Sites))
		for i, site := range zone.Sites {
			caps[i] = b.caps[site.Index]
		}
		table.Evaluate(caps)
		lowest[feeder] = make([]plan.Group, len(zone.Relays))
		table.Assign(lowest[feeder])
	}
	for _, d := range b.devices {
		d.least, d.most = lowest[d.Feeder][d.slot], d.planned.Default()
		s, changing := b.stances[d.Feeder]
		if d.blindS = 0; (d.most > 1 || changing && len(d.groups) > 1) && (!changing || !d.planned.BlindExposes) {
			d.blindS = d.SwitchTime.Seconds()
		}
		if changing {
			if s.From != "" {
				d.most = b.plan.Zones[d.Feeder].Paths(s.Mode)[d.slot][0]
			}
			if aside := s.SideStepOf(d.slot); aside != plan.Inactive && b.random.IntN(2) == 0 {
				d.most = aside
			}
			for i, move := range s.Moves {
				if s.made[i] && move.Relay == d.slot {
					d.most = move.To
				}
			}
			if d.least = d.most; s.out == d.slot {
				d.least++ // it is on no group
			}
		}
	}
	if b.tree, err = b.part.TreeWith(b.state.Transfers, b.state.Islands); err == nil {
		b.findSpots()
	}
	return err
}

func (b *Bench) findSpots() {
	var roots []int
	for _, source := range b.part.Sources {
		roots = append(roots, b.g.Sources[source].Bus)
	}
	for _, island := range b.state.Islands {
		roots = append(roots, b.g.Islands[island].Bus)
	}
	b.fed = b.part.Reached(roots, func(place int) bool {
		line := b.part.Lines[place]
		return b.g.InService(line, b.state.Transfers) && !b.g.IsBoundary(line, b.state.Islands) && !b.open(line)
	})
	b.spots, b.adrift, b.kmUpTo = b.spots[:0], b.adrift[:0], append(b.kmUpTo[:0], 0)
	machines := slices.ContainsFunc(b.part.Sites, func(i int) bool {
		return b.g.Sites[i].Rotating() && b.state.Sites[i].Connected && !b.live(b.g.Sites[i].Bus)
	})
	for s, section := range b.tree.Sections {
		for _, index := range section.Lines {
			switch line := &b.g.Lines[index]; {
			case b.open(index) || b.secondary[line.From] || len(fault.TypesOn(line)) == 0:
			case machines && !b.live(line.From):
				b.adrift = append(b.adrift, spot{index, s})
			case b.live(line.From):
				b.spots, b.kmUpTo = append(b.spots, spot{index, s}), append(b.kmUpTo, b.kmUpTo[len(b.spots)]+line.LengthKm)
			}
		}
	}
}

func (b *Bench) open(line int) bool {
	return slices.Contains(b.state.Opened, line) || slices.ContainsFunc(b.state.Tripped, func(relay int) bool { return b.g.Relays[relay].Line == line })
}

// live leaves out what only machines keep alive, as a proof does.
func (b *Bench) live(bus int) bool { return b.fed[grid.Local(b.part.Buses, bus)] }
