package importer

import (
	"maps"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// These are no maker's curves.
const curveList = `curve,multiple,amps,seconds,clearing_s
slow,20,,0.1,
slow,2,,10,
15KV_40T,,100,100,200
15KV_40T,,1000,1,2
`

func TestListedDevicesTakeTheirCurvesPointForPoint(t *testing.T) {
	g, notes := read(t, save(t, "m.dss", hamlet), Options{
		CurveList: save(t, "curves.csv", curveList),
		RelayList: save(t, "relays.csv", "relay,line,kind,curve,pickup_a,tms,open1_s,fast_shots,fast_curve,fast_tms\nR,head,fixed,Slow,100,2,5,1,slow,0.5\nF,tail,fuse,15kv_40t\n"),
	})
	require.Contains(t, notes, "gives the curves")
	recloser, fuse := relaysByName(g)["R"].Fixed, relaysByName(g)["F"].Fixed.Phase
	require.True(t, math.IsInf(recloser.Phase.Time(199), 1))
	require.InEpsilonSlice(t, []float64{20, 0.2, 5}, []float64{recloser.Phase.Time(200), recloser.Phase.Time(2000), recloser.Reclosing.Fast[0].Phase.Time(200)}, 1e-9)
	require.InEpsilonSlice(t, []float64{4, 8}, []float64{new(fuse.Fastest()).Time(500), new(fuse.Slowest()).Time(500)}, 1e-9)
}

func TestACurveStandsInForOneThatAModelLacks(t *testing.T) {
	options := Options{CurveList: save(t, "curves.csv", curveList)}
	g, _ := read(t, savedExport(t), options)
	require.InEpsilon(t, 4, relaysByName(g)["F3"].Fixed.Phase.Time(500), 1e-9)

	options.KeepSettings = true
	g, _ = read(t, save(t, "m.dss", hamlet+"new relay.r monitoredobj=line.head phasecurve=slow phasetrip=100 shots=1"), options)
	require.InEpsilon(t, 10, g.Relays[0].Fixed.Phase.Time(200), 1e-9)
}

func TestAListOfCurvesThatCannotBeMeantIsRefused(t *testing.T) {
	for rows, want := range map[string]string{
		"a,2,,1,\na,,300,1,":    "curves.csv:3: column amps: a curve is either",
		"a,2,,1,2\na,3,,1,2":    "curves.csv:2: column clearing_s",
		"a,2,,1,\na,3,,2,":      `curve "a": points: point 2: the times must not rise`,
		"a,2,,1,":               `curve "a": points: there must be 2`,
		"a,,20,2,1\na,,30,2,1":  `curve "a": clearing: comes before the melt`,
		"U1,2,,1,\nU1,3,,1,":    "built-in",
		"a,2,,1,\na,lots,,0.5,": "curves.csv:3: column multiple",
	} {
		_, _, err := Read(save(t, "m.dss", hamlet), Options{CurveList: save(t, "curves.csv", "curve,multiple,amps,seconds,clearing_s\n"+rows)})
		require.ErrorContains(t, err, want, rows)
	}
}

// The times are those of pandapower's own formulas.
func TestAPandapowerRelayKeepsItsSettings(t *testing.T) {
	const values = `"switch_index":0,"I_s":0.2,"tms":0.1,"t_grade":0.5,"curve_type":"very_inverse","I_g":1,"t_g":0.3,"I_gg":3,"t_gg":0.07}`
	net := smallNet()
	net["switch"] = []cells{{"bus": 1, "element": 0, "et": "l"}}
	for kind, want := range map[string][]float64{"IDMT": {0.5 + 1.35, 0.5 + 1.35/9, 0.5 + 1.35/19}, "IDTOC": {0.5 + 1.35, 0.3, 0.07}, "DTOC": {math.Inf(1), 0.3, 0.07}} {
		maps.Copy(net, tables{"protection": {{"object": cells{"_class": "OCRelay", "_object": `{"oc_relay_type":"` + kind + `",` + values}}}})
		g, _ := read(t, net.path(t), Options{Supplied: draft.Supplied{KeepSettings: true}})
		settings := g.Relays[0].Fixed
		for i, amps := range []float64{400, 2000, 4000} {
			require.InDelta(t, 1/want[i], 1/settings.Phase.Time(amps), 1e-9, kind)
		}
		g, _ = read(t, net.path(t), Options{})
		require.Equal(t, settings, g.Relays[0].InService)
	}
}

func TestSettingsThatThePlannerReplacesNeedNotBeReadable(t *testing.T) {
	for _, more := range []string{"phasecurve=lost phasetrip=100", "phasecurve=half phasetrip=100", "phasecurve=a phasetrip=many"} {
		g, _ := read(t, save(t, "m.dss", hamlet+"new tcc_curve.half npts=3 c_array=[1] t_array=[1]\nnew relay.r monitoredobj=line.head "+more), Options{})
		require.Empty(t, g.Relays[0].InService, more)
	}
}
