package importer

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

const (
	// A link of this many times a transformer's rated current is the smallest that rides through inrush and cold load.
	leastFusingRatio = 1.25
	// A transformer that needs a link above this has a relay of its own, in practice.
	largestLinkA = 65

	secondaryReason = "it is the secondary of service transformer "
)

// protectTransformers gives each large service transformer with no link stated a relay of its own, if
// relays may be added, or else the smallest link that suits it. A line's relays must wait for either.
//
// Step 1. A service transformer with no stated link gets the smallest that carries 1.25 times its rating. If that is above 65 A, and
// `--relays` is not given, it gets a relay of its own, and its secondary is named as left out.
//
//reference:import Fitting
func (f *fitter) protectTransformers() (changed bool) {
	network := *f.Grid
	network.Relays = nil
	guard := f.protectors(f.Relays)
	for _, part := range network.Parts() {
		for _, service := range part.Services() {
			t := &f.Transformers[service.Transformer]
			neededA := leastFusingRatio * f.RatedA(t)
			if t.Link != "" || guard[service.Bus] == grid.None || 2*f.RatedA(t) <= 25 || f.levelKV <= grid.LowVoltageKV {
				continue
			}
			alone := !slices.ContainsFunc(f.Transformers, func(other grid.Transformer) bool {
				return other.Name != t.Name && slices.ContainsFunc(other.Windings, func(w grid.Winding) bool { return slices.Contains(service.Buses, w.Bus) })
			})
			if f.mayAdd && neededA > largestLinkA && alone {
				t.Service = new(false)
				for _, line := range service.Lines {
					f.Lines[line].Unprotected = secondaryReason + t.Name
				}
				f.own = append(f.own, grid.Relay{Name: t.Name, Line: f.SwitchBefore(service.Bus, service.Transformer)})
			} else if link := protection.LinkFor(neededA); link != f.LinkOf(t) {
				t.Link = link
				f.Note("so that relays can wait for them, these transformers' links are taken to be the smallest that suit", fmt.Sprintf("%s %s", t.Name, link))
			}
			changed = true
		}
	}
	return changed
}

// takeServiceLinks makes a standard link on a switch that feeds only a service transformer that transformer's own.
func takeServiceLinks(d *draft.Draft, t *tree) {
	network, fed := *d.Grid, map[int][]grid.Service{}
	network.Relays = nil
	for _, part := range network.Parts() {
		for _, service := range part.Services() {
			fed[service.Bus] = append(fed[service.Bus], service)
		}
	}
	buses, kva := t.sumBeyond(func(int) float64 { return 1 }), through(d.Grid, t)
	keep(&d.Relays, func(_ int, r *grid.Relay) bool {
		far, link := t.beyond[r.Line], d.Links[r.Name]
		if link == "" || r.Fixed == nil || far == grid.None || len(fed[far]) != 1 || d.Lines[r.Line].LengthKm > draft.JumperKm {
			return true
		}
		service := fed[far][0]
		bank := &d.Transformers[service.Transformer]
		alone := int(buses[far]) == 1+len(service.Buses) && slices.ContainsFunc(service.Buses, func(bus int) bool { return kva[bus] == kva[far] })
		if !alone || bank.Link != "" {
			return true
		}
		bank.Link = link
		d.Note("these fuses are their service transformers' links", r.Name)
		return false
	})
}

// readServices takes the listed lines for service transformers. No relay need cover them, or what they feed.
func readServices(d *draft.Draft, t *tree, path string) error {
	lines, behind := lineNames(d), make([]string, len(d.Buses))
	err := eachRow(path, "line", func(row sheet.Row, _ string) {
		line, found := lines.find(row, "line")
		switch {
		case !found:
		case t.beyond[line] == grid.None:
			row.Failf("line", "a service must be the only way to what it feeds")
		default:
			behind[t.beyond[line]] = d.Lines[line].Name
			d.Note("these lines stand for service transformers, so no relay is proven to clear a fault behind them, or to wait for their links", d.Lines[line].Name)
		}
	})
	for _, bus := range t.order {
		if parent := t.parent[bus]; parent != grid.None && behind[parent] != "" {
			behind[bus] = behind[parent]
		}
	}
	for i, line := range d.Lines {
		if service := cmp.Or(behind[line.From], behind[line.To]); service != "" {
			d.Lines[i].Unprotected = secondaryReason + service
		}
	}
	return err
}
