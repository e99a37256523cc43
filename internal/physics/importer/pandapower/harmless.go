package pandapower

import (
	"path"
	"slices"
	"strings"
)

// This file is all that may be passed over unread. docs/reference/pandapower.md is generated from it.

// harmlessEntries are the net's tables and values that describe no equipment.
//
// The net's own entries above hold results and readings of earlier studies, costs and limits for a dispatch, labels, drawings, the
// per-unit base, and libraries whose values each element repeats. `user_pf_options` only steers pandapower's solver, except for
// `switch_rx_ratio`.
//
//reference:pandapower What is passed over
var harmlessEntries = strings.Fields(`
	res_* _* converged OPF_converged pf_converged measurement
	CGMES report_container
	poly_cost pwl_cost q_capability_*
	std_types sn_mva
	group substation output_writer line_geodata
	characteristic *_characteristic_table *_characteristic_spline`)

// harmlessColumns are by table, or by pattern of tables.
var harmlessColumns = map[string][]string{
	// Labels, drawings, and what steers a load flow or a dispatch, with those that the converters from CIM, PowerFactory and UCTE add.
	// Limits on power do count where the element is `controllable`.
	"*": strings.Fields(`
		name std_type type zone geo coords note* comment* description uuid equipment origin_* subnet voltLvl substation profile phys_type
		pf_* folder_id *_idx dist_* *_eur
		min_vm_pu max_vm_pu min_p_mw max_p_mw min_q_mvar max_q_mvar max_loading_percent controllable slack_weight
		curve_style reactive_capability_curve id_q_capability_characteristic id_characteristic_table
		*_id *_id_?v terminal terminal_* cim_topnode Busbar_name *Region_name tapchanger*_class
		referencePriority governorSCD sVCControlMode RegulatingControl.*
		sernum chr_name for_name site grid substat sta_ctrl order section ?_disp_m* amica_name ucte_country`),
	// Its power in an earlier load flow.
	"ext_grid": strings.Fields(`p_mw q_mvar`),
	// Ratings for steady load.
	"line": strings.Fields(`max_i_ka df`),
	// A rating for steady load.
	"switch": strings.Fields(`in_ka`),
	// A rating, a load flow's aim, IEC 60909's corrections, and the place of the magnetising branch.
	"trafo*": strings.Fields(`df tap_set_vm_pu oltc pt_percent leakage_*_ratio_hv`),
	// Its power is given directly, and in a fault every load is a constant impedance.
	"*load": strings.Fields(`cos_phi const_*_percent pnight cNrCust cPrCust UtilFactor cSmax cSav ccosphi`),
	// They steer a load flow, or enter only IEC 60909's corrections.
	"gen": strings.Fields(`vm_pu slack cos_phi pg_percent power_station_trafo`),
	// The proof covers every output up to the rating.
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
