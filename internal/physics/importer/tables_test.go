package importer

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

const curveHeading = "curve,multiple,amps,seconds\n"

func listedCurve(name string, first, seconds float64) string {
	return fmt.Sprintf("%s,%g,,%g\n%[1]s,20,,0.1\n", name, first, seconds)
}

func declaredCurve(name string, first, seconds float64) string {
	return fmt.Sprintf("[[curve]]\nname = %q\npoints = [[%g, %g], [20, 0.1]]\n", name, first, seconds)
}

func modelledCurve(name string, first, seconds float64) string {
	return fmt.Sprintf("new tcc_curve.%s npts=2 c_array=[%g 20] t_array=[%g 0.1]\n", name, first, seconds)
}

func TestARelaysCurveKeepsItsMultiplesAndItsPickup(t *testing.T) {
	const relays = "relay,line,kind,curve,pickup_a,tms\nR,head,adaptive,k,110,1\nF,tail,fixed,k,90,1\n"
	listed, _ := read(t, save(t, "m.dss", hamlet), Options{CurveList: save(t, "c.csv", curveHeading+listedCurve("k", 2, 3)), RelayList: save(t, "r.csv", relays)})
	modelled, _ := read(t, save(t, "m.dss", hamlet+modelledCurve("k", 2, 3)+"new relay.r monitoredobj=line.head phasecurve=k phasetrip=110"), Options{})

	want := protection.Element{Curve: "k", PickupA: 110, TMS: 1, Table: &protection.Table{Points: []protection.Point{{2, 3}, {20, 0.1}}}}
	require.Equal(t, want, relaysByName(listed)["R"].InService.Phase)
	require.Equal(t, want, modelled.Relays[0].InService.Phase)
	require.Equal(t, 90.0, relaysByName(listed)["F"].Fixed.Phase.PickupA)
}

func TestAModelsCurveInAmpsPicksUpAtItsFirstPoint(t *testing.T) {
	const curve = "new tcc_curve.k npts=2 c_array=[200 2000] t_array=[3 0.1]\n"
	g, _ := read(t, save(t, "m.dss", hamlet+curve+"new relay.r monitoredobj=line.head phasecurve=k phasetrip=1"), Options{})
	phase := g.Relays[0].InService.Phase
	require.Equal(t, []float64{200, 3, 0.1}, []float64{phase.PickupA, phase.Time(200), phase.Time(2000)})
}

func TestCurvesThatShareANameKeepTheirOwnPoints(t *testing.T) {
	for _, declared := range []string{"k", "K"} {
		options := Options{
			TypeFile:  save(t, "t.toml", "version = 1\n"+declaredCurve(declared, 2, 5)),
			CurveList: save(t, "c.csv", curveHeading+listedCurve("k", 2, 4)),
			RelayList: save(t, "r.csv", "relay,line,kind,curve,pickup_a,tms\nlisted,tail,fixed,k,100,1\n"),
		}
		options.KeepSettings = true
		g, notes := read(t, save(t, "m.dss", hamlet+modelledCurve("k", 2, 3)+"new relay.own monitoredobj=line.head phasecurve=k phasetrip=100"), options)
		relays := relaysByName(stored(t, g))
		require.Equal(t, []float64{3, 4}, []float64{relays["own"].Fixed.Phase.Time(200), relays["listed"].Fixed.Phase.Time(200)})
		require.Contains(t, notes, "k is now "+string(relays["own"].Fixed.Phase.Curve))
		require.Contains(t, notes, "k is now "+string(relays["listed"].Fixed.Phase.Curve))
	}
}

func TestTheSameCurveFromTwoInputsIsOneCurve(t *testing.T) {
	model := save(t, "m.dss", hamlet+modelledCurve("k", 2, 3)+"new relay.own monitoredobj=line.head phasecurve=k phasetrip=100")
	g, notes := read(t, model, Options{
		TypeFile: save(t, "t.toml", "version = 1\n"+declaredCurve("K", 2, 3)), CurveList: save(t, "c.csv", curveHeading+listedCurve("k", 2, 3)),
	})
	require.Len(t, g.OwnCurves(), 1)
	require.Equal(t, protection.Curve("K"), g.Relays[0].InService.Phase.Curve)
	require.NotContains(t, notes, "is now")
}

// drawInputs writes a model and its lists, whose curves come from every input and often share names.
func (i *importing) drawInputs(random *rand.Rand) {
	curves := func(write func(string, float64, float64) string) (names []string, text string) {
		for _, name := range []string{"j", "k", "k-table"} {
			if random.IntN(3) > 0 {
				names, text = append(names, name), text+write(name, pick(random, []float64{1, 2}), pick(random, []float64{3, 4}))
			}
		}
		return names, text
	}
	modelled, model := curves(modelledCurve)
	listed, list := curves(listedCurve)
	declared, types := curves(declaredCurve)
	model += fmt.Sprintf("new relay.own monitoredobj=line.head phasetrip=300 phasecurve=%s\n", pick(random, append(append(modelled, listed...), "a")))
	list += fmt.Sprintf("link,,%d,100\nlink,,1000,1\n", 50+50*random.IntN(2))
	relay := fmt.Sprintf("%s,%s,100,1", pick(random, []string{"fixed", "adaptive"}), pick(random, append(append(listed, declared...), "iec-vi")))
	relays := "relay,line,kind,curve,pickup_a,tms\nR,tail," + pick(random, []string{relay, relay, "fuse,link"}) + "\n"

	i.KeepSettings = random.IntN(2) == 0
	for path, text := range map[string]string{i.model: hamlet + model, i.CurveList: curveHeading + list, i.TypeFile: "version = 1\n" + types, i.RelayList: relays} {
		require.NoError(i.t, os.WriteFile(path, []byte(text), 0o600))
	}
}

func TestAnySequenceOfImportsEndsAsAFreshOne(t *testing.T) {
	for seed := range sweeptest.Size[uint64](300, 40) {
		random := rand.New(rand.NewPCG(seed, 0))
		i := &importing{t, save(t, "m.dss", ""), save(t, "grid.toml", ""), Options{CurveList: save(t, "c.csv", ""), TypeFile: save(t, "t.toml", ""), RelayList: save(t, "r.csv", "")}}
		i.drawInputs(random)
		first, _ := read(t, i.model, i.Options)
		require.NoError(t, first.WriteFile(i.out))
		for step := range 5 {
			if random.IntN(2) == 0 {
				i.drawInputs(random)
			}
			notes := i.mustAgain()
			i.Earlier = nil
			fresh, _ := read(t, i.model, i.Options)
			fresh, again := stored(t, fresh), i.grid()
			require.Equal(t, []any{fresh.Relays, fresh.Curves, fresh.Digest()}, []any{again.Relays, again.Curves, again.Digest()}, "seed %d, step %d", seed, step)
			require.NotContains(t, notes, "earlier grid", "seed %d, step %d", seed, step)
		}
	}
}

func newListedCurve(t *testing.T) *importing {
	i := &importing{t, save(t, "m.dss", hamlet), save(t, "grid.toml", ""), Options{
		CurveList: save(t, "c.csv", curveHeading+listedCurve("k", 2, 3)),
		RelayList: save(t, "r.csv", "relay,line,kind,curve,pickup_a,tms\nCB,head\nR,tail,fixed,k,100,1\n"),
	}}
	g, _ := read(t, i.model, i.Options)
	require.NoError(t, g.WriteFile(i.out))
	return i
}

func TestAListedCurveThatWasCorrectedInTheGridStaysSoUntilTheListChanges(t *testing.T) {
	i := newListedCurve(t)
	seconds := func() float64 { return relaysByName(i.grid())["R"].Fixed.Phase.Time(200) }
	i.edit(i.out, "[2.0, 3.0]", "[2.0, 7.0]")
	for range 3 {
		require.Contains(t, i.mustAgain(), "curve k")
		require.Equal(t, 7.0, seconds())
	}
	i.edit(i.CurveList, "k,2,,3", "k,2,,5")
	require.Contains(t, i.mustAgain(), "the import replaces")
	require.Equal(t, 5.0, seconds())
}

// The stored grid is what 08fc99c9 wrote for the inputs of newListedCurve, after three imports.
func TestAGridWhoseCurvesWereScaledIsMendedByAnImport(t *testing.T) {
	scaled, err := os.ReadFile("testdata/scaled-curves.toml")
	require.NoError(t, err)
	i := newListedCurve(t)
	want := relaysByName(i.grid())["R"].Fixed
	i.out = save(t, "grid.toml", string(scaled))
	require.True(t, i.grid().HasOutdatedImport())
	i.mustAgain()
	require.Equal(t, want, relaysByName(i.grid())["R"].Fixed)
	require.False(t, i.grid().HasOutdatedImport())

	// This pickup may be the relay's, or twice that.
	const own = "[relay.in_service.phase]\ncurve = 'k'\npickup_a = 600\ntms = 1\n\n[[relay]]\nname = 'R'"
	i.out = save(t, "grid.toml", strings.Replace(string(scaled), "[[relay]]\nname = 'R'", own, 1))
	_, err = i.again()
	require.ErrorContains(t, err, `relay CB is on the curve "k"`)
	i.edit(i.out, "[[1.0, 3.0], [10.0, 0.1]]", "[[2.0, 3.0], [20.0, 0.1]]")
	i.mustAgain()
	require.Equal(t, 3.0, relaysByName(i.grid())["CB"].InService.Phase.Time(1200))
}
