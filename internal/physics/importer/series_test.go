package importer

import (
	"encoding/json"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// frameOf is a saved table of one column.
func frameOf(t *testing.T, heading string, values ...any) cells {
	var rows [][]any
	for _, value := range values {
		rows = append(rows, []any{value})
	}
	return saved(t, "DataFrame", cells{"columns": []string{heading}, "data": rows})
}

func dayOf(t *testing.T, values ...any) cells {
	return saved(t, "DFData", cells{"df": frameOf(t, "day", values...)})
}

// driven has two like elements of 0.5 MW, and a controller that takes the first load from 0.5 to 5 unless it is told otherwise.
func driven(t *testing.T, element, changes cells) *grid.Grid {
	control := cells{"element": "load", "variable": "p_mw", "element_index": []int{0}, "profile_name": []string{"day"}, "data_source": dayOf(t, 0.5, 5)}
	maps.Copy(control, changes)
	first := cells{"bus": 2, "p_mw": 0.5}
	maps.Copy(first, element)
	net := smallNet()
	net[control["element"].(string)] = []cells{first, first}
	net["controller"] = []cells{{"object": saved(t, "ConstControl", control)}}
	g, _ := read(t, net.path(t), Options{Supplied: draft.Supplied{InverterLimitPU: 1.2}})
	return g
}

func totals(g *grid.Grid) (kw, kvar, kva float64) {
	for _, load := range g.Loads {
		kw, kvar = kw+load.KW, kvar+load.KVAr
	}
	for _, site := range g.Sites {
		kva += site.KVA
	}
	return kw, kvar, kva
}

// A `ConstControl` with a `DFData` takes a load's or a site's power, its `scaling` or a limit of its dispatch to both extremes of
// the series. `profile_name` and `scale_factor` may each have one value, or one for each element.
func TestATimeSeriesCountsInEveryFormThatPandapowerWrites(t *testing.T) {
	array := func(values ...any) cells { return cells{"_class": "array", "_object": values} }
	both, free := []int{0, 1}, cells{"controllable": true}
	for name, c := range map[string]struct {
		element, control cells
		kw, kvar, kva    float64
	}{
		"a limit of a dispatch":      {cells{"controllable": true, "max_p_mw": 0.5}, cells{"variable": "max_p_mw"}, 5500, 0, 0},
		"a limit that has no cell":   {free, cells{"variable": "max_p_mw"}, 5500, 0, 0},
		"a limit over a placeholder": {cells{"controllable": true, "max_p_mw": 1e9}, cells{"variable": "max_p_mw"}, 5500, 0, 0},
		"a reactive limit":           {free, cells{"variable": "max_q_mvar"}, 1000, 5000, 0},
		"a lower limit":              {free, cells{"variable": "min_p_mw", "scale_factor": -1}, 1000, 0, 5000},
		"a site's limit":             {free, cells{"element": "sgen", "variable": "max_p_mw"}, 0, 0, 5500},
		"a site's lower limit":       {free, cells{"element": "sgen", "variable": "min_p_mw", "scale_factor": -1}, 5000, 0, 5500},
		"a battery's limit":          {free, cells{"element": "storage", "variable": "min_p_mw", "scale_factor": -1}, 0, 0, 5500},
		"a factor for each":          {nil, cells{"element_index": both, "profile_name": []string{"day", "day"}, "scale_factor": array(0.8, 0.6)}, 7000, 0, 0},
		"one profile for both":       {nil, cells{"element_index": array(0, 1), "profile_name": "day", "scale_factor": []float64{0.8, 0.6}}, 7000, 0, 0},
		"numpy's numbers":            {nil, cells{"element_index": cells{"_object": 0}, "scale_factor": array(cells{"_object": "2.0"})}, 10500, 0, 0},
		"a factor of 0":              {nil, cells{"scale_factor": 0}, 1000, 0, 0},
		"a scaling of either sign":   {nil, cells{"variable": "scaling", "data_source": dayOf(t, 3, -4)}, 2000, 0, 2000},
	} {
		g := driven(t, c.element, c.control)
		kw, kvar, kva := totals(g)
		assert.Equal(t, []float64{c.kw, c.kvar, c.kva}, []float64{kw, kvar, kva}, name)
		assert.Empty(t, g.LeftOut, name)
	}
}

// Any other series, and one with a point that is no number, is named in `left_out`. Other controllers get a note: as in pandapower's
// own fault study, taps stay as the file has them.
func TestATimeSeriesThatIsNotWhollyFollowedIsNamed(t *testing.T) {
	for name, c := range map[string]struct{ element, control cells }{
		"a limit with no dispatch":   {nil, cells{"variable": "max_p_mw"}},
		"a limit that becomes none":  {cells{"controllable": true}, cells{"variable": "max_p_mw", "data_source": dayOf(t, 5, 1e9)}},
		"a limit that nothing reads": {cells{"controllable": true}, cells{"element": "sgen", "variable": "max_q_mvar"}},
		"another table's column":     {nil, cells{"variable": "p_a_mw"}},
		"a rating":                   {nil, cells{"element": "sgen", "variable": "sn_mva"}},
		"no such element":            {nil, cells{"element_index": []int{0, 7}}},
		"a factor in words":          {nil, cells{"scale_factor": "2"}},
		"no factor":                  {nil, cells{"scale_factor": nil}},
		"factors as a Series":        {nil, cells{"scale_factor": saved(t, "Series", cells{"index": []int{0}, "data": []int{2}})}},
		"too many factors":           {nil, cells{"scale_factor": []int{1, 2}}},
		"no such column":             {nil, cells{"profile_name": "night"}},
		"a point in words":           {nil, cells{"data_source": dayOf(t, 0.5, "5")}},
		"a point that is not finite": {nil, cells{"data_source": dayOf(t, 0.5, nil)}},
		"another kind of source":     {nil, cells{"data_source": saved(t, "Doubling", cells{"df": frameOf(t, "day", 1)})}},
	} {
		assert.Contains(t, strings.Join(driven(t, c.element, c.control).LeftOut, "\n"), "the time series of controller 0", name)
	}
}

// pathWith saves a net with entries that are no tables of elements.
func pathWith(t *testing.T, net tables, entries cells) string {
	text, err := json.Marshal(entries)
	require.NoError(t, err)
	return save(t, "net.json", strings.Replace(net.text(t), `"f_hz"`, string(text[1:len(text)-1])+`,"f_hz"`, 1))
}

// The heaviest of SimBench's `loadcases` is `max_load`. A profile that the net lacks, and a case's factor on anything but load and
// output, are named in `left_out`.
func TestProfilesAndLoadCasesThatAreNotFollowedAreNamed(t *testing.T) {
	net := smallNet()
	net["load"] = []cells{{"bus": 2, "p_mw": 1, "profile": "H0"}, {"bus": 2, "q_mvar": 0.1}}
	for want, entries := range map[string]cells{
		"the profile H0: as the net has no such": {"profiles": cells{"load": frameOf(t, "H1", 2)}},
		"points of the profile H0_pload":         {"profiles": cells{"load": frameOf(t, "H0_pload", 1, "2,5")}},
		"the load cases: as they are no table":   {"loadcases": cells{"hL": cells{"pload": 2}}},
		"the load cases' pload":                  {"loadcases": frameOf(t, "pload", 11)},
		"the load cases' PV_p":                   {"loadcases": frameOf(t, "PV_p", 1.5)},
		"the load cases' Slack_vm":               {"loadcases": frameOf(t, "Slack_vm", 0.9)},
		"the active power of load 1":             {"name": "net"},
	} {
		g, _ := read(t, pathWith(t, net, entries), Options{})
		assert.Contains(t, strings.Join(g.LeftOut, "\n"), want)
	}
	_, _, err := Read(pathWith(t, net, cells{"version": "v3.4"}), Options{})
	require.ErrorContains(t, err, `version must be a version such as 3.1.0, not "v3.4"`)
}

// If a series, a profile, a dispatch or a load case takes any load below 0.3 of its peak, the least such share is `min_load`.
func TestTheLeastLoadOfAModelLowersMinLoad(t *testing.T) {
	const load = "new load.f bus1=f kw=100 kvar=10 "
	for script, want := range map[string]float64{
		load: 0.3,
		"new loadshape.s mult=(0.5 1);" + load + "daily=s":                                   0.3,
		"new loadshape.s mult=(0.1 1);" + load + "daily=s":                                   0.1,
		"new loadshape.s mult=(0.5 2);" + load + "yearly=s":                                  0.25,
		"new loadshape.s mult=(1 1) qmult=(0.05 1);" + load + "duty=s":                       0.05,
		"new loadshape.s mult=(20 100) useactual=yes;" + load + "daily=s":                    0.2,
		"new loadshape.s mult=(0.1 1);" + load + "daily=s status=fixed":                      0.3,
		"new loadshape.s mult=(0.4 1);" + load + "daily=s;solve loadmult=0.5;set loadmult=1": 0.2,
		"new loadshape.s mult=(0.15 1);" + load + ";set ldcurve=s":                           0.15,
		"new loadshape.s mult=(0.1 1);new indmach012.m bus1=f kw=100 kva=200 daily=s":        0.1,
		load + ";solve;edit load.f kw=10":                                                    0.1,
		load + ";solve;disable load.f":                                                       0,
	} {
		assert.Equal(t, want, scripted(t, script, draft.Supplied{}).Limits.MinLoad, script)
	}

	assert.Equal(t, 0.1, driven(t, nil, nil).Limits.MinLoad)
	assert.Equal(t, 0.3, driven(t, nil, cells{"data_source": dayOf(t, 0.5, 1)}).Limits.MinLoad)
	assert.Equal(t, 0.2, driven(t, nil, cells{"variable": "scaling", "data_source": dayOf(t, 0.2, 1)}).Limits.MinLoad)
	net := smallNet()
	net["load"] = []cells{{"bus": 2, "p_mw": 1, "profile": "H0"}}
	for want, entries := range map[float64]cells{
		0.07: {"profiles": cells{"load": frameOf(t, "H0_pload", 0.07, 0.9)}}, 0.1: {"loadcases": frameOf(t, "pload", 1, 0.1)},
	} {
		g, _ := read(t, pathWith(t, net, entries), Options{})
		assert.Equal(t, want, g.Limits.MinLoad)
	}
}

func TestANumberThatACommaMayCutIsRefusedOrNamed(t *testing.T) {
	for _, c := range []struct{ shape, file, refusal, note string }{
		{shape: "csvfile=f.csv", file: "0,40\n1,95\n", refusal: `row 1 of the file, "0,40"`},
		{shape: "csvfile=f.csv", file: "1\n1 950.5\n", refusal: "row 2 of the file"},
		{shape: "csvfile=f.csv", file: "1\n1.200,5\n", refusal: "row 2 of the file"},
		{shape: "csvfile=f.csv", file: "1,5e3\n", refusal: "row 1 of the file"},
		{shape: "csvfile=f.csv interval=1", file: "\"1,95\"\n", refusal: "row 1 of the file has no number"},
		{shape: "interval=0 csvfile=f.csv", file: "6,1,95\n", refusal: "row 1 of the file"},
		{shape: "pqcsvfile=f.csv", file: "1,95,0,4\n", refusal: "row 1 of the file"},
		{shape: "mult=(file=f.csv)", file: "1,95\n", refusal: "row 1 of the file"},
		{shape: "mult=(file=f.csv col=2)", file: "6\t1,95\n", refusal: "row 1 of the file"},
		{shape: "mult=(file=f.csv col=2)", file: "6:00;1,95\n", refusal: "row 1 of the file has a semicolon"},
		{shape: "mult=(file=f.csv col=2)", file: "6,,0.5\n", refusal: "row 1 of the file has an empty cell"},
		{shape: "mult=(file=f.csv col=2 header=yes)", file: "hour,p\n6,1,95\n", refusal: "row 1 of the file"},
		{shape: "mult=(0,40 1,95)", refusal: "would cut its numbers at their commas"},
		{shape: "mult=(0,40, 1,95)", refusal: "would cut its numbers at their commas"},
		{shape: "mult=(1);set loadmult=1,5", refusal: "would give the 5 after it"},
		{shape: "mult=(1);var @peak=1,5", refusal: "would give the 5 after it"},
		{shape: "sngfile=f.csv", file: "1.95\n", refusal: "no whole rows"},
		{shape: "mult=(dblfile=f.csv column=2)", file: "12345678", refusal: "nothing may follow"},
		{shape: "mult=(file=f.csv col=2)", file: "6,1,95\n", note: "whole numbers side by side"},
		{shape: "pqcsvfile=f.csv", file: "1,95\n", note: "whole numbers side by side"},
		{shape: "pqcsvfile=f.csv", file: "1 950\n", note: "whole numbers side by side"},
		{shape: "interval=0 pqcsvfile=f.csv", file: "6.5,1,95\n", note: "whole numbers side by side"},
		{shape: "interval=0 csvfile=f.csv", file: "1,95\n", note: "whole numbers side by side"},
		{shape: "csvfile=f.csv", file: "1.5,0.4\n", note: "further columns that are not read"},
		{shape: "npts=1 mult=(1,95)", note: "lose the points beyond their npts: loadshape.s"},
		{shape: "npts=1 csvfile=f.csv", file: "1\n2\n", note: "lose the points beyond their npts: loadshape.s"},
		{shape: "csvfile=f.csv", file: "\n", note: "left out, as it has no points: the shape s"},
		{shape: "mult=(1,1,1, 2,2,2)"},
		{shape: "pqcsvfile=f.csv", file: "1,0.95\n1, 2\n"},
		{shape: "mult=(file=f.csv col=2)", file: "6,2\n"},
		{shape: "mult=(file=f.csv col=2 header=yes)", file: "hour,p,q\n6,2,95\n"},
		{shape: "csvfile=f.csv", file: "1.95,\n"},
	} {
		path := withSeries(t, "new loadshape.s "+c.shape+";new load.f bus1=f kw=100 yearly=s")
		require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), "f.csv"), []byte(c.file), 0o600))
		g, _, err := Read(path, Options{})
		switch {
		case c.refusal != "":
			assert.ErrorContains(t, err, c.refusal, c)
		case !assert.NoError(t, err, c):
		case c.note != "":
			assert.Contains(t, strings.Join(g.Assumed, "\n"), c.note, c)
		default:
			assert.NotContains(t, strings.Join(g.Assumed, "\n"), "loadshape.s", c)
		}
	}
}

func TestAnOptionsUnknownWordIsRefused(t *testing.T) {
	for _, option := range []string{"mode=random", "controlmode=none", "cktmodel=1"} {
		_, _, err := Read(withSeries(t, "set "+option), Options{})
		assert.ErrorContains(t, err, option+": must be a word such as")
	}
}

func TestAnEmptyValueThatLeavesADefaultIsNamed(t *testing.T) {
	const bank = "new transformer.t buses=[f lo] kvs=[12.47 0.48] kvas=[50 50] xhl=2 "
	for script, want := range map[string]string{
		`new line.l f g length=0.3 units=""`: "line.l (units)",
		bank + `conns=""`:                    "transformer.t (conns)",
		bank + "taps=[ ]":                    "transformer.t (taps)",
	} {
		assert.Contains(t, strings.Join(scripted(t, script, draft.Supplied{}).Assumed, "\n"), "these values are empty, so they count as not given: "+want)
	}
}

// Spreadsheets also save text with bare carriage returns, or as UTF-16.
func TestAShapesFileIsReadWholeHoweverItsTextIsSaved(t *testing.T) {
	for _, c := range []struct{ options, file string }{
		{"col=1", "0.25,0.1\r2,0.75\r"},
		{"col=2 header=yes", "hour,p\r1,0.25\r2,2\r"},
		{"col=1", "\xff\xfe1\x00\n\x002\x00\n\x00"},
	} {
		path := withSeries(t, "new loadshape.s mult=(file=f.csv "+c.options+");new load.f bus1=f kw=100 yearly=s")
		require.NoError(t, os.WriteFile(filepath.Join(filepath.Dir(path), "f.csv"), []byte(c.file), 0o600))
		if g, _, err := Read(path, Options{}); assert.NoError(t, err, "%q", c) {
			assert.Equal(t, 200.0, g.Loads[len(g.Loads)-1].KW, "%q", c)
		}
	}
}
