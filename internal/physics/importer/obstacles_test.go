package importer

import (
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/omit"
)

func leaving(items ...string) Options { return Options{Supplied: draft.Supplied{LeaveOut: items}} }

// requireObstacles checks that one run lists some places and items in turn, and that leaving those out gives a grid which names them.
func requireObstacles(t *testing.T, path string, placesAndItems ...string) (leftOut string) {
	t.Helper()
	_, _, err := Read(path, Options{})
	require.Error(t, err)
	lines := strings.Split(err.Error(), "\n")
	require.Len(t, lines, len(placesAndItems)/2+1, err)
	var items omit.List
	for i, line := range lines[:len(lines)-1] {
		items = append(items, placesAndItems[2*i+1])
		require.Regexp(t, placesAndItems[2*i]+".*"+regexp.QuoteMeta(" (--leave-out "+items[i]+")")+"$", line)
	}
	require.Equal(t, "to go on without all of these, give "+items.String(), lines[len(lines)-1])
	g, notes := read(t, path, leaving(items...))
	require.NotContains(t, notes, "has no effect")
	for _, item := range items {
		require.Contains(t, g.LeftOut, item+": as --leave-out asks")
	}
	return strings.Join(g.LeftOut, "\n")
}

// Each of these is found at a later stage than the one before it.
func TestOneRunListsEveryObstacleOfAScript(t *testing.T) {
	leftOut := requireObstacles(t, save(t, "m.dss", hamlet+`new line.spur bus1=b bus2=c colour=red
new load.beyond bus1=c kw=10
new upfc.box bus1=b
new load.volts bus1=a kv=12470
new capacitor.odd bus1=a kvar=100 kv=12.47 bus2=a.0.0.0 harm=1 like=lost
new pvsystem.huge bus1=b kv=12.47 kva=9000000
new fuse.unknown monitoredobj=line.tail fusecurve=lost`),
		"m.dss:5:", "line.spur", "m.dss:9:", "capacitor.odd", "m.dss:7:", "upfc.box", "m.dss:8:", "load.volts",
		"m.dss:11:", "fuse.unknown", "m.dss:10:", "pvsystem.huge")
	require.Contains(t, leftOut, "load beyond (10 kW): as no source reaches there")
}

func TestOneRunListsEveryObstacleOfANet(t *testing.T) {
	net := smallNet()
	net["line"][0]["colour"] = "red"
	net["dcline"] = []cells{{"from_bus": 1, "to_bus": 2}}
	net["load"] = []cells{{"bus": 2, "p_mw": 1}, {"bus": 2, "p_mw": "much"}}
	path := save(t, "net.json", strings.Replace(net.text(t), `"f_hz"`, `"diary":"words","f_hz"`, 1))
	requireObstacles(t, path, "table dcline, index 0", "dcline.0", `entry "diary"`, "diary", "table load, index 1", "load.1", "table line, index 0", "line.colour")
}

func TestOneRunListsEveryObstacleOfAnExport(t *testing.T) {
	path := savedExport(t, "[PHOTOVOLTAIC SETTINGS]", "[INDUCTION MOTOR SETTING]", "town,UG", "town,LOST", "15KV_40T,F3", "LOST,F3")
	requireObstacles(t, path, `network.txt:\d+:`, "device.PV6", `network.txt:\d+:`, "section.town", `network.txt:\d+:`, "device.F3")
}

func TestOnlyWhatIsNamedIsLeftOut(t *testing.T) {
	model := save(t, "m.dss", hamlet+"new load.shop1 bus1=b kw=1\nnew load.shop2 bus1=b kw=2\nnew load.farm bus1=b kw=4")
	g, notes := read(t, model, leaving("LOAD.Shop*", "load.f", "linecode.oh", "vsource.*"))
	require.InDelta(t, 4, totalKW(g), 1e-9)
	require.Len(t, g.LeftOut, 2)
	require.Equal(t, 3, strings.Count(notes, "has no effect"), notes)

	_, _, err := Read(save(t, "m.dss", hamlet+"new load.one bus1=b kw=500\nnew load.twin like=one bus1=b"), leaving("load.one"))
	require.ErrorContains(t, err, "m.dss:6: load.twin: like=one: that one is left out")
}

func TestAnOfferCanBePastedIntoAShell(t *testing.T) {
	const name = `device.it's $5, "new"`
	require.Equal(t, `--leave-out 'device.it*s $5* *new*'`, omit.List{name}.String())
	require.NotEmpty(t, omit.List{`device.it*s $5* *new*`}.Find(name))
}

func TestAStatedLoadThatTheNetworkCannotCarryIsNamedAndLeftOut(t *testing.T) {
	scaled := func(kw string) string {
		return save(t, "m.dss", hamlet+"new load.homes bus1=b kw="+kw+"\nset loadmult=0.02\nsolve")
	}
	net := smallNet()
	net["load"] = []cells{{"bus": 2, "p_mw": 500, "scaling": 0.002}}
	for path, kw := range map[string]float64{scaled("200000"): 4000, net.path(t): 1000} {
		g, _ := read(t, path, Options{})
		require.InDelta(t, kw, totalKW(g), 1e-6)
		require.Equal(t, []string{"the power that loads state, where the model scales it down: as the network cannot carry it"}, g.LeftOut)
	}

	g, _ := read(t, scaled("2000"), Options{})
	require.Equal(t, []any{2000.0, 0}, []any{totalKW(g), len(g.LeftOut)}, "one that it can carry still counts")
	g, _ = read(t, scaled("2000"), leaving(draft.StatedLoad))
	require.Equal(t, []any{40.0, 1}, []any{totalKW(g), len(g.LeftOut)})
	_, _, err := Read(scaled("20000000"), Options{})
	require.ErrorContains(t, err, `m.dss:5: [[load]] "homes": at peak it gets`)
}
