package importer

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

func importingOf(t *testing.T, model, relays string) *importing {
	i := &importing{t: t, model: model, out: save(t, "grid.toml", "")}
	if relays != "" {
		i.RelayList = save(t, "r.csv", relays)
	}
	g, _ := read(t, model, i.Options)
	require.NoError(t, g.WriteFile(i.out))
	return i
}

// age makes the grid pass for one with the first marks.
func (i *importing) age() { i.edit(i.out, mark(markAll), "") }

func TestARenamedSourceOrSiteIsStillTheModels(t *testing.T) {
	for _, first := range []bool{false, true} {
		i := newImporting(t)
		if first {
			i.useFirstMarks()
		}
		i.edit(i.out, "name = 'source'", "name = 'oak'\noutage_factor = 2")
		i.edit(i.out, "name = 'roof'", "name = 'barn'")
		i.edit(i.model, "x1=0.9", "x1=4")
		for _, kva := range []float64{100, 200, 300} {
			i.edit(i.model, fmt.Sprint("kva=", kva), fmt.Sprint("kva=", kva+100))
			notes, g := i.mustAgain(), i.grid()
			require.Contains(t, notes, "name"+keptNote)
			require.Equal(t, []any{1, "oak", 4.0, 2.0}, []any{len(g.Sources), g.Sources[0].Name, g.Sources[0].X1Ohm, g.Sources[0].OutageFactor})
			require.Equal(t, []any{1, "barn", kva + 100}, []any{len(g.Sites), g.Sites[0].Name, g.Sites[0].KVA})
		}
		i.edit(i.model, "bus1=sub r1", "bus1=o r1")
		_, err := i.again()
		require.ErrorContains(t, err, "source oak may be the model's source source")
	}
}

const secondLevel = "X0,SecondLevelR1,SecondLevelX1,SecondLevelR0,SecondLevelX0,Connection"

func TestOnlyAWeakerOutageReplacesTheUsers(t *testing.T) {
	for _, own := range []string{"outage_factor = 2", "outage = {r1_ohm=2, x1_ohm=12, r0_ohm=4, x0_ohm=18}"} {
		for level, want := range map[string]float64{"1,7,2,10": 12, "3,18,4,27": 18, "3,18,2,10": 0} {
			i := importingOf(t, savedExport(t, "X0,Connection", secondLevel, "1.0,6.0,2.0,9.0", "1,6,2,9,0,0,0,0"), "")
			i.edit(i.out, "[[source]]\n", "[[source]]\n"+own+"\n")
			i.edit(filepath.Join(filepath.Dir(i.model), "equipment.txt"), "1,6,2,9,0,0,0,0", "1,6,2,9,"+level)
			if want == 0 {
				_, err := i.again()
				require.ErrorContains(t, err, "in one sequence")
				continue
			}
			for range 2 {
				i.mustAgain()
				z1, _ := i.grid().Sources[0].Impedance(true)
				require.Equal(t, want, imag(z1), "%s, %s", own, level)
			}
		}
	}
}

func TestASecondLevelThatIsNewlyReadLeavesTheUsersImpedance(t *testing.T) {
	i := importingOf(t, savedExport(t), "")
	i.age()
	i.edit(i.out, "x1_ohm = 6.0", "x1_ohm = 4.0")
	i.model = savedExport(t, "X0,Connection", secondLevel, "1.0,6.0,2.0,9.0", "1,6,2,9,1,5,2,8")
	for range 2 {
		i.mustAgain()
		require.Equal(t, 4.0, i.grid().Sources[0].X1Ohm)
	}
}

func TestASecondLevelCountsOnlyWhereItIsFilledAndDiffers(t *testing.T) {
	with := func(level string) string {
		return savedExport(t, "X0,Connection", secondLevel, "1.0,6.0,2.0,9.0", "1,6,2,9,"+level)
	}
	for level, outage := range map[string]*grid.Sequences{
		"1,6.000001,2,8.999999": nil, "0,0,4,27": {R1Ohm: 1, X1Ohm: 6, R0Ohm: 4, X0Ohm: 27}, "3,18,,": {R1Ohm: 3, X1Ohm: 18, R0Ohm: 2, X0Ohm: 9},
	} {
		g, _ := read(t, with(level), Options{})
		require.Equal(t, []any{6.0, 9.0, outage}, []any{g.Sources[0].X1Ohm, g.Sources[0].X0Ohm, g.Sources[0].Outage}, level)
	}
	_, _, err := Read(with("3,0,4,27"), Options{})
	require.ErrorContains(t, err, "SecondLevelX1: it has a resistance and no reactance")
}

func TestOnlyNewlyStatedOpenTimesReplaceTheUsers(t *testing.T) {
	for _, c := range []struct {
		device, list string
		first        bool
		want         float64
	}{
		{"", "", true, 15}, {"", "", false, 15}, {"recloseintervals=(5)", "", true, 15}, {"shots=2 recloseintervals=(5)", "", false, 5},
		{"", "relay,line\nrc,tail\n", false, 15}, {"", "relay,line,open1_s\nrc,tail,7\n", true, 7},
	} {
		i := importingOf(t, save(t, "m.dss", hamlet+"new recloser.rc shots=1 monitoredobj=line.tail"), "")
		if i.edit(i.out, "[[relay]]\nname = 'rc'\n", "[[relay]]\nname = 'rc'\nopen_s = [15]\n"); c.first {
			i.age()
		}
		if i.edit(i.model, "shots=1", c.device); c.list != "" {
			i.RelayList = save(t, "r.csv", c.list)
		}
		for range 2 {
			i.mustAgain()
			require.Equal(t, []float64{c.want}, relaysByName(i.grid())["rc"].OpenS, c)
		}
	}
}

func TestOpenTimesThatAreNewlyReadDoNotReplaceEditedSettings(t *testing.T) {
	i := importingOf(t, save(t, "m.dss", hamlet+"new recloser.rc shots=1 monitoredobj=line.tail"), "relay,line,kind,curve,pickup_a,tms\nrc,tail,fixed,iec-vi,120,0.2\n")
	i.age()
	i.edit(i.out, "pickup_a = 120.0", "pickup_a = 150.0")
	i.edit(i.model, "shots=1", "")
	_, err := i.again()
	require.ErrorContains(t, err, "fixed of relay rc differs")
}

func TestALightCaseDoesNotRaiseTheUsersLeastLoad(t *testing.T) {
	i := importingOf(t, save(t, "m.dss", hamlet+"new load.homes bus1=b kw=900"), "")
	i.edit(i.out, "min_load = 0.3", "min_load = 0.1")
	i.edit(i.model, "kw=900", "kw=900\nset loadmult=0.2")
	i.mustAgain()
	require.Equal(t, 0.1, i.grid().Limits.MinLoad)
}

func TestABlindTimeThatGoesIsNotSaidToBeKept(t *testing.T) {
	i := newImporting(t)
	i.useFirstMarks()
	require.NotContains(t, i.mustAgain(), "switch_time")
	i.useFirstMarks()
	i.edit(i.out, "type = 'fleet'\n", "type = 'fleet'\nswitch_time = '4ms'\n")
	notes := i.mustAgain()
	require.Contains(t, notes, "replaces switch_time of the earlier grid: relay CB2")
	require.NotContains(t, notes, "switch_time"+keptNote)
}

func TestALoadThatShrinksCountsAtItsStatedPower(t *testing.T) {
	model := save(t, "m.dss", hamlet+"new load.homes bus1=b kw=900\nset %growth=-50 year=3")
	g, _ := read(t, model, Options{})
	require.Equal(t, []float64{900, 0.25, 1}, []float64{totalKW(g), g.Limits.MinLoad, g.Limits.MaxLoad})
	g, _ = read(t, model, Options{CurrentsOnly: true})
	require.Equal(t, 225.0, totalKW(g))
}
