package grid

import (
	"fmt"
	"time"
)

func each[From, To any](list []From, convert func(From) To) []To {
	if len(list) == 0 {
		return nil
	}
	converted := make([]To, len(list))
	for i, item := range list {
		converted[i] = convert(item)
	}
	return converted
}

// file replaces indexes by names.
func (g *Grid) file() *file {
	bus := func(i int) string { return g.Buses[i].Name }
	return &file{
		Version: Version, Name: g.Name, Limits: g.Limits, LeftOut: g.LeftOut, Assumed: g.Assumed, Imported: imported{g.Marks, g.ImportVersion}, DefaultType: g.DefaultType,
		Feeders: g.Feeders, Conductors: g.Conductors, Buses: g.Buses,
		Sources: each(g.Sources, func(s Source) sourceEntry { return sourceEntry{s, bus(s.Bus)} }),
		Sites: each(g.Sites, func(s Site) siteEntry {
			if s.Leg != nil {
				return siteEntry{s, s.Leg[:], bus(s.Bus)}
			}
			return siteEntry{s, nil, bus(s.Bus)}
		}),
		Loads:  each(g.Loads, func(l Load) loadEntry { return loadEntry{l, lists(l.Legs), &l.KW, bus(l.Bus)} }),
		Shunts: each(g.Shunts, func(s Shunt) shuntEntry { return shuntEntry{s, lists(s.Legs), bus(s.Bus)} }),
		Lines: each(g.Lines, func(l Line) lineEntry {
			return lineEntry{l, bus(l.From), bus(l.To), g.Conductors[l.Conductor].Name}
		}),
		Transformers: each(g.Transformers, func(t Transformer) transformerEntry {
			return transformerEntry{t, each(t.Windings, func(w Winding) windingEntry { return windingEntry{w, lists(w.Legs), bus(w.Bus)} })}
		}),
		Transfers: each(g.Transfers, func(t Transfer) transferEntry {
			return transferEntry{t, g.Feeders[t.From].Name, g.Feeders[t.To].Name, g.Lines[t.Open].Name, g.Lines[t.Close].Name}
		}),
		Groundings: each(g.Groundings, func(s Grounding) groundingEntry { return groundingEntry{s, bus(s.Bus)} }),
		Islands: each(g.Islands, func(i Island) islandEntry {
			return islandEntry{i, g.Feeders[i.Feeder].Name, g.Lines[i.Boundary].Name, bus(i.Bus)}
		}),
		Relays:     each(g.Relays, g.relayEntry),
		RelayTypes: each(g.ownTypes(), entryOfType),
		Curves: each(g.OwnCurves(), func(c NamedCurve) curveEntry {
			return curveEntry{Name: string(c.Name), Points: lists(c.Table.Points), Fuse: c.Table.Fuse, Clearing: lists(c.Table.Clearing)}
		}),
	}
}

// resolver replaces names by indexes.
type resolver struct {
	checker
	indexes map[string]map[string]int
	// declared holds the file's curves and types.
	declared    Grid
	defaultType *RelayType
	imported    bool
	// asWritten leaves a relay without the default type.
	asWritten bool
}

func (r *resolver) learn(table string, names []string) {
	r.indexes[table] = make(map[string]int, len(names))
	for i, name := range names {
		r.indexes[table][name] = i
	}
}

func (r *resolver) find(key, table, name string) int {
	index, found := r.indexes[table][name]
	r.need(name != "", key, "is missing")
	if !found {
		r.need(false, key, fmt.Sprintf("there is no %s named %q", table, name))
	}
	return index
}

// busOf starts on an entry, and finds its bus.
func (r *resolver) busOf(table, name, bus string) int {
	r.table, r.name = table, name
	return r.find("bus", "bus", bus)
}

func (r *resolver) duration(key, text string) time.Duration {
	value, err := time.ParseDuration(text)
	if err != nil {
		r.need(false, key, fmt.Sprintf("%q is not a time such as \"4ms\"", text))
	}
	return value
}

func (f *file) grid(folder string, asWritten bool) (*Grid, error) {
	r := &resolver{indexes: map[string]map[string]int{}, asWritten: asWritten}
	r.learn("bus", each(f.Buses, func(b Bus) string { return b.Name }))
	r.learn("conductor", each(f.Conductors, func(c Conductor) string { return c.Name }))
	r.learn("line", each(f.Lines, func(l lineEntry) string { return l.Name }))
	r.learn("feeder", each(f.Feeders, func(f Feeder) string { return f.Name }))
	r.declare(f, folder)
	g := &Grid{
		RelayTypes: r.declared.RelayTypes, Curves: r.declared.Curves, Marks: f.Imported.Marks, ImportVersion: f.Imported.Version,
		Groundings: each(f.Groundings, func(e groundingEntry) Grounding { e.Bus = r.busOf("grounding", e.Name, e.BusName); return e.Grounding }),
		Islands:    each(f.Islands, r.island),
		Name:       f.Name, Limits: f.Limits, LeftOut: f.LeftOut, Assumed: f.Assumed, Buses: f.Buses, Conductors: f.Conductors, Feeders: f.Feeders,
		Sources:      each(f.Sources, func(e sourceEntry) Source { e.Bus = r.busOf("source", e.Name, e.BusName); return e.Source }),
		Sites:        each(f.Sites, r.site),
		Loads:        each(f.Loads, r.load),
		Shunts:       each(f.Shunts, r.shunt),
		Lines:        each(f.Lines, r.line),
		Transformers: each(f.Transformers, r.transformer),
		Relays:       each(f.Relays, r.relay),
		Transfers:    each(f.Transfers, r.transfer),
	}
	if asWritten {
		g.DefaultType = f.DefaultType
	}
	return g, r.err
}

func lists[Pair ~[2]T, T any](pairs []Pair) [][]T {
	return each(pairs, func(pair Pair) []T { return []T{pair[0], pair[1]} })
}

func pairs[Pair ~[2]T, T any](r *resolver, key string, lists [][]T) []Pair {
	return each(lists, func(list []T) (pair Pair) {
		if len(list) != 2 {
			r.needf(false, key, "%v must be a pair", list)
			return pair
		}
		return Pair{list[0], list[1]}
	})
}

func (r *resolver) site(e siteEntry) Site {
	if e.Bus = r.busOf("site", e.Name, e.BusName); e.LegNodes != nil {
		e.Leg = &pairs[Leg](r, "leg", [][]Node{e.LegNodes})[0]
	}
	return e.Site
}

func (r *resolver) load(e loadEntry) Load {
	e.Bus = r.busOf("load", e.Name, e.BusName)
	e.Legs = pairs[Leg](r, "legs", e.LegNodes)
	if r.need(e.GivenKW != nil, "kw", "is missing"); e.GivenKW != nil {
		e.KW = *e.GivenKW
	}
	return e.Load
}

func (r *resolver) shunt(e shuntEntry) Shunt {
	e.Bus = r.busOf("shunt", e.Name, e.BusName)
	e.Legs = pairs[Leg](r, "legs", e.LegNodes)
	return e.Shunt
}

func (r *resolver) line(e lineEntry) Line {
	r.table, r.name = "line", e.Name
	e.From, e.To = r.find("from", "bus", e.FromName), r.find("to", "bus", e.ToName)
	e.Conductor = r.find("conductor", "conductor", e.ConductorName)
	return e.Line
}

func (r *resolver) transformer(e transformerEntry) Transformer {
	e.Windings = each(e.Entries, func(w windingEntry) Winding {
		w.Bus = r.busOf("transformer", e.Name, w.BusName)
		w.Legs = pairs[Leg](r, "legs", w.LegNodes)
		return w.Winding
	})
	return e.Transformer
}

func (r *resolver) island(e islandEntry) Island {
	r.table, r.name = "island", e.Name
	e.Feeder, e.Boundary = r.find("feeder", "feeder", e.FeederName), r.find("boundary", "line", e.BoundaryName)
	e.Bus = r.find("bus", "bus", e.BusName)
	return e.Island
}

func (r *resolver) transfer(e transferEntry) Transfer {
	r.table, r.name = "transfer", e.Name
	e.From, e.To = r.find("from", "feeder", e.FromName), r.find("to", "feeder", e.ToName)
	e.Open, e.Close = r.find("open", "line", e.OpenName), r.find("close", "line", e.CloseName)
	return e.Transfer
}
