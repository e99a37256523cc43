package cyme

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// item is the name by which the user can leave a row out, or "".
//
// `--leave-out section.NAME` takes out a section with all that is on it. `device.NAME` takes out a load, a site or another device,
// whose section stays. A fuse, a breaker or a recloser is then a plain switch.
//
//reference:cyme What is refused
func (r *row) item() string {
	isBank := strings.Contains(r.table, "TRANSFORMER") && !strings.Contains(r.table, "GROUNDING")
	isWay := r.table == "SECTION" || slices.Contains(lineTables(), r.table) || slices.Contains(switchTables(), r.table)
	switch section := r.cell("sectionid"); {
	case section == "":
		return ""
	case isBank || isWay:
		return "section." + section
	default:
		return "device." + cmp.Or(r.cell("devicenumber"), section)
	}
}

func (r *row) place() string { return fmt.Sprintf("%s:%d", r.path, r.line) }

// from has what is named next come from a row.
func (b *builder) from(r *row) { b.Reading = &draft.Origin{Place: r.place(), Item: r.item()} }

// dropOmitted takes out the rows that the user leaves out, but for those that are switches too.
func (b *builder) dropOmitted() {
	for _, table := range slices.Sorted(maps.Keys(b.tables)) {
		isSwitch := slices.Contains([]string{breakers, reclosers, fuses}, table)
		b.tables[table] = slices.DeleteFunc(b.tables[table], func(r *row) bool {
			if r.item() == "" {
				return false
			}
			isOmitted := b.Omits(b.supplied, r.item())
			return b.Omits(b.supplied, "section."+r.cell("sectionid")) || (isOmitted && !isSwitch)
		})
	}
}
