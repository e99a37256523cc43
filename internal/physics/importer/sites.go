package importer

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

// readSites adds a list's sites, each in place of any that the model has of that name.
//
// `site`, `bus`, `kva` and `kind` are required. `kind` is `solar`, `wind`, `battery` or `machine`. `control` is `nameplate` (the
// default), `permit` or `report`. `phase` is `abc` (the default), `a`, `b` or `c`.
//
//reference:import The list of sites
func readSites(d *draft.Draft, options Options) error {
	buses := namesOf(d, "bus", d.Buses, func(b grid.Bus) string { return b.Name })
	sites := namesOf(d, "site", d.Sites, func(s grid.Site) string { return s.Name })
	phases := make([][3]bool, len(d.Buses))
	if options.SiteList != "" {
		for _, part := range d.Parts() {
			network := fault.NewNetwork(part)
			for _, bus := range part.Buses {
				phases[bus] = network.Phases(bus)
			}
		}
	}
	replaced := map[string]bool{}
	err := eachRow(options.SiteList, "site bus kind kva", func(row sheet.Row, name string) {
		bus, _ := buses.find(row, "bus")
		row.Name("kind") // no kind is assumed
		site := grid.Site{
			Name: name, Bus: bus, KV: d.Buses[bus].KV, KVA: row.Positive("kva"), Control: row.Choice("control", grid.Nameplate, grid.Permit, grid.Report),
			Kind: grid.Kind(row.Choice("kind", string(grid.Solar), string(grid.Wind), string(grid.Battery), string(grid.Machine))),
		}
		if phase := slices.Index([]string{"abc", "a", "b", "c"}, row.Choice("phase", "abc", "a", "b", "c")); phase > 0 {
			site.Leg, site.KV = &grid.Leg{grid.Node(phase), grid.Ground}, draft.Round(site.KV/math.Sqrt(3))
		}
		for _, node := range site.Nodes() {
			if node != grid.Ground && !phases[bus][node-grid.A] {
				row.Failf("phase", "the bus has no phase %c", 'a'+node-grid.A)
			}
		}
		readSource(d, row, &site, options)
		key := sites.resolve(row, "site", name)
		if own, classed := d.Classed[key]; classed && len(d.Twins("site", name)) == 0 {
			key = draft.Key(own)
		}
		if i, replaces := sites.index[key]; replaces {
			if replaced[key] {
				row.Failf("site", "an earlier row gives the model's %s too", d.Sites[i].Name)
			}
			if draft.Key(name) != draft.Key(d.Sites[i].Name) { // it was numbered, or has its class
				site.Name = d.Sites[i].Name
			}
			delete(d.LegOf, d.Sites[i].Name)
			replaced[key], d.Sites[i] = true, site
		} else {
			d.Sites = append(d.Sites, site)
		}
	})
	d.Sites = slices.DeleteFunc(d.Sites, func(s grid.Site) bool { return replaced[draft.Key(d.LegOf[s.Name])] })
	return err
}

// An inverter may have `limit_pu`, and a `support` of `no` if its fault current follows its output. A machine has `x_pu` and `r_pu`.
// If it is grounded it has `x0_pu` and `r0_pu` too, which include three times its neutral's impedance. Wind with `x_pu` is of type
// 3.
//
//reference:import The list of sites
func readSource(d *draft.Draft, row sheet.Row, site *grid.Site, options Options) {
	if site.Kind != grid.Machine && (site.Kind != grid.Wind || !row.Filled("x_pu")) {
		if row.Filled("limit_pu") {
			site.LimitPU = row.Positive("limit_pu")
		} else {
			site.LimitPU = d.AssumeLimit(options.Supplied, site.Name)
		}
		site.Support = !row.Filled("support") || row.Bool("support")
		return
	}
	if !row.Filled("x_pu") {
		d.Applies(draft.MachineReactance, site.Name)
	}
	site.XPU, site.RPU, site.X0PU = positiveOr(row, "x_pu", options.MachineXPU), between(row, "r_pu", 0, 0, 100), between(row, "x0_pu", 0, 0, 100)
	site.R0PU = between(row, "r0_pu", 0, 0, 1e6)
	if site.XPU == 0 {
		row.Failf("x_pu", "a machine needs its subtransient reactance, here or with --machine-reactance")
	}
}

// addIslands lets each grid-forming battery supply its feeder, once the feeder's first line is isolated.
func addIslands(d *draft.Draft, t *tree) {
	const noBankPU = 1e6
	guard := t.protectors(d.Relays)
	for _, site := range d.Sites {
		former, forms := d.GridForming[draft.Key(site.Name)]
		if !forms || site.Kind != grid.Battery {
			continue
		}
		if guard[site.Bus] == grid.None {
			d.LeaveOut("as it is on no feeder", "the island of "+site.Name)
			continue
		}
		head := d.Relays[t.head(d, guard, guard[site.Bus])]
		island := grid.NewIsland(site.Name, head.Feeder, head.Line, site.Bus, site.KVA, site.KV)
		island.Site, island.LimitPU = site.Name, cmp.Or(draft.Round(former.LimitA/site.RatedA()), site.LimitPU)
		if island.RPU, island.XPU = cmp.Or(former.RPU, island.RPU), cmp.Or(former.XPU, island.XPU); former.Ungrounded {
			island.X0PU = noBankPU
		} else {
			d.Note(fmt.Sprintf("in its island, a battery in wye is taken to be grounded through %g pu", island.X0PU), site.Name)
		}
		if share := island.LimitPU; share < 1 { // it is as good as a smaller battery behind the same ohms
			island.KVA, island.LimitPU = draft.Round(share*island.KVA), 1
			island.RPU, island.XPU, island.X0PU = share*island.RPU, share*island.XPU, share*island.X0PU
		}
		d.Islands = append(d.Islands, island)
	}
}
