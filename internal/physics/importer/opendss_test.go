package importer

import (
	"fmt"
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
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
)

const stiff = "new circuit.c basekv=12.47 bus1=s z1=[0 1] z0=[0 1]\n"

// Scripts are read in any letter case, with abbreviations, values by position, `~` and `more`, both kinds of comment, `like`,
// `edit`, `batchedit`, `enable`, `disable`, `open`, `close`, `reset`, `var` and inline arithmetic. Redirects resolve in any case,
// and with either slash.
func TestSpellingsOfOneLineGiveOneCurrent(t *testing.T) {
	volts := 12470 / math.Sqrt(3)
	for _, text := range []string{
		"New Line.L Bus1=s Bus2=e R1=0.5 X1=1 R0=1.5 X0=3 C1=0 C0=0 Length=2",
		"NEW object=LINE.l s e r1 = 0.5, 1, 1.5, 3, 0, 0 len=(1 1 +) ! by position",
		"n line.l s e // short\n~len={8 sqrt sqr 4 /}\nmore r1=.5 x1=1\nm r0=1.5 x0=3 c1=0 c0=0",
		"/* new line.l s x\nnew nonsense */\nnew line.l s e r1=1 x1=2 r0=3 x0=6 c1=0 c0=0",
		"new linecode.k r1=0.5 x1=1 r0=1.5 x0=3 c1=0 c0=0 units=km\nnew line.l s e k 2000 units=m\nedit linecode.k r1=9",
		"new linecode.k rmatrix=(5|2 5|2 2 5) xmatrix='10 4 4|4 10 4|4 4 10' cmatrix=[0|0 0|0 0 0]\nnew line.l s e k (1 3 /)",
		"new line.k s k r1=1 x1=2 r0=3 x0=6 c1=0 c0=0\nnew line.l like=k bus1=s bus2=e\ndisable line.k",
		"var @r=1 @end=e\nnew line.l s @end.1.2.3 r1=@r x1=(@r 2 *) r0=3 x0=6 c1=0 c0=0 length=7\nline.l.length=1",
		"new line.l s e r1=1 x1=2 r0=3 x0=6 c1=0 c0=0 length=5\nbatchedit line.^L length=1\nopen line.l 2\nclose line.l 2",
		"new reactor.l bus1=s bus2=e z1=[1, 2] z0=[3, 6]",
	} {
		g, _ := read(t, save(t, "m.DSS", stiff+text), Options{})
		require.InEpsilon(t, volts/cmplx.Abs(1+3i), ampsAt(t, g, "e", fault.ABC), 1e-5, text)
		require.InEpsilon(t, 3*volts/cmplx.Abs(5+13i), ampsAt(t, g, "e", fault.AG), 1e-5, text)
	}
}

// The expected amps are what OpenDSS (DSS C-API 0.14.5) gives with a fault element of 1e-9 ohm on each phase.
func TestAgreesWithOpenDSS(t *testing.T) {
	g, _ := read(t, "testdata/everything.dss", Options{})
	table, err := sheet.Read("testdata/everything.csv", "bus", "a", "b", "c")
	require.NoError(t, err)
	for _, row := range table.Rows {
		currents := faultAt(t, g, row.Name("bus"), fault.AllPhase)
		for phase, column := range []string{"a", "b", "c"} {
			want := row.NumberOr(column, 0)
			require.InDelta(t, want, cmplx.Abs(currents[phase]), 1e-4*want+1e-6, "bus %s phase %s", row.Name("bus"), column)
		}
	}
	require.NoError(t, table.Err())
}

func TestLoadMultiplierSparesFixedLoads(t *testing.T) {
	const loads = stiff + "new load.a 3 s kw=100\nnew load.b 3 s kw=100 status=fixed\n"
	g, _ := read(t, save(t, "m.dss", loads+"set loadmult=2"), Options{})
	require.Equal(t, []float64{200, 100}, []float64{g.Loads[0].KW, g.Loads[1].KW})
	g, _ = read(t, save(t, "m.dss", loads+"set loadmult=0.5"), Options{CurrentsOnly: true})
	require.Equal(t, []float64{50, 100}, []float64{g.Loads[0].KW, g.Loads[1].KW})
}

func TestLoadsGrowWithTheYears(t *testing.T) {
	g, _ := read(t, save(t, "m.dss", stiff+"new load.a 3 s kw=100 status=fixed\nset year=3 %growth=10"), Options{})
	require.InDelta(t, 121, g.Loads[0].KW, 1e-6)
}

// A model's own sites count at `nameplate`, and its inverters give reactive support, since nothing says otherwise.
func TestGeneratorsBecomeSites(t *testing.T) {
	g, _ := read(t, save(t, "m.dss", stiff+`new generator.hydro bus1=s kw=1000 xdpp=0.15
		new generator.inverter bus1=s kva=300 model=7 conn=delta
		new storage.cell phases=1 bus1=s.3 kv=7.2 kwrated=50
		new pvsystem.gone bus1=s enabled=false`), Options{Supplied: draft.Supplied{InverterLimitPU: 1.1}})
	require.Equal(t, []grid.Site{
		{Name: "hydro", Kind: grid.Machine, KVA: 1200, KV: 12.47, Control: grid.Nameplate, RPU: 0.0075, XPU: 0.15, X0PU: 0.15},
		{Name: "inverter", Kind: grid.Solar, KVA: 300, KV: 12.47, Control: grid.Nameplate, LimitPU: 1.1, Support: true},
		{Name: "cell", Kind: grid.Battery, KVA: 50, KV: 7.2, Leg: &grid.Leg{grid.C, grid.Ground}, Control: grid.Nameplate, LimitPU: 1.1, Support: true},
	}, g.Sites)
}

func TestRelaySettings(t *testing.T) {
	path := save(t, "m.dss", stiff+`new line.a s a
		new line.b a b
		new tcc_curve.mine 3 (2 4 10) (13.5 4.5 1.5)
		new relay.a line.a phasecurve=mine phasetrip=400 tdphase=0.2 groundcurve=very_inv groundtrip=80 phaseinst=3000
		new recloser.b line.b phasetrip=200`)
	g, _ := read(t, path, Options{})
	require.Len(t, g.Relays, 2)
	require.Nil(t, g.Relays[0].Fixed)

	keep := Options{Supplied: draft.Supplied{KeepSettings: true}}
	g, _ = read(t, path, keep)
	mine := &protection.Table{Points: []protection.Point{{2, 13.5}, {4, 4.5}, {10, 1.5}}}
	phase := protection.Element{Curve: "mine", Table: mine, PickupA: 400, TMS: 0.2}
	ground := protection.Element{Curve: protection.IEEEVery, PickupA: 80, TMS: 1}
	first := protection.Shot{Phase: phase, Ground: ground}
	first.Phase.Stages = []protection.Stage{{PickupA: 3000, DelayS: 0.01}}
	require.Equal(t, &protection.Settings{
		Fuse: true, Phase: phase, Ground: ground, Reclosing: &protection.Reclosing{OpenS: []float64{0.5, 2, 2}, Fast: []protection.Shot{first}},
	}, g.Relays[0].Fixed)
	recloser := g.Relays[1].Fixed
	fast := recloser.Shot(0)
	require.Equal(t, []float64{0.07, 0.7}, []float64{fast.Phase.Time(500), recloser.Phase.Time(500)}, "curves A and D at 2.5 times pickup")
}

// Unless `--relays` replaces it, a fuse with no `RatedCurrent` is refused. With `--keep-settings`, so are a device that is left with
// OpenDSS's pickup of 1 A, an element with no curve for some shot, and any relay type but `current`.
func TestDevicesThatCannotBeKeptAreErrorsUnlessReplaced(t *testing.T) {
	for text, want := range map[string]string{
		"relay.r line.a phasecurve=very_inv":                          "it has no phasetrip",
		"relay.r line.a phasetrip=100 delay=0.2":                      "it has no groundtrip",
		"relay.r line.a phasetrip=100":                                "a pickup and no curve",
		"relay.r line.a phasetrip=100 phasecurve=a phaseinst=50":      "below the pickup",
		"relay.r line.a phasetrip=100 phasecurve=absent":              `there is no curve "absent"`,
		"relay.r line.a type=distance":                                "no overcurrent relay",
		"relay.r line.b switchedobj=line.a phasetrip=9 phasecurve=a":  "it measures one current and opens another",
		"recloser.r line.a phasetrip=99 grounddelayed=d groundtrip=9": "it has no groundfast curve",
		"recloser.r line.a phasetrip=99 shots=6":                      "6 shots, and only 3 recloseintervals",
	} {
		path := save(t, "m.dss", stiff+"new line.a s a\nnew line.b s b\nnew line.c s c\nnew "+text)
		keep := Options{Supplied: draft.Supplied{KeepSettings: true}}
		_, _, err := Read(path, keep)
		require.ErrorContains(t, err, "m.dss:5: ", text)
		require.ErrorContains(t, err, want, text)
		keep.RelayList = save(t, "r.csv", "relay,line\nr,a\n")
		read(t, path, keep)
	}
}

// A device at the far end of its line protects only what lies beyond. It gets a switch of its own, as does one on a transformer. One
// that measures beyond its breaker is placed where it measures.
func TestDevicesSitWhereTheModelPutsThem(t *testing.T) {
	g, _ := read(t, save(t, "m.dss", stiff+`new line.a s a
		new line.b a b
		new transformer.t buses=[b c] kvs=[12.47 4.16] xhl=5
		new load.l bus1=c kv=4.16
		new relay.far line.a 2
		new fuse.bank transformer.t ratedcurrent=65
		new relay.volts line.b type=voltage`), Options{})
	relays := relaysByName(g)
	require.Equal(t, "a.switch", g.Lines[relays["far"].Line].Name)
	require.Equal(t, "a", g.Lines[relays["a"].Line].Name, "the line before it needs a relay of its own")
	require.Equal(t, "t.switch", g.Lines[relays["bank"].Line].Name)
	require.Equal(t, []string{"relay.volts: as it is no overcurrent relay"}, g.LeftOut)

	g, _ = read(t, save(t, "m.dss", stiff+"new line.a s a\nnew fuse.far line.a 2"), Options{RelayList: save(t, "r.csv", "relay,line\nnew,a\n")})
	require.Len(t, g.Relays, 1, "a list replaces a device at either end of its line")
}

// For OpenDSS, `--inverter-limit` is 1.2 and `--machine-reactance` 0.2 unless given. Wherever a default sets an impedance or a
// rating, a note says so.
func TestDefaultsThatBearOnCurrentsAreNoted(t *testing.T) {
	for text, want := range map[string]string{
		"new line.l s e r1=0.3 x1=0.4":                                      "no r0 and x0, so OpenDSS's defaults give their zero sequence (supply --line-z0z1): line.l",
		"new line.l s e r1=0.3 r0=1":                                        "defaults apply: line.l (x1, x0)",
		"new vsource.v bus1=s basekv=12.47 mvasc1=90":                       "defaults apply: vsource.v (mvasc3)",
		"new vsource.v bus1=s basekv=12.47 x1=1 x0=2":                       "defaults apply: vsource.v (r1, r0)",
		"new transformer.t buses=[s e] xhl=5":                               "defaults apply: transformer.t (kva)",
		"new capacitor.c bus1=s":                                            "defaults apply: capacitor.c (kvar)",
		"new pvsystem.p bus1=s pmpp=900":                                    "defaults apply: pvsystem.p (kva)",
		"new linecode.k r1=1 x1=1 r0=1 x0=1\nnew line.l s e k 0.3 units=ft": "name no unit",
	} {
		_, notes := read(t, save(t, "m.dss", stiff+text), Options{})
		require.Contains(t, notes, want)
	}
	_, notes := read(t, save(t, "m.dss", stiff+"new line.l s e r1=0.3 x1=0.4 r0=1 x0=1"), Options{})
	require.NotContains(t, notes, "defaults")
}

func TestRegulatorControls(t *testing.T) {
	const model = `new circuit.c basekv=12.47 bus1=s pu=0.95
		new transformer.r buses=[s r] kvs=[12.47 12.47] kvas=[9000 9000] xhl=0.01
		new line.l r e r1=1 x1=1 r0=1 x0=1
		new load.l bus1=e kw=5000 pf=1
		new regcontrol.r transformer=r winding=2 vreg=120 band=2 ptratio=60 `
	for text, want := range map[string]struct {
		bus   int
		volts float64
	}{
		"bus=e":                        {2, 120},
		"bus=e vlimit=121":             {1, 120},
		"\nsolve\nset controlmode=off": {1, 120},
		"\nset controlmode=off\nsolve": {1, 114},
	} {
		g, _ := read(t, save(t, "m.dss", model+text), Options{})
		require.InDelta(t, want.volts, cmplx.Abs(atPeak(g.Parts()[0]).Flow().Voltage(want.bus)[0])/60, 1, text)
	}
}

// These are errors: a source that is not three-phase or has its own Z2, user-written models, positive-sequence models, and one open
// conductor of several. So is a source or a solution at another frequency than the circuit's.
func TestWhatIsNotUnderstoodIsAnErrorWithItsLine(t *testing.T) {
	for text, want := range map[string]string{
		"frobnicate":                                    "is not an OpenDSS command",
		"new widget.w":                                  "is not a class",
		"new line.l s e colour=red":                     `has no property for "colour=red"`,
		"new line.l s e length=ten":                     "is not a number",
		"new line.l s e length=(1 0 /)":                 "no finite result",
		"new line.l s e nocode":                         "no linecode of that name",
		"new line.l s e rmatrix=[1|2 3]":                "has 2 rows, but there are 3 phases",
		"new line.l s":                                  "needs both bus1 and bus2",
		"new load.l bus1=s kw=1,200":                    "no thousands separator",
		"new load.l bus1=s kvar=1 200":                  "no thousands separator",
		"new line.l s e length=1,5":                     "decimal point",
		"new transformer.t kvas=[1,500 1,500]":          "it has 4 values, but the number of windings is 2",
		"new load.l bus1=s kv=12470":                    "does not suit bus s at 12.47 kV",
		"new capacitor.c bus1=s kv=0.48":                "does not suit bus s",
		"new transformer.t buses=[s e] kvs=[12470 480]": "does not suit bus s",
		"new isource.i bus1=s amps=9 frequency=180":     "another frequency",
		"new pvsystem.p bus1=s pmpp=4000":               "far above the site's rating of 500 kVA",
		"new load.l bus1=s pf=95":                       "from -1 to 1",
		"new reactor.r bus1=s bus2=e x=1 rcurve=c":      "rcurve=c: this could change the result",
		"new capacitor.c bus1=s conn=delta bus2=e":      "bus2=e: this could change the result",
		"new energymeter.m action=allocate":             "it allocates loads",
		"edit circuit.c pu=1.05":                        "name Vsource.source",
		"set frequency=50":                              "the circuit's own frequency is 60 Hz",
		"new line.l s e phases=2.5":                     "and whole",
		"new upfc.i bus1=s":                             "changes fault currents and is not supported",
		"new transformer.t windings=4":                  "must be from 2 to 3",
		"new transformer.t bus=s":                       "winding 2 has no bus",
		"new generator.g usermodel=x.dll":               "a model that cannot be read",
		"vsource.source.z2=[1 1]":                       "negative-sequence impedance",
		"vsource.source.mvasc1=9000":                    "under 1.5 times the three-phase",
		"edit line.absent length=1":                     "has not been defined",
		"open vsource.source 1 2":                       "one conductor of several",
		"set cktmodel=positive":                         "not supported",
		"set nonsense=1":                                "is not an OpenDSS option",
		"reduce":                                        "changes the circuit and is not supported",
		"redirect absent.dss":                           "has no single file or folder named",
		"redirect M.DSS":                                "redirect loop",
		"redirect .":                                    "not a regular file",
	} {
		_, _, err := Read(save(t, "m.dss", stiff+text), Options{})
		require.ErrorContains(t, err, "m.dss:2: ", text)
		require.ErrorContains(t, err, want, text)
	}
}

// A model may hold 64 MiB, 10,000 files and 2 million assignments in all. A file counts each time that it is read.
func TestInputThatMultipliesItselfIsRefused(t *testing.T) {
	folder := t.TempDir()
	for i := range 40 {
		text := strings.Repeat(fmt.Sprintf("redirect %d.dss\n", i+1), 2*min(1, 39-i))
		require.NoError(t, os.WriteFile(filepath.Join(folder, fmt.Sprintf("%d.dss", i)), []byte(text), 0o600))
	}
	_, _, err := Read(filepath.Join(folder, "0.dss"), Options{})
	require.ErrorContains(t, err, "larger than the limit")

	_, _, err = Read(save(t, "m.dss", "var @a=1\n"+strings.Repeat("var @a=(@a @a)\n", 60)), Options{})
	require.ErrorContains(t, err, "more than the limit")
}
