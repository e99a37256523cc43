package main

import (
	"fmt"

	"github.com/pelletier/go-toml/v2"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/manual/page"
)

func init() {
	keys := func(structure string, only ...string) page.Block {
		return page.Keys("physics/grid."+structure, "toml", only...)
	}
	declare("grid", "The grid file",
		page.Text("[Modelling a feeder](../grid.md) explains the ideas. There are two whole samples: "+page.Link("internal/physics/grid/testdata/v1.toml")+
			" has two plain feeders, and "+page.Link("internal/physics/grid/testdata/v1-types.toml")+" has relay types, reclosers and an island."),
		keys("file", "version", "name", "left_out", "assumed", "default_type", "imported"),
		page.Section("Limits", page.Text("`[limits]` states the conditions under which a plan must hold."), keys("Limits"), defaultLimits),
		page.Section("The network",
			page.Text("A bus has the nodes that something connects to: 0 is ground, 1 to 3 are the phases, and 4 to 15 are star points that are not solidly grounded. "+
				"Equipment shares a star point only if it names the same node. "+
				"A leg is a pair of nodes, so a grounded wye is `[[1,0],[2,0],[3,0]]` and a delta is `[[1,2],[2,3],[3,1]]`."),
			page.Section("bus", keys("Bus")),
			page.Section("conductor", keys("Conductor")),
			page.Section("line", page.Text("A line may also be a cable, a switch or a series reactor."), keys("lineEntry")),
			page.Section("transformer", page.Text("A transformer is a bank of like single-phase units. A regulator is one on a fixed tap."), keys("transformerEntry")),
			page.Section("transformer.winding", keys("windingEntry")),
			page.Section("source", page.Text("A source is the transmission grid, as it is seen from a bus."), keys("sourceEntry")),
			page.Section("load", page.Text("A load is a constant impedance."), keys("loadEntry")),
			page.Section("shunt", page.Text("A shunt is a capacitor, a reactor or a neutral impedance."), keys("shuntEntry")),
			page.Section("grounding", page.Text("A grounding bank is a path for zero sequence alone."), keys("groundingEntry"))),
		page.Section("Feeders, sites and switches",
			page.Section("feeder", keys("Feeder")),
			page.Section("relay", keys("relayEntry")),
			page.Section("site", keys("siteEntry")),
			page.Section("transfer", keys("transferEntry")),
			page.Section("island", keys("islandEntry")),
			page.Section("trips", page.Text("A site's or an island's own protection has levels per unit of its rating. One that is left out is off."),
				page.Keys("physics/protection.SourceTrips", "toml"))),
		page.Section("Relay types", page.Text("A `[[relay_type]]` says what a make of relay offers. Whatever it leaves out is taken to be the worst."), keys("typeEntry")),
		page.Section("Settings", page.Text("A relay's `fixed` is one group of settings:"), page.Keys("physics/protection.Settings", "toml"),
			page.Text("Each element operates at the earliest of its curve, its stages and its backstop:"), page.Keys("physics/protection.Element", "toml"),
			page.Text("`reclosing` has these keys:"), page.Keys("physics/protection.Reclosing", "toml")),
		page.Section("Curves", page.Text("At M times its pickup, a built-in curve operates after `tms × (A / (M^p − 1) + B) + adder_s` seconds. M stops growing at `flat_at`."),
			page.Rows([]string{"Curve", "A", "B", "p", "`tms` on the type `default`"}, protection.BuiltIn(), curveRow),
			page.Text("A `[[curve]]` adds a tabulated one:"), keys("curveEntry")),
		page.Section("Fuses"),
		page.Section("What is refused"))
}

func defaultLimits(w *page.Writer) {
	text, err := toml.Marshal(grid.DefaultLimits())
	if err != nil {
		w.Failf("%v", err)
	}
	page.Text("These are the defaults:\n\n```toml\n" + string(text) + "```")(w)
}

func curveRow(curve protection.Curve) []string {
	a, b, p := curve.Constants()
	offered := "Not offered"
	if offer := grid.DefaultType().Offer(curve); offer != nil {
		offered = offer.TMS.String()
	}
	return []string{page.Code(string(curve)), fmt.Sprint(a), fmt.Sprint(b), fmt.Sprint(p), offered}
}
