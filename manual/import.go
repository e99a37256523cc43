package main

import (
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/importer/cim"
	"github.com/epochrelay/epochrelay/internal/physics/importer/script"
	"github.com/epochrelay/epochrelay/manual/page"
)

func init() {
	declare("import", "Importing: flags, lists and fitting",
		page.Text("[Importing a feeder](../import.md) gives the steps. These rules hold for [OpenDSS](opendss.md), [CYME](cyme.md), [CIM](cim.md) and [pandapower](pandapower.md) alike."),
		page.Section("Errors and notes"),
		page.Section("Missing data"),
		page.Section("Lists"),
		page.Section("The list of relays"),
		page.Section("The list of sites"),
		page.Section("Services and transfers"),
		page.Section("The list of curves"),
		page.Section("Proposed relays"),
		page.Section("Fault resistance and damage"),
		page.Sorted("Fitting", page.Text("If there is no plan, `import` alters what neither the model nor you gave, and gives up as little as it can.")),
		page.Section("Fire risk"),
		page.Section("Importing again, and several models", prose("importing-again")),
		page.Section("Edits that are kept"),
		page.Section("CSV files", page.Text("These rules hold for every table that epochrelay reads or writes.")))

	declare("opendss", "OpenDSS models",
		page.Text("`import` and `faults` run a master file and all that it redirects to. "+
			"Every class, command, option and property is used, is listed below as passed over, or is an error with its place."),
		page.Section("The language"),
		page.Section("The network"),
		page.Section("Sites"),
		page.Section("Loads"),
		page.Section("Protective devices"),
		page.Section("What is refused", page.Text("A model is also refused for whatever [a grid](grid.md#what-is-refused) is.")),
		page.Section("Where it differs from OpenDSS", page.Text("In these cases the script's meaning is plain, and OpenDSS does something else.")),
		page.Section("What is passed over", page.Rows([]string{"Of", "Names", "Why it cannot matter"}, script.HarmlessList(), harmlessRow)),
		page.Section("Validation", page.Text("[The journal](../../journal/other-solvers.md) has the commands and results of longer comparisons.")))

	declare("cyme", "CYME exports",
		page.Text("`import` and `faults` read CYME's text export, in SI or imperial units. Name its network file, and keep its equipment and load files in the same folder."),
		page.Section("What is read"),
		page.Section("What is refused"),
		page.Section("Validation",
			page.Text("The reader was written from public exports of CYME 5 and 8 and from public converters, without CYME's manual, and was not compared with CYME's own results. "+
				"The converters disagree on the numbers for a transformer's connection. No real export at hand had a fuse, a recloser, a cable section, a generator or imperial units. Those units are as one converter has them. "+
				"[The journal](../../journal/other-solvers.md#cyme-exports) compares three IEEE feeders with their OpenDSS twins.")))

	declare("cim", "CIM files",
		page.Text("`import` and `faults` read the distribution profile of CIM XML, as GridAPPS-D and CIMHub publish it: CIM100, in one `.xml` file, in volts and watts. "+
			"Every class, and every attribute of the equipment, is used, is listed below as passed over, or is an error with its place."),
		page.Section("What is read"),
		page.Section("What is refused"),
		page.Section("What is passed over", page.Rows([]string{"Classes", "Attributes", "Of", "Why they cannot matter"}, cim.HarmlessList(), func(h cim.Harmless) []string {
			return []string{page.Code(strings.Fields(h.Classes)...), page.Code(strings.Fields(h.Attributes)...), page.Code(strings.Fields(h.Of)...), h.Why}
		})),
		page.Section("Validation",
			page.Text("[The journal](../../journal/reading-cim.md) compares public files with OpenDSS. All came from OpenDSS's exporter, and none from a utility's own system."),
			page.Text("That exporter drops a switch's impedance, the tap of a transformer that has no control, the earth model, a generator's reactance, a source's ideal model or own frequency, and any change of phase along a line. "+
				"The file shows none of these losses, so import the OpenDSS model itself if you have it.")))

	declare("pandapower", "pandapower files",
		page.Text("`import` and `faults` read what `pandapower.to_json` writes, from version 2 on. "+
			"Every table, and every filled cell of an element in service, is used, refused, or listed below as passed over. "+
			"To keep a column of your own, start its name with `note`."),
		page.Text("IEC 60909's voltage factor and impedance corrections are not applied, so pandapower's maximum case is up to about 10% higher. "+
			"The grid's `min_source_pu` and `max_source_pu` take their place. [The journal](../../journal/other-solvers.md) compares the two programs."),
		page.Section("What is read"),
		page.Section("What is refused"),
		page.Section("Zero sequence of transformers"),
		page.Section("What is passed over", harmlessInPandapower))

	declare("faults", "Fault currents",
		page.Text("[`epochrelay faults`](commands.md#epochrelay-faults), the planner and the simulated grid all use one solver."),
		page.Section("Types of fault"),
		page.Section("What is shown"),
		page.Section("Method"),
		page.Section("Inverters"),
		page.Section("Islands"),
		page.Section("Direction"),
		page.Section("Accuracy", page.Text("[The journal](../../journal/other-solvers.md) compares it with published currents, OpenDSS, pandapower and power-grid-model.")))
}

func harmlessRow(group script.Harmless) []string {
	return []string{strings.Replace(group.Of, "*", "any class", 1), page.Code(group.Names), group.Why}
}

func harmlessInPandapower(w *page.Writer) {
	const file = "internal/physics/importer/pandapower/harmless.go"
	page.Rows([]string{"Table", "Columns", "Why they cannot matter"}, w.Elements(file, "harmlessColumns"), func(e page.Element) []string {
		return []string{page.Code(e.Key), page.Code(e.Words...), e.Comment}
	})(w)
	page.Text("Of the net's own entries: " + page.Code(w.Words(file, "harmlessEntries")...) + ".")(w)
}
