package cyme

import (
	"maps"
	"regexp"
	"slices"
	"strings"
)

// This file is all that may be passed over with no note.

func anyOf(patterns ...string) *regexp.Regexp {
	return regexp.MustCompile(`(?i)^(` + strings.ReplaceAll(strings.Join(strings.Fields(strings.Join(patterns, " ")), "|"), "*", ".*") + `)$`)
}

var harmlessColumns = anyOf(
	// Labels, and the state of CYME's editor.
	`id eqid equipmentid shuntcapacitorid format devicenumber networkid headnodeid comments description favorite flags initfromequipflags manufacturer model
	 zoneid structureid ownerid environmentid subnetworkid user* customertype year loadmodelname *priority lock* rc nstatus`,
	// Drawings, and the side from which a symmetrical device is drawn.
	`coord* tag* symbol* *nodeindex connectorindex fromnodeid bus* width`,
	// Reliability, automation and harmonics.
	`*failrate *repairtime majorfailureproportion stuckprobability switchtime remotecontrolled automated sensormode strategic
	 restorationmode bypassonrestoration faultindicator reversible *harmonic*`,
	// Ratings and limits, which change no current.
	`amps* mva* *rating kva_* selfcooledkva* regulationrange* kvll *voltagelimit ratedvoltage basemva withstand*`,
	// What a stated impedance was worked out from.
	`phasecondid neutralcondid condid_* spacingid frequency temperature* kcmil size* materialid constructiontype numberofstrands outsidearea
	 nbneutrals nbphasespercircuit insulationtype txfoconnection`,
	// Settings that the planner replaces, and controls that are named in a note of their own.
	`tcc* *pickup alternate *bandwidth* ct ctphase ctconnection pt voltageoverride* revmode revtreshold revvset* rset* xset* vset* *forwardvoltage* *reverse*`,
)

// harmlessTables draw, label, classify, or time a tap changer.
var harmlessTables = anyOf(`headnodes node.connector intermediate.nodes subnetwork* *tag* auto.tap.changing* customer.class load.model.information`)

// noteUnread names each column of a device or its equipment that holds something which nothing has read, and each such table.
// A row of a library, which starts with its ID, counts only where a device names it.
func (b *builder) noteUnread() {
	isBlank := func(cell string) bool { return strings.Trim(cell, "0.") == "" || strings.EqualFold(cell, "NONE") }
	for _, table := range slices.Sorted(maps.Keys(b.tables)) {
		if harmlessTables.MatchString(table) {
			continue
		}
		filled := map[string]bool{}
		for _, r := range b.tables[table] {
			for i, cell := range r.cells[:min(len(r.cells), len(r.columns))] {
				if (r.used || r.columns[0] != "id") && !isBlank(cell) {
					filled[r.columns[i]] = true
				}
			}
		}
		maps.DeleteFunc(filled, func(column string, _ bool) bool {
			return b.asked[[2]string{table, column}] || harmlessColumns.MatchString(column)
		})
		if len(filled) > 0 {
			b.NoteInFull("these columns of the export hold values, and are not read", "["+table+"] "+strings.Join(slices.Sorted(maps.Keys(filled)), " "))
		}
	}
}
