package importer

import (
	"fmt"
	"maps"
	"math"
	"math/cmplx"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// The currents in this file are worked out by hand, unless a test says otherwise.

func TestSinglePhaseSourcesFeedOnlyTheirOwnPhases(t *testing.T) {
	const line = "\nnew line.l bus1=s bus2=a r1=0 x1=1 r0=0 x0=1 c1=0 c0=0"
	// As in OpenDSS, one phase has only its positive-sequence ohms, or else its one-phase level.
	for strength, ohm := range map[string]float64{"r1=0 x1=2 r0=5 x0=9": 2, "mvasc3=20 mvasc1=18 x1r1=1e6 x0r0=1e6": 2, "isc3=2000 isc1=2000 x1r1=1e6 x0r0=1e6": 3} {
		g, _ := read(t, save(t, "m.dss", "new circuit.c phases=1 basekv=6 bus1=s.2 "+strength+line), Options{})
		require.InEpsilon(t, 6000/(ohm+1), ampsAt(t, g, "a", fault.BG), 1e-4, strength)
		require.Zero(t, ampsAt(t, g, "a", fault.AG))
	}
	g, _ := read(t, save(t, "m.dss", `new circuit.c phases=1 basekv=6 bus1=s.1 r1=0 x1=2
new vsource.b phases=1 basekv=6 bus1=s.2 r1=0 x1=2 angle=-120
new vsource.c phases=1 basekv=6 bus1=s.3 r1=0 x1=2 angle=120`+line), Options{})
	require.InEpsilon(t, 6000*math.Sqrt(3)/6, ampsAt(t, g, "a", fault.BC), 1e-4)
}

func doubleCircuit(across float64) string {
	var rows []string
	for i := range 6 {
		var row []string
		for j := range i {
			row = append(row, fmt.Sprint(map[bool]float64{true: 0.25, false: across}[i/3 == j/3]))
		}
		rows = append(rows, strings.Join(append(row, "1.25"), " "))
	}
	zeros := "[0|0 0|0 0 0|0 0 0 0|0 0 0 0 0|0 0 0 0 0 0]"
	return fmt.Sprintf(`new circuit.c basekv=11 bus1=s r1=0 x1=1 r0=0 x0=1
new line.both phases=6 bus1=s.1.2.3.1.2.3 bus2=a.1.2.3.4.5.6 rmatrix=%s cmatrix=%[1]s xmatrix=[%s]
new line.one bus1=a bus2=e r1=0 x1=1 r0=0 x0=1 c1=0 c0=0
new line.two phases=1 bus1=a.5 bus2=f.2 r1=0 x1=3 c1=0`, zeros, strings.Join(rows, "|"))
}

func TestADoubleCircuitIsTwoLines(t *testing.T) {
	coupled := save(t, "m.dss", doubleCircuit(0.1))
	_, _, err := Read(coupled, Options{})
	require.ErrorContains(t, err, "m.dss:2: line.both: its 6 wires make 2 lines, and a grid has no coupling between lines (--leave-out coupling.both)")
	for path, options := range map[string]Options{save(t, "m.dss", doubleCircuit(0)): {}, coupled: leaving("coupling.both")} {
		g, _ := read(t, path, options)
		require.InEpsilon(t, 11000/math.Sqrt(3)/3, ampsAt(t, g, "e", fault.ABC), 1e-4)
		require.InEpsilon(t, 11000/math.Sqrt(3)/5.25, ampsAt(t, g, "f", fault.BG), 1e-4)
		require.Len(t, g.Feeders, 2)
		require.Len(t, g.LeftOut, len(options.LeaveOut))
	}
}

func TestAControlledCurrentSourceIsAnInverter(t *testing.T) {
	plant := func(more string) string { return save(t, "m.dss", hamlet+"new vccs.pv bus1=b prated=2e6 "+more) }
	for more, want := range map[string][3]float64{
		"phases=3 vrated=12470 rmsmode=yes imaxpu=1.5 ppct=50":        {2000, 12.47, 1.5},
		"vrated=7200 rmsmode=yes":                                     {2000, 7.2, 1.2},
		"phases=3 vrated=12470 ppct=110\nsolve\nedit vccs.pv ppct=10": {2200, 12.47, 1.2},
	} {
		g, _ := read(t, plant(more), Options{})
		require.Equal(t, want, [3]float64{g.Sites[0].KVA, g.Sites[0].KV, g.Sites[0].LimitPU}, more)
	}
	byCurve := plant("vrated=7200 bp2=clip")
	_, _, err := Read(byCurve, Options{})
	require.ErrorContains(t, err, "supply --inverter-limit")
	g, _ := read(t, byCurve, Options{Supplied: draft.Supplied{InverterLimitPU: 2.5}})
	require.InDelta(t, 2.5, g.Sites[0].LimitPU, 0)
}

func TestShapesAreReadAsMetersAndOpenDSSWriteThem(t *testing.T) {
	peak := func(mult, file string) (float64, error) {
		path := save(t, "m.dss", hamlet+"new loadshape.p mult="+mult+"\nnew load.l bus1=b kw=1000 daily=p")
		require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), "p.csv"), []byte(file), 0o600))
		g, _, err := Read(path, Options{})
		if err != nil {
			return 0, err
		}
		return totalKW(g), nil
	}
	const picked = "(file=p.csv column=3 header=yes)"
	for _, c := range [][2]string{
		{picked, "hour,meters,load,mean volts\n17,12,1.5,240.5\n"},
		{picked, "hour,meters,load,read at\n17,12,1.5,1 May 17:00\n"},
		{"[" + strings.Repeat("0.512345 ", 150_000) + "1.5]", ""},
	} {
		kw, err := peak(c[0], c[1])
		require.NoError(t, err, c[1])
		require.InDelta(t, 1500, kw, 1e-9)
	}
	_, err := peak("["+strings.Repeat("1 ", 2_000_000)+"]", "")
	require.ErrorContains(t, err, "m.dss:5: the line has more than the limit of 2000000 values")
	_, err = peak(picked, "hour,meters,load,mean volts\n17,12,1,5,240\n")
	require.ErrorContains(t, err, "cut in two", "a decimal comma adds a cell, which a heading's space must not hide")
	require.ErrorContains(t, err, "give each column a heading", "the column is already picked")
}

// The current at the star point's tap comes from two load flows in pandapower 3.5.6.
func TestATapAtTheStarPointLeavesItsWindingsOhms(t *testing.T) {
	net := tables{
		"bus":      {{"vn_kv": 110}, {"name": "mv", "vn_kv": 20}, {"vn_kv": 10}},
		"ext_grid": {{"bus": 0, "s_sc_max_mva": 200, "rx_max": 0.1, "x0x_max": 1}},
		"trafo3w": {{
			"hv_bus": 0, "mv_bus": 1, "lv_bus": 2, "vn_hv_kv": 110, "vn_mv_kv": 20, "vn_lv_kv": 10, "sn_hv_mva": 40, "sn_mv_mva": 25, "sn_lv_mva": 15,
			"vk_hv_percent": 10, "vk_mv_percent": 6, "vk_lv_percent": 9, "vkr_hv_percent": 0.3, "vkr_mv_percent": 0.3, "vkr_lv_percent": 0.3,
			"shift_lv_degree": 150, "vector_group": "YNynd", "tap_side": "hv", "tap_neutral": 10, "tap_pos": 14, "tap_step_percent": 1.5,
		}},
	}
	requireAmps(t, net.path(t), "mv", fault.ABC, 3224.9)
	net["trafo3w"][0]["tap_at_star_point"] = true
	requireAmps(t, net.path(t), "mv", fault.ABC, 3355.9)
}

func TestTheLabelsOfConvertersChangeNothing(t *testing.T) {
	net := smallNet()
	want, _ := read(t, net.path(t), Options{})
	maps.Copy(net["bus"][0], cells{"cim_topnode": "n", "Substation_id": "s", "SubGeographicalRegion_name": "r", "sernum": "1"})
	maps.Copy(net["trafo"][0], cells{"terminal_hv": "t", "PowerTransformerEnd_id_lv": "e", "tapchanger2_class": "c"})
	maps.Copy(net["ext_grid"][0], cells{"p_mw": 3, "referencePriority": 1, "RegulatingControl.mode": "voltage"})
	text := strings.Replace(net.text(t), `"f_hz"`, `"CGMES":{},"report_container":"r","pf_converged":true,"f_hz"`, 1)
	got, _ := read(t, save(t, "net.json", text), Options{})
	require.Equal(t, want, got)
}

func TestAPandapowerFuseKeepsItsCurve(t *testing.T) {
	saved := func(class, values string) cells { return cells{"object": cells{"_class": class, "_object": values}} }
	net := smallNet()
	net["switch"] = []cells{{"bus": 1, "element": 0, "et": "l"}, {"bus": 0, "element": 0, "et": "t"}}
	net["protection"] = []cells{
		saved("Fuse", `{"switch_index": 0, "fuse_type": "own", "characteristic_index": {"_module": "numpy", "_object": "0"}}`),
		saved("Fuse", `{"switch_index": 1, "fuse_type": "banded"}`),
	}
	net["characteristic"] = []cells{saved("LogSplineCharacteristic", `{"_x_vals": {"_module": "numpy", "_object": [2, 3]}, "_y_vals": [1, -1]}`)}
	const types = `"std_types":{"fuse":{"banded":{"x_min":[200,2000],"t_min":[10,0.1],"x_total":[300,3000],"t_total":[10,0.1],"t_avg":0}}},"f_hz"`
	g, _ := read(t, save(t, "net.json", strings.Replace(net.text(t), `"f_hz"`, types, 1)), Options{})
	edges := func(name string, amps float64) []float64 {
		e := relaysByName(g)[name].Fixed.Phase
		require.True(t, e.IsFuse())
		return []float64{new(e.Fastest()).Time(amps), new(e.Slowest()).Time(amps)}
	}
	// The curve gives 0.4 s at 500 A, and its band lies round that.
	require.InEpsilonSlice(t, []float64{0.4 / 1.21, 0.4*1.44/1.21 + 0.8/60}, edges("protection 0", 500), 1e-6)
	require.InEpsilonSlice(t, []float64{0.4, 0.9}, edges("protection 1", 1000), 1e-6)

	delete(net, "characteristic")
	_, _, err := Read(net.path(t), Options{})
	require.ErrorContains(t, err, "table protection, index 0: the curve of the Fuse on line 0 is not read")
}

func TestCYMEServiceTransformersAreRead(t *testing.T) {
	const (
		plain   = "[TRANSFORMER SETTING]\nFORMAT_TRANSFORMERSETTING=SectionID,EqID,Conn\n"
		byPhase = "[TRANSFORMER BYPHASE SETTING]\nFORMAT_X=SectionID,PhaseTransformerID1,PhaseTransformerID2,PhaseTransformerID3,Conn\n"
		kinds   = "\nPOLE,1,50,12.47,0.416,2,2,2,2,0\nTAPPED,4,50,12.47,0.24,2,2,2,2,15\nBANK,1,"
	)
	behind := func(phases, device string) *grid.Grid {
		g, _ := read(t, savedExport(t, "\nBANK,1,", kinds, "tie,c,sub,ABC", "tie,c,sub,ABC\npole,sub,house,"+phases, "[FUSE SETTING]", device+"\n[FUSE SETTING]"), Options{})
		return g
	}
	for _, conn := range []string{"0", "1", "2"} {
		whole, units := behind("ABC", plain+"pole,POLE,"+conn), behind("ABC", byPhase+"pole,POLE,POLE,POLE,"+conn)
		for _, kind := range []fault.Type{fault.AB, fault.CG} {
			for phase, want := range faultAt(t, whole, "house", kind) {
				require.Less(t, cmplx.Abs(want-faultAt(t, units, "house", kind)[phase]), 0.1, conn)
			}
		}
	}
	// A coil of 240 V is that of a plain unit whose KVLLsec is 416 V.
	want := ampsAt(t, behind("B", plain+"pole,POLE,0"), "house", fault.BG)
	for _, device := range []string{plain + "pole,TAPPED,15", plain + "pole,TAPPED,99", byPhase + "pole,,TAPPED,,15"} {
		g := behind("B", device)
		require.InEpsilon(t, want, ampsAt(t, g, "house", fault.BG), 0.001, device)
		require.Len(t, g.Parts()[0].Services(), 1)
	}
}

func TestAShapesFileWithNoRowsGetsANote(t *testing.T) {
	for _, text := range []string{"", "load\n", "load"} {
		_, notes := read(t, save(t, "m.dss", hamlet+"new loadshape.p mult=(file="+save(t, "p.csv", text)+" header=yes)\nnew load.l bus1=b daily=p"), Options{})
		require.Contains(t, notes, "files have no rows", text)
	}
}
