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
	require.True(t, g.Lines[2].Open)
}

func TestPandapowerErrors(t *testing.T) {
	for want, change := range map[string]func(tables){
		"table xward, index 0: this kind of element changes fault currents": func(n tables) { n["xward"] = []cells{{"bus": 1}} },
		`table line, index 0: to_bus is "7"`:                                func(n tables) { n["line"][0]["to_bus"] = 7 },
		`length_km must be a number, not "4 km"`:                            func(n tables) { n["line"][0]["length_km"] = "4 km" },
		"not a multiple of 30":                                              func(n tables) { n["trafo"][0]["shift_degree"] = 4 },
		`vector group "znd" is not supported`:                               func(n tables) { n["trafo"][0]["vector_group"] = "ZNd" },
		"no source or external grid is in service":                          func(n tables) { n["ext_grid"][0]["in_service"] = false },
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
