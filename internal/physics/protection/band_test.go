package protection_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	_ "github.com/epochrelay/epochrelay/internal/files/seedtest"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

func link(t require.TestingT, name protection.Link) protection.Element {
	e, err := name.Element()
	require.NoError(t, err)
	return e
}

func tabulated() protection.Element {
	return protection.Element{Curve: "d", PickupA: 100, TMS: 2, Table: &protection.Table{Points: []protection.Point{{2, 16}, {8, 1}, {10, 1}, {20, 0.5}}}}
}

func TestUSCurvesFollowTheirFormulas(t *testing.T) {
	for i, want := range []float64{0.3405, 0.4279, 0.2580, 0.2715, 0.1072} {
		require.InDelta(t, want, protection.USCurves()[i].Time(5), 1e-4)
	}
	curve, found := protection.ParseCurve("U3")
	require.True(t, found)
	require.Equal(t, protection.U3, curve)
}

func TestATableIsStraightOnLogLogPaper(t *testing.T) {
	e := tabulated()
	for amps, want := range map[float64]float64{200: 32, 400: 8, 900: 2, 2000: 1, 1e6: 1} {
		require.InEpsilon(t, want, e.Time(amps), 1e-9, amps)
	}
	require.True(t, math.IsInf(e.Time(199), 1))
	e.Table.Fuse = true
	require.InEpsilon(t, 0.25, e.Time(4000), 1e-9, "a fuse goes on at constant I²t")
	e.Table.Clearing = []protection.Point{{2.5, 16}, {20, 1.5}}
	require.NoError(t, e.Table.Validate())
	slowest := e.Slowest()
	require.InEpsilon(t, 3, slowest.Time(4000), 1e-9)
	e.Table.Clearing[1][1] = 0.4
	require.ErrorContains(t, e.Table.Validate(), "clearing: comes before the melt")
}

// Where it is not known from which multiple a curve is flat, a proof takes the slowest case for a primary and the fastest for a
// backup. At 50 times pickup, `iec-ei` with a `tms` of 1 takes 0.20 s if it is flat from 20, and 0.03 s if from 50.
func TestAnUnknownFlatPointIsABand(t *testing.T) {
	e := protection.Element{Curve: protection.IECExtreme, PickupA: 100, TMS: 1, FlatAt: 20, FlatUpTo: 50}
	fastest, middle, slowest := e.Fastest(), e.Within(2.0/3), e.Slowest()
	require.InEpsilonSlice(t, []float64{80.0 / 2499, 80.0 / 899, 80.0 / 399}, []float64{fastest.Time(9000), middle.Time(9000), slowest.Time(9000)}, 1e-9)
	require.InEpsilon(t, fastest.Time(1900), slowest.Time(1900), 1e-12)
}

// A fuse operates somewhere between minimum melt and total clearing. A 25K link melts from 50 A, and in 0.1 s at 350 A. Between
// those it follows constant I²t. It has cleared by 20% more current, plus 0.8 of a 60 Hz cycle (13.3 ms) of arcing.
func TestALinkIsABand(t *testing.T) {
	for name, meltA := range map[protection.Link]float64{"25K": 350, "65t": 1650, "100K": 1520, "200T": 6250} {
		e := link(t, name)
		melt, clearing := e.Fastest(), e.Slowest()
		require.InEpsilon(t, 0.1, melt.Time(meltA), 1e-3)
		require.InEpsilon(t, 0.1+0.8/60, clearing.Time(1.2*meltA), 1e-3)
		require.Equal(t, clearing, clearing.Slowest(), "an edge is no band")
	}
	for _, name := range []protection.Link{"", "K", "25", "25KT", "-3K", "NaNK", "InfT"} {
		_, err := name.Element()
		require.Error(t, err, name)
	}
	require.Equal(t, []protection.Link{"1K", "8K", "25K", "900K"},
		[]protection.Link{protection.LinkFor(0), protection.LinkFor(6.9), protection.LinkFor(25), protection.LinkFor(900)})
}

func TestTheRulesForFuses(t *testing.T) {
	require.InEpsilonSlice(t, []float64{0.9, 0.72, 0.8, 0.9}, []float64{
		protection.LeastBackupS(0.6, 0.3, false, false), protection.LeastBackupS(0.6, 0.3, true, false),
		protection.LeastBackupS(0.6, 0.3, true, true), protection.LeastBackupS(0.6, 0.3, false, true),
	}, 1e-9)
}

func TestEdgesBoundTheBandAndInvertExactly(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		melting := tabulated()
		melting.Table.Fuse = true
		e := rapid.SampledFrom([]protection.Element{tabulated(), melting, link(t, "40T"), {
			Curve: rapid.SampledFrom(protection.BuiltIn()[:13]).Draw(t, "curve"), PickupA: 80, TMS: 0.7, AdderS: 0.02, FlatAt: 20, FlatUpTo: 50,
		}}).Draw(t, "element")
		fastest, one, slowest := e.Fastest(), e.Within(rapid.Float64Range(0, 1).Draw(t, "share")), e.Slowest()
		amps := rapid.Float64Range(250, 9000).Draw(t, "amps")
		seconds := one.CurveTime(amps)
		require.LessOrEqual(t, fastest.Time(amps), seconds*(1+1e-12))
		require.LessOrEqual(t, seconds, slowest.Time(amps)*(1+1e-12))
		from := one.CurveFrom(seconds * (1 + 1e-13))
		require.LessOrEqual(t, from, amps*(1+1e-6))
		require.LessOrEqual(t, one.CurveTime(from*(1+1e-6)), seconds*(1+1e-9))
		require.Greater(t, one.CurveTime(from*(1-1e-6)), seconds)
	})
}

func TestARecloserUsesItsFastShotsFirst(t *testing.T) {
	s := veryInverse()
	s.Ground = protection.Element{Curve: protection.Definite, PickupA: 50, TMS: 1}
	fast := protection.Shot{Phase: protection.Element{Curve: protection.Definite, PickupA: 60, TMS: 0.05}}
	s.Reclosing = &protection.Reclosing{OpenS: []float64{1, 2, 2}, Fast: []protection.Shot{fast, fast}}
	require.NoError(t, s.Validate())
	require.Equal(t, 4, s.Shots())
	for trips, want := range []float64{0.05, 0.05, 1.35, 1.35} {
		shot := s.Shot(trips)
		require.InEpsilon(t, want, shot.Time(protection.Currents{Phase: 200}), 1e-9)
		require.Equal(t, s.Ground, shot.Ground)
	}
	s.Reclosing.OpenS = nil
	require.ErrorContains(t, s.Validate(), "no fewer than the 2 fast ones")
}

// A disk runs back over seconds, and a fuse cools slowly, so a recloser's shots add up in them.
func TestADiskAndAFuseRememberAnEarlierShot(t *testing.T) {
	left := func(e protection.Element, openS float64) float64 {
		var timer protection.Timer
		s, fault := &protection.Settings{Phase: e}, protection.Currents{Phase: 500}
		timer.Apply(s, fault)
		timer.Advance(0.6 * s.Time(fault))
		timer.Apply(s, protection.Currents{})
		require.False(t, timer.PickedUp())
		timer.Advance(openS)
		timer.Apply(s, fault)
		return timer.Remaining() / s.Time(fault)
	}
	e := protection.Element{Curve: protection.U3, PickupA: 100, TMS: 2}
	require.InEpsilon(t, 1, left(e, 0.1), 1e-9)
	e.Reset = protection.UnknownReset
	require.InEpsilon(t, 1, left(e.Slowest(), 0.1), 1e-9)
	require.InEpsilon(t, 0.4+2/7.76, left(e.Fastest(), 2), 1e-9, "a whole reset takes 2 × 3.88 s")
	require.InEpsilon(t, 1, left(e.Fastest(), 60), 1e-9)
	require.InEpsilon(t, 0.5, left(link(t, "25K"), 2), 1e-9)
}

func TestASourceStopsAtItsEarliestTrip(t *testing.T) {
	trips := protection.SourceTrips{PhasePU: 2, PhaseS: 0.5, ResidualPU: 0.2, ResidualS: 0.3, UndervoltagePU: 0.5, UndervoltageS: 0.16}
	for in, want := range map[protection.Infeed]float64{
		{Phase: 1, Voltage: 1}: math.Inf(1), {Phase: 3, Voltage: 0.9}: 0.5, {Phase: 3, Residual: 1, Voltage: 0.9}: 0.3, {Phase: 5}: 0.16,
	} {
		require.Equal(t, []float64{want}, []float64{trips.Time(in)})
	}
	require.InDelta(t, 2, trips.RunOnS(), 0)
}
