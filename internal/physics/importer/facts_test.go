package importer

import (
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

func TestALightLoadCaseIsNotThePeak(t *testing.T) {
	net := smallNet()
	net["load"] = []cells{{"bus": 2, "p_mw": 0.9, "q_mvar": 0.2, "scaling": 0.2}}
	const load = hamlet + "new load.homes bus1=b kw=900\nset loadmult=0.2\n"
	for _, model := range []string{net.path(t), save(t, "m.dss", load), save(t, "m.dss", load+"solve")} {
		g, notes := read(t, model, Options{})
		require.Equal(t, []float64{900, 0.2, 1}, []float64{totalKW(g), g.Limits.MinLoad, g.Limits.MaxLoad}, model)
		require.Contains(t, notes, "at their stated power")
		g, _ = read(t, model, Options{CurrentsOnly: true})
		require.Equal(t, 180.0, totalKW(g), "a fault study has the model's own case")
	}
}

// withFarms gives the sample's last load other values, and two more columns.
func withFarms(t *testing.T, values string) string {
	return savedExport(t, "Value1,Value2", "Value1,Value2,ConnectedKVA,KWH", "80.0,30.0", values)
}

func TestEveryReaderGivesALoadItsConnectedKVA(t *testing.T) {
	balanced, unbalanced := smallNet(), smallNet()
	balanced["load"] = []cells{{"bus": 2, "p_mw": 0.1, "sn_mva": 0.6}}
	unbalanced["asymmetric_load"] = []cells{{"bus": 2, "p_a_mw": 0.1, "sn_mva": 0.6}}
	for _, model := range []string{
		balanced.path(t), unbalanced.path(t), withFarms(t, "80,30,600,0"),
		save(t, "m.dss", hamlet+"new load.homes bus1=b xfkva=600 allocationfactor=0.4"),
		save(t, "m.dss", hamlet+"new load.homes bus1=b xfkva=600 allocationfactor=0"),
		save(t, "m.dss", hamlet+"new load.homes bus1=b xfkva=600 kw=50\nsolve\nedit load.homes xfkva=100"),
	} {
		g, _ := read(t, model, Options{})
		var kva float64
		for _, load := range g.Loads {
			kva += load.ConnectedKVA
		}
		require.Equal(t, 600.0, kva, model)
	}
}

func TestALoadThatIsNotYetAllocatedCountsOrIsRefused(t *testing.T) {
	g, notes := read(t, withFarms(t, "0,0,600,9000"), Options{})
	half := g.Loads[len(g.Loads)-1]
	require.InDelta(t, 300, math.Hypot(half.KW, half.KVAr), 1e-3)
	require.Zero(t, g.Limits.MinLoad)
	require.Contains(t, notes, "no power yet")
	_, _, err := Read(withFarms(t, "0,0,0,9000"), Options{})
	require.ErrorContains(t, err, "load.txt:19: [CUSTOMER LOADS] lane: Value1: it has KWH")
}

func TestARecloserKeepsItsShots(t *testing.T) {
	for values, want := range map[string][]float64{"1,3,0.5,5,9": {0.5, 5}, "0,3,0.5,5,9": nil, "1,1,2,2,2": nil, "1,3,0.5": {0.5, 2}, "1": {2, 2, 2}, ",,7": {7}} {
		const format = "RECLOSERSETTING=SectionID,Location,EqID,DeviceNumber,ClosedPhase"
		g, _ := read(t, savedExport(t, format, format+",EnableReclosing,SeqOpLockoutPhase,SeqReclosingTime1,SeqReclosingTime2,SeqReclosingTime3",
			"R2,ABC", "R2,ABC,"+values), Options{})
		require.Equal(t, want, relaysByName(g)["R2"].OpenS, values)
	}
	const stated = "recloser.rc shots=3 recloseintervals=(2 5) numfast=1"
	for _, c := range []struct {
		device, list string
		openS        []float64
		fast         int
	}{
		{stated, "", []float64{2, 5}, 1}, {"recloser.rc", "", []float64{0.5, 2, 2}, 0}, {"recloser.rc shots=1", "", nil, 0},
		{"relay.rc recloseintervals=(15)", "", []float64{15}, 0}, {"relay.rc", "", nil, 0},
		{stated, "relay,line\nrc,tail\n", []float64{2, 5}, 1}, {stated, "relay,line,open1_s\nrc,tail,\n", nil, 0},
	} {
		var options Options
		if c.list != "" {
			options.RelayList = save(t, "r.csv", c.list)
		}
		g, _ := read(t, save(t, "m.dss", hamlet+"new "+c.device+" monitoredobj=line.tail"), options)
		require.Equal(t, []any{c.openS, c.fast}, []any{relaysByName(g)["rc"].OpenS, relaysByName(g)["rc"].FastShots}, c)
	}
}

func TestASourcesWeakerLevelIsItsOutage(t *testing.T) {
	for _, pairs := range [][]string{
		{"X0,Connection", secondLevel, "1.0,6.0,2.0,9.0", "1,6,2,9,3,18,4,27"},
		{"X0,Connection", secondLevel, "1.0,6.0,2.0,9.0", "3,18,4,27,1,6,2,9"},
		{"[SECTION]", "[SOURCE EQUIVALENT]\nFORMAT_SOURCEEQUIVALENT=NodeID,Voltage,R1,X1,R0,X0\nhv,69,3,18,4,27\n[SECTION]"},
	} {
		g, _ := read(t, savedExport(t, pairs...), Options{})
		require.Equal(t, []any{6.0, 9.0, &grid.Sequences{R1Ohm: 3, X1Ohm: 18, R0Ohm: 4, X0Ohm: 27}}, []any{g.Sources[0].X1Ohm, g.Sources[0].X0Ohm, g.Sources[0].Outage})
	}
	g, _ := read(t, savedExport(t, "X0,Connection", secondLevel, "1.0,6.0,2.0,9.0", "1,6,2,9,0,0,0,0"), Options{})
	require.Nil(t, g.Sources[0].Outage)
	_, _, err := Read(savedExport(t, "1.0,6.0,2.0,9.0", "1,6,0,0"), Options{})
	require.ErrorContains(t, err, "GRID: R0: it has no zero sequence")
}

func TestNoFileOfAnotherExportIsRead(t *testing.T) {
	for names, refused := range map[string]bool{
		"new_network new_equipment old_network old_equipment old_load": true,
		"new_network new_equipment old_load":                           true,
		"new_network new_load network equipment load":                  true,
		"network1 load1 network11 equipment11 load11":                  true,
		"network1 equipment1 load1 network11 equipment11 load11":       false,
		"new_network new_loads old_network old_loads equipment":        false,
	} {
		dir := t.TempDir()
		for name := range strings.FieldsSeq(names) {
			text, err := os.ReadFile("testdata/cyme/" + strings.TrimRight(name[strings.Index(name, "_")+1:], "1s") + ".txt")
			require.NoError(t, err)
			require.NoError(t, os.WriteFile(filepath.Join(dir, name+".txt"), text, 0o600))
		}
		if _, _, err := Read(filepath.Join(dir, strings.Fields(names)[0]+".txt"), Options{}); refused {
			require.ErrorContains(t, err, "must be in the same folder, and named alike", names)
		} else {
			require.NoError(t, err, names)
		}
	}
}

func TestAColumnOrATableOfAnExportThatIsNotReadIsNamed(t *testing.T) {
	_, notes := read(t, savedExport(t), Options{})
	require.NotContains(t, notes, "growth")
	_, notes = read(t, savedExport(t, "Value1,Value2", "Value1,Value2,Growth", "80.0,30.0", "80,30,1.4", "[CONVERTER]", "[FORECAST]\nFORMAT_FORECAST=Factor\n2\n[CONVERTER]"), Options{})
	require.Contains(t, notes, "[CUSTOMER LOADS] growth, [FORECAST] factor")
}

func TestOrdinaryLayoutsOfAnExportAreRead(t *testing.T) {
	want, _ := read(t, savedExport(t), Options{})
	g, _ := read(t, savedExport(t, "KVARC,KV\n", "KVARC,KVLN\n",
		"PV6,45,250.0", "PV6,80,90\nPV6,45,250.0\n[BESS SETTINGS]\nFORMAT_BESSSETTING=SectionID,Location,DeviceNumber\ntown,L,PV6"), Options{})
	require.Equal(t, want.Shunts, g.Shunts)
	require.Equal(t, []any{250.0, 90.0, grid.Battery}, []any{g.Sites[0].KVA, g.Sites[1].KVA, g.Sites[1].Kind})
}
