package pandapower

import (
	"path"
	"slices"
	"strings"
)

// This file is all that may be passed over unread. docs/pandapower.md repeats it, and a test keeps the two alike.

// harmlessEntries are the net's tables and values that describe no equipment.
var harmlessEntries = strings.Fields(`
	res_* _* converged OPF_converged measurement
	poly_cost pwl_cost q_capability_*
	std_types sn_mva
	group substation output_writer line_geodata
	characteristic *_characteristic_table *_characteristic_spline`)

// harmlessColumns are by table, or by pattern of tables.
var harmlessColumns = map[string][]string{
	"*": strings.Fields(`
		name std_type type zone geo coords note* comment* description uuid equipment origin_* subnet voltLvl substation profile phys_type
		pf_* folder_id *_idx dist_* *_eur
		min_vm_pu max_vm_pu min_p_mw max_p_mw min_q_mvar max_q_mvar max_loading_percent controllable slack_weight
		curve_style reactive_capability_curve id_q_capability_characteristic id_characteristic_table`),
	"line":    strings.Fields(`max_i_ka df`),
	"switch":  strings.Fields(`in_ka`),
	"trafo*":  strings.Fields(`df tap_set_vm_pu oltc pt_percent leakage_*_ratio_hv`),
	"*load":   strings.Fields(`sn_*mva cos_phi const_*_percent`),
	"gen":     strings.Fields(`vm_pu slack cos_phi pg_percent power_station_trafo`),
	"storage": strings.Fields(`soc_percent min_e_mwh max_e_mwh`),
}

func matchesAny(patterns []string, name string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		matches, _ := path.Match(pattern, name)
		return matches
	})
}

func harmlessColumn(table, column string) bool {
	for tables, columns := range harmlessColumns {
		if matchesAny([]string{tables}, table) && matchesAny(columns, column) {
			return true
		}
	}
	return false
}
