package importer

import (
	"encoding/json"
	"maps"
	"math"
	"math/cmplx"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

type (
	cells  = map[string]any
	tables map[string][]cells
)

// smallNet is 110 kV, a 20 kV busbar, and the end of a line.
func smallNet() tables {
	return tables{
		"bus": {
			{"name": "hv", "vn_kv": 110}, {"name": "mv", "vn_kv": 20},
			{"name": "end", "vn_kv": 20, "geo": `{"coordinates": [7.5, 48.25], "type": "Point"}`},
		},
		"ext_grid": {{"bus": 0, "s_sc_max_mva": 1000, "rx_max": 0, "x0x_max": 1}},
		"trafo": {{
			"hv_bus": 0, "lv_bus": 1, "sn_mva": 40, "vn_hv_kv": 110, "vn_lv_kv": 20, "vk_percent": 10, "vkr_percent": 0,
			"vector_group": "Dyn", "shift_degree": 150, "vk0_percent": 7,
		}},
		"line": {{
			"from_bus": 1, "to_bus": 2, "length_km": 4, "parallel": 2,
			"r_ohm_per_km": 0.2, "x_ohm_per_km": 0.1, "r0_ohm_per_km": 0.8, "x0_ohm_per_km": 0.4,
		}},
	}
}

// text lays the tables out as pandapower.to_json does, with a NaN as Python writes it.
func (net tables) text(t testing.TB) string {
	object := cells{"f_hz": 50, "sn_mva": "nan"}
	for name, rows := range net {
		union := cells{}
		for _, row := range rows {
			maps.Copy(union, row)
		}
		columns, index, data := slices.Sorted(maps.Keys(union)), []int{}, make([][]any, len(rows))
		for i, row := range rows {
			index = append(index, i)
			for _, column := range columns {
				data[i] = append(data[i], row[column])
			}
		}
		frame, err := json.Marshal(cells{"columns": columns, "index": index, "data": data})
		require.NoError(t, err)
		object[name] = cells{"_class": "DataFrame", "orient": "split", "_object": string(frame)}
	}
	text, err := json.Marshal(cells{"_class": "pandapowerNet", "_object": object})
	require.NoError(t, err)
	return strings.Replace(string(text), `"nan"`, "NaN", 1)
}

func (net tables) path(t testing.TB) string { return save(t, "net.json", net.text(t)) }

func TestPandapowerCurrentsByHand(t *testing.T) {
	g, _ := read(t, smallNet().path(t), Options{})
	volts, z1, z0 := 20000/math.Sqrt(3), 0.4i+1i+(0.4+0.2i), 0.7i+(1.6+0.8i)
	require.InEpsilon(t, volts/cmplx.Abs(z1), ampsAt(t, g, "end", fault.ABC), 1e-5)
	require.InEpsilon(t, 3*volts/cmplx.Abs(2*z1+z0), ampsAt(t, g, "end", fault.AG), 1e-5)
	require.Equal(t, grid.Bus{Name: "end", KV: 20, X: 7.5, Y: 48.25}, g.Buses[2])
}

func TestVectorGroupsAndTaps(t *testing.T) {
	for group, shifts := range map[string][]float64{"Dyn": {30, 150, 330, -30}, "YNd": {30, 150, 210}, "YNyn": {0, 180}, "Dd": {0, 60}, "Yzn": {150}} {
		for _, shift := range shifts {
			net := smallNet()
			maps.Copy(net["trafo"][0], cells{"vector_group": group, "shift_degree": shift, "tap_side": "hv", "tap_pos": -2, "tap_neutral": 0, "tap_step_percent": 2.5})
			g, _ := read(t, net.path(t), Options{})
			volts := atPeak(g.Parts()[0]).Flow().Voltage(1)[0]
			want := cmplx.Rect(20000/math.Sqrt(3)/0.95, -shift*math.Pi/180)
			require.Less(t, cmplx.Abs(volts-want), 1.0, "%s %g", group, shift)
			require.Equal(t, strings.HasSuffix(group, "n"), ampsAt(t, g, "mv", fault.AG) > 100, group)
		}
	}
}

// In a pandapower file, a missing source strength, zero sequence, vector group, inverter limit or machine reactance is an error that
// names the flag to give.
func TestMissingDataIsNamedWithItsFlag(t *testing.T) {
	net := smallNet()
	delete(net["ext_grid"][0], "s_sc_max_mva")
	delete(net["trafo"][0], "vector_group")
	delete(net["line"][0], "r0_ohm_per_km")
	delete(net["line"][0], "x0_ohm_per_km")
	net["sgen"] = []cells{{"bus": 2, "p_mw": 0.5, "scaling": 0, "type": "WP"}, {"bus": 2, "p_mw": 9, "in_service": false}}
	net["gen"] = []cells{{"bus": 1, "p_mw": 1, "sn_mva": 2}}
	_, _, err := Read(net.path(t), Options{})
	for _, flag := range []string{"--source-mva", "--vector-group", "--line-z0z1", "--inverter-limit, for sgen 0\n", "--machine-reactance"} {
		require.ErrorContains(t, err, flag)
	}
	g, _ := read(t, net.path(t), Options{Supplied: draft.Supplied{SourceMVA: 1000, VectorGroup: "Dyn5", LineZ0Z1: 4, InverterLimitPU: 1.3, MachineXPU: 0.2}})
	require.Equal(t, []grid.Site{
		{Name: "gen 0", Kind: grid.Machine, Bus: 1, KVA: 2000, KV: 20, Control: grid.Nameplate, XPU: 0.2},
		{Name: "sgen 0", Kind: grid.Wind, Bus: 2, KVA: 500, KV: 20, Control: grid.Nameplate, LimitPU: 1.3, Support: true},
	}, g.Sites)
	complete, _ := read(t, smallNet().path(t), Options{})
	require.InEpsilon(t, ampsAt(t, complete, "end", fault.AG), ampsAt(t, g, "end", fault.AG), 1e-5)
}

func TestSwitches(t *testing.T) {
	net := smallNet()
	net["bus"] = append(net["bus"], cells{"name": "coupled", "vn_kv": 20})
	net["line"] = append(net["line"], net["line"][0])
	net["switch"] = []cells{{"bus": 2, "element": 1, "et": "l", "closed": false}, {"bus": 2, "element": 3, "et": "b", "closed": true}}
	g, _ := read(t, net.path(t), Options{})
	single, _ := read(t, smallNet().path(t), Options{})
	require.InEpsilon(t, ampsAt(t, single, "end", fault.ABC), ampsAt(t, g, "coupled", fault.ABC), 1e-3)
	require.InEpsilon(t, ampsAt(t, single, "end", fault.ABC), ampsAt(t, g, "line 1.end", fault.ABC), 1e-3, "a line open at one end is live")

	// An idle transformer still grounds the bus that it hangs on.
	net = smallNet()
	net["trafo"][0]["vector_group"] = "Dy"
	net["trafo"] = append(net["trafo"], smallNet()["trafo"][0])
	net["switch"] = []cells{{"bus": 0, "element": 1, "et": "t", "closed": false}}
	g, _ = read(t, net.path(t), Options{})
	require.InEpsilon(t, 3*20000/math.Sqrt(3)/(2*1.4+0.7), ampsAt(t, g, "mv", fault.AG), 1e-4)
}

// These are errors: extended wards, DC and FACTS elements, phase shifts that are no multiple of 30 degrees, and taps that follow a
// spline. So are values that contradict each other, such as a rated voltage 30% off its bus's, a clock number that is not
// `shift_degree`, or an open switch at no end of its line.
func TestPandapowerErrors(t *testing.T) {
	for want, change := range map[string]func(tables){
		"table xward, index 0: this kind of element changes fault currents": func(n tables) { n["xward"] = []cells{{"bus": 1}} },
		`table line, index 0: to_bus is "7"`:                                func(n tables) { n["line"][0]["to_bus"] = 7 },
		`length_km must be a number, not "4 km"`:                            func(n tables) { n["line"][0]["length_km"] = "4 km" },
		"not a multiple of 30":                                              func(n tables) { n["trafo"][0]["shift_degree"] = 4 },
		`vector group "zzn" is not supported`:                               func(n tables) { n["trafo"][0]["vector_group"] = "Zzn" },
		"the vector group Dyn11 means 330":                                  func(n tables) { n["trafo"][0]["vector_group"] = "Dyn11" },
		"vn_hv_kv is 110000, but its bus hv is at 110 kV":                   func(n tables) { n["trafo"][0]["vn_hv_kv"] = 110000 },
		"need a winding with N":                                             func(n tables) { maps.Copy(n["trafo"][0], cells{"vector_group": "Dy", "rn_ohm": 10}) },
		"tap_pos is 12, outside -9 to 9": func(n tables) {
			maps.Copy(n["trafo"][0], cells{"tap_pos": 12, "tap_neutral": 0, "tap_min": -9, "tap_max": 9})
		},
		"tap_side must be one of":                    func(n tables) { maps.Copy(n["trafo"][0], cells{"tap_pos": 2, "tap_neutral": 0, "tap_step_percent": 1}) },
		"follows a table":                            func(n tables) { n["trafo"][0]["tap_dependency_table"] = true },
		"joins bus hv at 110 kV to bus end at 20 kV": func(n tables) { n["line"][0]["from_bus"] = 0 },
		"parallel must be above zero":                func(n tables) { n["line"][0]["parallel"] = 0 },
		"length_km must not be negative":             func(n tables) { n["line"][0]["length_km"] = -4 },
		"s_sc_min_mva is above":                      func(n tables) { n["ext_grid"][0]["s_sc_min_mva"] = 2000 },
		"no element of kind l has the index 5":       func(n tables) { n["switch"] = []cells{{"bus": 1, "element": 5, "et": "l", "closed": false}} },
		"bus 0 is at no end of line 0":               func(n tables) { n["switch"] = []cells{{"bus": 0, "element": 0, "et": "l", "closed": false}} },
		"z_ohm is supported only":                    func(n tables) { n["switch"] = []cells{{"bus": 1, "element": 0, "et": "l", "z_ohm": 1}} },
		"a rating (sn_mva), for gen 0":               func(n tables) { n["gen"] = []cells{{"bus": 1, "p_mw": 0, "xdss_pu": 0.2}} },
		"far above its sn_mva":                       func(n tables) { n["sgen"] = []cells{{"bus": 1, "p_mw": 500, "sn_mva": 0.5, "k": 1.2}} },
		"table earthing, index 0: this kind":         func(n tables) { n["earthing"] = []cells{{"at": 1}} },
		"the curve of the Fuse on line 0 is not read": func(n tables) {
			n["switch"] = []cells{{"bus": 1, "element": 0, "et": "l"}}
			n["protection"] = []cells{{"object": cells{"_class": "Fuse", "_object": `{"switch_index": 0}`}}}
		},
		"no source or external grid is in service": func(n tables) { n["ext_grid"][0]["in_service"] = false },
	} {
		net := smallNet()
		change(net)
		_, _, err := Read(net.path(t), Options{})
		require.ErrorContains(t, err, want)
	}
	_, _, err := Read(save(t, "net.json", "{\n\"a\": 1,\n}"), Options{})
	require.ErrorContains(t, err, "net.json:3: not JSON")
	_, _, err = Read(save(t, "net.json", "{}"), Options{})
	require.ErrorContains(t, err, "not a pandapower network")
}

func TestAColumnThatNothingReadsIsRefusedInEveryTable(t *testing.T) {
	whole := func() tables {
		net := smallNet()
		maps.Copy(net, tables{
			"switch": {{"bus": 1, "element": 0, "et": "l"}}, "impedance": {{"from_bus": 2, "to_bus": 3, "rft_pu": 0.01, "xft_pu": 0.01, "sn_mva": 1}},
			"load": {{"bus": 2, "p_mw": 0.1}}, "asymmetric_load": {{"bus": 2, "p_a_mw": 0.1}}, "ward": {{"bus": 2, "ps_mw": 0.1}}, "shunt": {{"bus": 2, "q_mvar": -0.1}},
			"gen": {{"bus": 2, "sn_mva": 1, "xdss_pu": 0.2}}, "sgen": {{"bus": 2, "sn_mva": 1, "k": 1.2}}, "storage": {{"bus": 2, "sn_mva": 1, "k": 1.2}},
			"asymmetric_sgen": {{"bus": 2, "p_b_mw": 0.1, "k": 1.2}}, "motor": {{"bus": 2, "pn_mech_mw": 0.1, "lrc_pu": 5}},
		})
		net["bus"] = append(net["bus"], cells{"vn_kv": 20})
		return net
	}
	for table := range whole() {
		net := whole()
		net[table][0]["note_owner"] = "north"
		read(t, net.path(t), Options{})
		net[table][0]["earthed"] = false
		_, _, err := Read(net.path(t), Options{})
		require.ErrorContains(t, err, "table "+table+", index 0: earthed = false")
	}
}

func TestPandapowerCases(t *testing.T) {
	for _, c := range []struct {
		file, bus string
		kind      fault.Type
		outage    bool
		amps      float64
	}{
		{"minimum-case", "sub", fault.AG, true, 2165}, {"minimum-case", "cable_end", fault.AG, true, 440}, {"minimum-case", "cable_end", fault.BC, true, 652},
		{"minimum-case", "sub", fault.AG, false, 8660},
		{"yyn-beside-yd", "a", fault.AG, false, 1366}, {"mag0-percent-v34", "a", fault.AG, false, 1366}, {"ynyn-core-path", "a", fault.AG, false, 1577},
		{"parallel-one-star-earthed", "a", fault.AG, false, 989}, {"trafo3w-clock-numbers", "mv", fault.ABC, false, 8251},
		{"trafo3w-vk0", "mv", fault.AG, false, 10192}, {"infinite-source", "a", fault.ABC, false, 6014}, {"zigzag", "mv", fault.AG, false, 1060},
		{"doubly-fed", "a", fault.ABC, false, 4867},
	} {
		g, _ := read(t, "pandapower/testdata/"+c.file+".json", Options{CurrentsOnly: true})
		require.InEpsilon(t, c.amps, idleAmpsAt(t, g, c.bus, c.kind, c.outage), 1e-3, c)
	}
}

func TestTooManyValuesAreRefused(t *testing.T) {
	text := strings.Replace(smallNet().text(t), `\"data\":[`, `\"data\":[[`+strings.Repeat("1,", 4_000_000)+"1],", 1)
	_, _, err := Read(save(t, "net.json", text), Options{})
	require.ErrorContains(t, err, "more than the limit of 4000000 values")
}

// idleAmpsAt is ampsAt with every site connected and giving nothing.
func idleAmpsAt(t *testing.T, g *grid.Grid, name string, kind fault.Type, outage bool) float64 {
	t.Helper()
	solver := fault.NewNetwork(g.Parts()[0]).NewSolver()
	solver.Set(fault.State{Load: 1, SourcePU: 1, Outage: outage, Sites: slices.Repeat([]fault.SiteState{{Connected: true}}, len(g.Sites))})
	currents := solver.SolveBus(slices.IndexFunc(g.Buses, func(b grid.Bus) bool { return b.Name == name }), kind, 0).Fault
	return max(cmplx.Abs(currents[0]), cmplx.Abs(currents[1]))
}

func TestARelayAtALinesFarEndDoesNotGuardIt(t *testing.T) {
	for bus, guards := range map[int]bool{1: true, 2: false} {
		net := smallNet()
		net["switch"] = []cells{{"bus": bus, "element": 0, "et": "l"}}
		net["protection"] = []cells{{"object": cells{"_class": "OCRelay", "_object": `{"switch_index": 0}`}}}
		g, _ := read(t, net.path(t), Options{})
		require.Contains(t, relaysByName(g), "protection 0")
		require.Equal(t, guards, g.Lines[relaysByName(g)["protection 0"].Line].Name == "line 0")
	}
}
