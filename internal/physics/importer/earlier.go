package importer

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// This file lists what a new import keeps of a user's edits.

const limitsEntry, deviceOn = "limits", "the device on line "

func tableOf[T any](list func(*grid.Grid) []T, entryOf func(*T) entry) table {
	return func(g *grid.Grid) (entries []entry) {
		items := list(g)
		for i := range items {
			entries = append(entries, entryOf(&items[i]))
		}
		return entries
	}
}

func plain(name string, value any) key { return key{name: name, value: value} }

// keepNetwork comes before the fitting, on which it bears. It returns the options with the user's own fault resistances.
//
// Every key of the limits is kept. So are a source's impedances, `outage_factor` and `outage`.
//
//reference:import Edits that are kept
func (e *edits) keepNetwork(d *draft.Draft, options Options) Options {
	e.merge(d, limitKeys)
	e.keepSources(d)
	e.merge(d, tableOf(func(g *grid.Grid) []grid.Line { return g.Lines }, func(l *grid.Line) entry {
		return entry{"line " + l.Name, []key{plain("unprotected", &l.Unprotected)}}
	}))
	e.merge(d, tableOf(func(g *grid.Grid) []grid.Conductor { return g.Conductors }, func(c *grid.Conductor) entry {
		return entry{"conductor " + c.Name, []key{plain("withstand_ka", &c.WithstandKA), plain("outage_r_factor", &c.OutageRFactor)}}
	}))
	e.merge(d, tableOf(func(g *grid.Grid) []grid.Transformer { return g.Transformers }, func(t *grid.Transformer) entry {
		return entry{"transformer " + t.Name, []key{{"link", &t.Link, nil, chosen}, {"service", &t.Service, nil, chosen}}}
	}))
	e.merge(d, tableOf(func(g *grid.Grid) []grid.Load { return g.Loads }, func(l *grid.Load) entry {
		return entry{"load " + l.Name, []key{
			plain("connected_kva", &l.ConnectedKVA),
			plain("start_kva", &l.StartKVA), plain("start_s", &l.StartS), plain("customers", &l.Customers), {"profile", &l.Profile, nil, chosen},
		}}
	}))
	e.merge(d, tableOf(func(g *grid.Grid) []grid.Shunt { return g.Shunts }, func(s *grid.Shunt) entry {
		return entry{"shunt " + s.Name, []key{plain("switched", &s.Switched)}}
	}))
	e.keepSites(d)
	mergeWhole(e, d, kind[grid.Grounding]{
		list: func(g *grid.Grid) *[]grid.Grounding { return &g.Groundings },
		describe: func(g *grid.Grid, bank *grid.Grounding) (string, string) {
			return "grounding " + bank.Name, textOf([]any{g.Buses[bank.Bus].Name, bank.Star, bank.R0Ohm, bank.X0Ohm})
		},
		move: func(bank *grid.Grounding) bool { return e.moveBus(d, &bank.Bus) },
	})
	if e.holds(limitsEntry, "phase_fault_ohm") {
		options.PhaseFaultOhm = cmp.Or(options.PhaseFaultOhm, new(d.Limits.PhaseFaultOhm))
	}
	if e.holds(limitsEntry, "ground_fault_ohm") {
		options.GroundFaultOhm = cmp.Or(options.GroundFaultOhm, new(d.Limits.GroundFaultOhm))
	}
	return options
}

// A site or a source that you have added is kept, and so is every key of a site. The model never lowers a `kva` that you have raised.
//
//reference:import Edits that are kept
func (e *edits) keepSites(d *draft.Draft) {
	sites := kind[grid.Site]{
		list:     func(g *grid.Grid) *[]grid.Site { return &g.Sites },
		describe: func(_ *grid.Grid, s *grid.Site) (string, string) { return "site " + s.Name, "" },
		move:     func(s *grid.Site) bool { return e.moveBus(d, &s.Bus) },
		needed:   true, witness: "kind",
	}
	e.siteNames = findRenamed(e, d, sites, siteLikeness)
	e.earlier.Islands = slices.Clone(e.earlier.Islands)
	for i, island := range e.earlier.Islands {
		e.earlier.Islands[i].Site = e.siteNames.modelled(island.Site)
	}
	e.doubtGoneSites(d, sites)
	mergeWhole(e, d, sites)
	// A site that loses these counts in full.
	e.merge(d, tableOf(func(g *grid.Grid) []grid.Site { return g.Sites }, func(s *grid.Site) entry {
		return entry{"site " + s.Name, []key{{"control", &s.Control, grid.Nameplate, stated}, {"support", &s.Support, nil, chosen}}}
	}))
	e.mustMerge(d, func(g *grid.Grid) (entries []entry) {
		for i := range g.Sites {
			l := siteLikeness(g, &g.Sites[i])
			entries = append(entries, entry{l.entry, append(l.values, l.sort, l.bus)})
		}
		return entries
	})
}

func siteLikeness(g *grid.Grid, s *grid.Site) *likeness {
	bus := link{g.Buses[s.Bus].Name, func(name string) bool {
		at := slices.IndexFunc(g.Buses, func(b grid.Bus) bool { return b.Name == name })
		if at >= 0 {
			s.Bus = at
		}
		return at >= 0
	}}
	return &likeness{"site " + s.Name, &s.Name, key{"bus", bus, nil, placed}, plain("kind", &s.Kind), []key{
		plain("trips", &s.Trips), plain("limit_pu", &s.LimitPU),
		plain("x_pu", &s.XPU), plain("r_pu", &s.RPU), plain("x0_pu", &s.X0PU), plain("r0_pu", &s.R0PU),
		{"kva", &s.KVA, nil, rated}, {"kv", &s.KV, nil, placed}, {"leg", &s.Leg, nil, placed},
	}}
}

func (e *edits) holdsTimes() bool {
	return e.holds(limitsEntry, "primary_s") || e.holds(limitsEntry, "backup_s")
}

func (e *edits) holdsWithstand(wire *grid.Conductor) bool {
	return e.holds("conductor "+wire.Name, "withstand_ka")
}

func limitKeys(g *grid.Grid) []entry {
	l, usual := &g.Limits, grid.DefaultLimits()
	return []entry{{limitsEntry, []key{
		{"cold_load", &l.ColdLoad, usual.ColdLoad, stated}, {"inrush", &l.Inrush, usual.Inrush, stated}, {"inrush_s", &l.InrushS, usual.InrushS, stated},
		{"phase_fault_ohm", &l.PhaseFaultOhm, usual.PhaseFaultOhm, guessed}, {"ground_fault_ohm", &l.GroundFaultOhm, usual.GroundFaultOhm, guessed},
		{"primary_s", &l.PrimaryS, usual.PrimaryS, guessed}, {"backup_s", &l.BackupS, usual.BackupS, guessed},
		{"min_load", &l.MinLoad, usual.MinLoad, least}, {"max_load", &l.MaxLoad, usual.MaxLoad, chosen}, {"profile_spread", &l.ProfileSpread, usual.ProfileSpread, chosen},
		{"min_source_pu", &l.MinSourcePU, usual.MinSourcePU, chosen}, {"max_source_pu", &l.MaxSourcePU, usual.MaxSourcePU, chosen},
	}}}
}

// keepPlaces keeps the relays that the user added or took out, on ties or on the other lines. A relay is known by its line.
func (e *edits) keepPlaces(d *draft.Draft, t *tree, onTies bool) {
	describe := func(g *grid.Grid, r *grid.Relay) (string, string) {
		if line := &g.Lines[r.Line]; line.Open == onTies {
			return deviceOn + line.Name, textOf(r.Fixed == nil)
		}
		return "", ""
	}
	mergeWhole(e, d, kind[grid.Relay]{
		list: func(g *grid.Grid) *[]grid.Relay { return &g.Relays }, describe: describe, proposed: true,
		move: func(r *grid.Relay) bool {
			takeFromType(d.Grid, r)
			if onTies {
				return e.moveLine(d, &r.Line) && d.Lines[r.Line].Open && e.moveFeeder(d, &r.Feeder)
			}
			return e.moveLine(d, &r.Line) && t.beyond[r.Line] != grid.None
		},
	})
}

// mayHaveRenamed is false for an earlier grid with no marks, all of whose names would pass for the user's.
func (e *edits) mayHaveRenamed(g *grid.Grid) bool { return g != e.earlier || len(e.old) > 0 }

// keepFeeders comes once those are formed. To find its name, a feeder is known by the line of its first relay.
func (e *edits) keepFeeders(d *draft.Draft) {
	e.merge(d, func(g *grid.Grid) (entries []entry) {
		t, found := newTree(g), map[int]bool{}
		guard := t.protectors(g.Relays)
		for _, bus := range t.order {
			if guard[bus] == grid.None || !e.mayHaveRenamed(g) {
				continue
			}
			if head := &g.Relays[guard[bus]]; !found[head.Feeder] {
				found[head.Feeder] = true
				entries = append(entries, entry{"the feeder from line " + g.Lines[head.Line].Name, []key{{"name", &g.Feeders[head.Feeder].Name, nil, chosen}}})
			}
		}
		return entries
	})
	e.keepZones(d, false)
	dropEmptyFeeders(d)
	e.mustMerge(d, tableOf(func(g *grid.Grid) []grid.Feeder { return g.Feeders }, func(f *grid.Feeder) entry {
		return entry{"feeder " + f.Name, []key{
			plain("fire_risk", &f.FireRisk), plain("rural", &f.Rural), {"agents", &f.Agents, defaultAgents, stated}, {"substation", &f.Substation, nil, guessed},
		}}
	}))
}

// keepZones keeps the feeder of each relay on a tie, or on any other line. It adds a feeder that the user has made.
func (e *edits) keepZones(d *draft.Draft, onTies bool) {
	e.merge(d, func(g *grid.Grid) (entries []entry) {
		for i := range g.Relays {
			r := &g.Relays[i]
			keys := []key{{"feeder", link{g.Feeders[r.Feeder].Name, func(name string) bool {
				if r.Feeder = slices.IndexFunc(g.Feeders, func(f grid.Feeder) bool { return f.Name == name }); r.Feeder < 0 {
					r.Feeder, g.Feeders = len(g.Feeders), append(g.Feeders, grid.Feeder{Name: name, Agents: defaultAgents})
				}
				return true
			}}, nil, placed}}
			if onTies { // any other sits at its line's source end
				keys = append(keys, key{"at_to", &r.AtTo, nil, placed})
			}
			if line := &g.Lines[r.Line]; line.Open == onTies {
				entries = append(entries, entry{deviceOn + line.Name, keys})
			}
		}
		return entries
	})
}

// dropEmptyFeeders takes out those whose relays the user gave to others. Only relays refer to feeders yet.
func dropEmptyFeeders(d *draft.Draft) {
	for feeder := range slices.Backward(d.Feeders) {
		if slices.ContainsFunc(d.Relays, func(r grid.Relay) bool { return r.Feeder == feeder }) {
			continue
		}
		d.Feeders = slices.Delete(d.Feeders, feeder, feeder+1)
		for i := range d.Relays {
			if d.Relays[i].Feeder > feeder {
				d.Relays[i].Feeder--
			}
		}
	}
}

// keepSwitching keeps the user's transfers and islands.
func (e *edits) keepSwitching(d *draft.Draft) {
	mergeWhole(e, d, kind[grid.Transfer]{
		list: func(g *grid.Grid) *[]grid.Transfer { return &g.Transfers },
		describe: func(g *grid.Grid, t *grid.Transfer) (string, string) {
			return "transfer " + t.Name, textOf([]string{g.Lines[t.Open].Name, g.Lines[t.Close].Name})
		},
		move: func(t *grid.Transfer) bool {
			hasLines := e.moveLine(d, &t.Open) && e.moveLine(d, &t.Close) && d.Lines[t.Close].Open
			return hasLines && e.moveFeeder(d, &t.From) && e.moveFeeder(d, &t.To)
		},
	})
	mergeWhole(e, d, kind[grid.Island]{
		list: func(g *grid.Grid) *[]grid.Island { return &g.Islands },
		describe: func(g *grid.Grid, i *grid.Island) (string, string) {
			battery := *i
			battery.Feeder, battery.Boundary, battery.Bus = 0, 0, 0
			return "island " + i.Name, textOf([]any{g.Lines[i.Boundary].Name, g.Buses[i.Bus].Name, battery})
		},
		move: func(i *grid.Island) bool {
			hasSite := i.Site == "" || slices.ContainsFunc(d.Sites, func(s grid.Site) bool { return s.Name == i.Site })
			return hasSite && e.moveFeeder(d, &i.Feeder) && e.moveLine(d, &i.Boundary) && e.moveBus(d, &i.Bus)
		},
	})
}

// keepEquipment comes last.
//
// Every key of a feeder, a relay or a fuse is kept, with its name and settings. Relays are fitted before those edits are applied.
//
//reference:import Edits that are kept
func (e *edits) keepEquipment(d *draft.Draft, options Options) {
	unstated := e.unstatedShots(d)
	e.merge(d, tableOf(func(g *grid.Grid) []grid.Transfer { return g.Transfers }, func(t *grid.Transfer) entry {
		return entry{"transfer " + t.Name, []key{plain("restoration", &t.Restoration)}}
	}))
	e.merge(d, func(g *grid.Grid) (entries []entry) {
		for i := range g.Relays {
			if r := &g.Relays[i]; e.mayHaveRenamed(g) {
				entries = append(entries, entry{deviceOn + g.Lines[r.Line].Name, []key{plain("name", &r.Name)}})
			}
		}
		return entries
	})
	ratio, rest := guessed, stated
	if options.RelayList != "" {
		ratio, rest = chosen, chosen
	}
	e.keepZones(d, true)
	leaveToTypes(d.Grid)
	e.merge(d, func(g *grid.Grid) []entry {
		return []entry{{"the grid", []key{{"name", &g.Name, nil, placed}, plain("default_type", &g.DefaultType)}}}
	})
	for _, fixed := range [...]bool{false, true} {
		e.mustMerge(d, relaysOf(fixed, func(r *grid.Relay) []key {
			ratio, own, fuses := ratio, rest, rest
			if fixed {
				ratio, own, fuses = described, described, chosen
			}
			shots, settings := own, chosen
			if unstated[r] && !fixed {
				shots, fuses = yielding, yielding
			} else if unstated[r] && e.gainsOnlyShots(r) {
				settings = described
			}
			return []key{
				{"ct_ratio", &r.CTRatio, nil, ratio}, {"type", &r.Type, nil, own}, {"directional", &r.NonDirectional, nil, own},
				{"accept_blind", &r.AcceptBlind, nil, own}, {"dwell", &r.Dwell, nil, own}, {"daily_switches", &r.DailySwitches, nil, own},
				{"gateway", &r.Gateway, nil, own}, {"open_s", &r.OpenS, nil, shots}, {"fast_shots", &r.FastShots, nil, shots},
				{"groups", &r.Groups, nil, own}, {"switch_time", &r.SwitchTime, typesBlind, own},
				{"fixed", &r.Fixed, nil, settings}, {"fuses", &r.Fuses, nil, fuses}, {"breaker_s", &r.BreakerS, nil, rest}, {"no_backup", &r.NoBackup, nil, rest},
				{"in_service", &r.InService, nil, chosen},
			}
		}))
	}
	e.bindRelays(d)
	e.doubtUnpaired()
}

func relaysOf(fixed bool, keysOf func(*grid.Relay) []key) table {
	return func(g *grid.Grid) (entries []entry) {
		for i := range g.Relays {
			if r := &g.Relays[i]; (r.Fixed != nil) == fixed {
				entries = append(entries, entry{"relay " + r.Name, keysOf(r)})
			}
		}
		return entries
	}
}

func (e *edits) moveBus(d *draft.Draft, bus *int) bool {
	return move(bus, e.earlier.Buses, d.Buses, func(b grid.Bus) string { return b.Name })
}

func (e *edits) moveLine(d *draft.Draft, line *int) bool {
	return move(line, e.earlier.Lines, d.Lines, func(l grid.Line) string { return l.Name })
}

func (e *edits) moveFeeder(d *draft.Draft, feeder *int) bool {
	return move(feeder, e.earlier.Feeders, d.Feeders, func(f grid.Feeder) string { return f.Name })
}

// move turns an index in one list into that of the same name in another, and reports whether there is one.
func move[T any](index *int, from, to []T, nameOf func(T) string) bool {
	name := nameOf(from[*index])
	*index = slices.IndexFunc(to, func(item T) bool { return nameOf(item) == name })
	return *index >= 0
}
