package grid

import (
	"cmp"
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
		Version: Version, Name: g.Name, Limits: g.Limits,
		Feeders: g.Feeders, Conductors: g.Conductors, Buses: g.Buses,
		Sources: each(g.Sources, func(s Source) sourceEntry { return sourceEntry{s, bus(s.Bus)} }),
		Sites:   each(g.Sites, func(s Site) siteEntry { return siteEntry{s, bus(s.Bus)} }),
		Loads:   each(g.Loads, func(l Load) loadEntry { return loadEntry{l, bus(l.Bus)} }),
		Shunts:  each(g.Shunts, func(s Shunt) shuntEntry { return shuntEntry{s, bus(s.Bus)} }),
		Lines: each(g.Lines, func(l Line) lineEntry {
			return lineEntry{l, bus(l.From), bus(l.To), g.Conductors[l.Conductor].Name}
		}),
		Transformers: each(g.Transformers, func(t Transformer) transformerEntry {
			return transformerEntry{t, each(t.Windings, func(w Winding) windingEntry { return windingEntry{w, bus(w.Bus)} })}
		}),
		Transfers: each(g.Transfers, func(t Transfer) transferEntry {
			return transferEntry{t, g.Feeders[t.From].Name, g.Feeders[t.To].Name, g.Lines[t.Open].Name, g.Lines[t.Close].Name}
		}),
		Relays: each(g.Relays, func(r Relay) relayEntry {
			entry := relayEntry{r, g.Feeders[r.Feeder].Name, g.Lines[r.Line].Name, r.SwitchTime.String(), ""}
			if r.Dwell != 0 {
				entry.DwellText = r.Dwell.String()
			}
			return entry
		}),
	}
}

// resolver replaces names by indexes.
type resolver struct {
	checker
	indexes map[string]map[string]int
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

func (f *file) grid() (*Grid, error) {
	r := &resolver{indexes: map[string]map[string]int{}}
	r.learn("bus", each(f.Buses, func(b Bus) string { return b.Name }))
	r.learn("conductor", each(f.Conductors, func(c Conductor) string { return c.Name }))
	r.learn("line", each(f.Lines, func(l lineEntry) string { return l.Name }))
	r.learn("feeder", each(f.Feeders, func(f Feeder) string { return f.Name }))
	g := &Grid{
		Name: f.Name, Limits: f.Limits, Buses: f.Buses, Conductors: f.Conductors, Feeders: f.Feeders,
		Sources:      each(f.Sources, func(e sourceEntry) Source { e.Bus = r.busOf("source", e.Name, e.BusName); return e.Source }),
		Sites:        each(f.Sites, func(e siteEntry) Site { e.Bus = r.busOf("site", e.Name, e.BusName); return e.Site }),
		Loads:        each(f.Loads, func(e loadEntry) Load { e.Bus = r.busOf("load", e.Name, e.BusName); return e.Load }),
		Shunts:       each(f.Shunts, func(e shuntEntry) Shunt { e.Bus = r.busOf("shunt", e.Name, e.BusName); return e.Shunt }),
		Lines:        each(f.Lines, r.line),
		Transformers: each(f.Transformers, r.transformer),
		Relays:       each(f.Relays, r.relay),
		Transfers:    each(f.Transfers, r.transfer),
	}
	return g, r.err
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
		return w.Winding
	})
	return e.Transformer
}

func (r *resolver) relay(e relayEntry) Relay {
	r.table, r.name = "relay", e.Name
	e.Feeder, e.Line = r.find("feeder", "feeder", e.FeederName), r.find("line", "line", e.LineName)
	r.need(e.SwitchTimeText != "" || e.Groups <= 1, "switch_time", "is missing")
	e.SwitchTime = r.duration("switch_time", cmp.Or(e.SwitchTimeText, "0"))
	e.Dwell = r.duration("dwell", cmp.Or(e.DwellText, "0"))
	return e.Relay
}

func (r *resolver) transfer(e transferEntry) Transfer {
	r.table, r.name = "transfer", e.Name
	e.From, e.To = r.find("from", "feeder", e.FromName), r.find("to", "feeder", e.ToName)
	e.Open, e.Close = r.find("open", "line", e.OpenName), r.find("close", "line", e.CloseName)
	return e.Transfer
}
