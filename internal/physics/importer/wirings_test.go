package importer

import (
	"fmt"
	"math"
	"math/cmplx"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/fault"
)

// wiring is a regulator on the bus a, between two lines. It is written both as an OpenDSS script, and coil by coil for ngspice.
type wiring struct {
	script, netlist strings.Builder
	parts           int
}

const (
	lineOhm   = 0.6 + 1.4i
	jumperOhm = 0.001
)

// part adds a line to the netlist, under a name of its own that starts with the letter of its kind.
func (w *wiring) part(kind, format string, args ...any) (name string) {
	w.parts++
	name = fmt.Sprint(kind, w.parts)
	fmt.Fprintf(&w.netlist, name+" "+format+"\n", args...)
	return name
}

// impedance is for a run at one radian a second, where a henry is an ohm.
func (w *wiring) impedance(from, to string, ohm complex128) {
	middle := fmt.Sprint("m", w.parts)
	w.part("r", "%s %s %g", from, middle, real(ohm))
	w.part("l", "%s %s %g", middle, to, imag(ohm))
}

func spiceNode(bus string, node int) string {
	if node == 0 {
		return "0"
	}
	return fmt.Sprint(bus, node)
}

func dotted(bus string, nodes []int) string {
	return bus + "." + strings.ReplaceAll(strings.Trim(fmt.Sprint(nodes), "[]"), " ", ".")
}

// join adds uncoupled wires, as a line of a km or else as a jumper.
func (w *wiring) join(from string, fromNodes []int, to string, toNodes []int, ohm complex128) {
	ends := fmt.Sprintf("%d phases=%d bus1=%s bus2=%s", w.parts, len(fromNodes), dotted(from, fromNodes), dotted(to, toNodes))
	if ohm == jumperOhm {
		fmt.Fprintf(&w.script, "new reactor.j%s r=%g x=0\n", ends, real(ohm))
	} else {
		fmt.Fprintf(&w.script, "new line.l%s r1=%[2]g r0=%[2]g x1=%[3]g x0=%[3]g c1=0 c0=0 length=1 units=km\n", ends, real(ohm), imag(ohm))
	}
	for i := range fromNodes {
		w.impedance(spiceNode(from, fromNodes[i]), spiceNode(to, toNodes[i]), ohm)
	}
}

// unit adds a transformer with both coils on the bus a. As in OpenDSS, its leakage is per unit of the tapped turns.
func (w *wiring) unit(shunt, series []int, shuntKV, seriesKV, tap float64, more string) {
	fmt.Fprintf(&w.script, "new transformer.u%d phases=1 buses=[%s %s] kvs=[%g %g] kvas=[200 200] xhl=8 %%loadloss=1 wdg=1 %s wdg=2 mintap=-1 maxtap=1 tap=%g\n",
		w.parts, dotted("a", shunt), dotted("a", series), shuntKV, seriesKV, more, tap)
	across := spiceNode("a", shunt[0]) + " " + spiceNode("a", shunt[1])
	inner, turns := fmt.Sprint("c", w.parts), seriesKV*tap/shuntKV
	w.impedance(spiceNode("a", series[0]), inner, (0.01+0.08i)*complex(seriesKV*seriesKV*tap*tap/0.2, 0)+1e-6)
	coil := w.part("e", "%s %s %s %g", inner, spiceNode("a", series[1]), across, turns)
	w.part("f", "%s %s %g", across, coil, -turns)
}

// newWiring draws one. It is ordinary if it is a wye or an open delta of boosters, whose phases leave on the spare nodes or their own.
func newWiring(seed uint64) (w *wiring, ordinary bool) {
	w, r := &wiring{}, rand.New(rand.NewPCG(seed, 0))
	oneIn := func(n int) bool { return r.IntN(n) == 0 }
	abc := []int{1, 2, 3}
	w.script.WriteString("new circuit.c basekv=11 bus1=s r1=0.1 x1=1 r0=0.1 x0=1\n")
	for _, phase := range abc {
		w.part("v", "g%d 0 ac %g %d", phase, 11000/math.Sqrt(3), 120-120*phase)
		w.impedance(spiceNode("g", phase), spiceNode("s", phase), 0.1+1i)
	}
	w.join("s", abc, "a", abc, lineOhm)

	// returns gives the node on which each boosted phase's shunt coil ends.
	order, shuntKV := r.Perm(3), 11.0
	one, other, common := order[0]+1, order[1]+1, order[2]+1
	returns, out, earthing := map[int]int{}, []int{1, 2, 3}, ""
	ordinary = true
	switch r.IntN(7) {
	case 0, 1: // open delta
		returns[one], returns[other] = common, common
	case 2: // the same, with jumpers to the common phase
		returns[one], returns[other] = 4, 5
		w.join("a", []int{4, 5}, "a", []int{common, common}, jumperOhm)
		if oneIn(3) {
			out[common-1], ordinary = 4, false
		}
	case 3: // wye
		returns[one], returns[other], returns[common], shuntKV = 0, 0, 0, 6.35
	case 4: // one unit, earthed through a resistor
		returns[one], shuntKV, earthing = 4, 6.35, "rneut=40"
		w.impedance("a4", "0", 40)
	case 5: // closed delta
		returns[one], returns[other], returns[common], ordinary = other, common, one, false
	case 6: // the second unit's shunt coil ends on the first's output
		returns[one], returns[other], ordinary = common, 6+one, false
	}
	seriesKV := shuntKV / 10
	if oneIn(8) {
		seriesKV, ordinary = shuntKV/3, false
	}
	for _, phase := range abc {
		end, boosted := returns[phase]
		if !boosted {
			continue
		}
		shunt, series := []int{phase, end}, []int{6 + phase, phase}
		if earthing == "" && oneIn(3) {
			shunt = []int{end, phase}
		}
		if oneIn(3) {
			series = []int{phase, 6 + phase}
		}
		w.unit(shunt, series, shuntKV, seriesKV, []float64{-0.5, 0, 0.25, 0.5, 1}[r.IntN(5)], earthing)
		out[phase-1] = 6 + phase
	}

	// The phases leave together or apart, by jumpers or by lines.
	leaving := r.Perm(3)
	for len(leaving) > 0 {
		var from, to []int
		count := 1 + r.IntN(len(leaving))
		for _, i := range leaving[:count] {
			from, to = append(from, out[i]), append(to, i+1)
		}
		w.join("a", from, "r", to, []complex128{jumperOhm, lineOhm}[r.IntN(2)])
		leaving = leaving[count:]
	}
	w.join("r", abc, "e", abc, lineOhm)
	return w, ordinary
}

// groundFault gives ngspice's amps for a bolted fault from some phases of the bus e to ground.
func (w *wiring) groundFault(t *testing.T, phases ...int) (amps [3]float64) {
	text := "regulator\n" + w.netlist.String()
	for _, phase := range phases {
		text += fmt.Sprintf("vfault%d e%[1]d 0 0\n", phase)
	}
	text += ".options noopac\n.control\nset numdgt=12\nac lin 1 0.15915494309189535 0.15915494309189535\nprint all\nquit\n.endc\n.end\n"
	output, err := exec.CommandContext(t.Context(), "ngspice", "-n", "-b", save(t, "regulator.cir", text)).CombinedOutput()
	require.NoError(t, err, string(output))
	for _, phase := range phases {
		found := regexp.MustCompile(fmt.Sprintf(`vfault%d#branch = (\S+)`, phase)).FindSubmatch(output)
		require.NotNil(t, found, string(output))
		var re, im float64
		_, err := fmt.Sscanf(string(found[1]), "%g,%g", &re, &im)
		require.NoError(t, err)
		amps[phase-1] = math.Hypot(re, im)
	}
	return amps
}

// Regulators that are given by their coils are wired at random, and solved coil by coil in ngspice. Each is refused, or gives the
// same fault currents to 0.1%. None in wye or open delta is refused for leaving by separate jumpers or lines.
func TestEveryWiringOfARegulatorIsReadRightlyOrRefused(t *testing.T) {
	if _, err := exec.LookPath("ngspice"); err != nil {
		t.Skip("ngspice is not installed")
	}
	for seed := range uint64(120) {
		w, ordinary := newWiring(seed)
		g, _, err := Read(save(t, "m.dss", w.script.String()), Options{CurrentsOnly: true})
		if err != nil && !ordinary {
			continue
		}
		require.NoError(t, err, w.script.String())
		phase := int(seed % 3)
		for kind, want := range map[fault.Type][3]float64{fault.AllPhase: w.groundFault(t, 1, 2, 3), fault.AG + fault.Type(phase): w.groundFault(t, phase+1)} {
			for i, got := range faultAt(t, g, "e", kind) {
				require.InDelta(t, want[i], cmplx.Abs(got), want[i]/1000+0.01, "%v on phase %d of\n%s", kind, i, &w.script)
			}
		}
	}
}

const openDelta = `new circuit.c basekv=11 bus1=s r1=0.1 x1=1 r0=0.1 x0=1
new line.in bus1=s bus2=a r1=1 x1=2 r0=2 x0=5 c1=0 c0=0
new transformer.u1 phases=1 buses=[a.1.COMMON a.7.1] kvs=[11 1.1] kvas=[200 200] xhl=0.5 wdg=2 conn=delta mintap=-1 maxtap=1 tap=0
new transformer.u2 phases=1 buses=[a.3.COMMON a.9.3] kvs=[11 1.1] kvas=[200 200] xhl=0.5 wdg=2 conn=delta mintap=-1 maxtap=1 tap=0
new reactor.common phases=1 bus1=a.4 bus2=a.2 r=0.0001 x=0
new reactor.out phases=2 bus1=a.7.9 bus2=r.1.3 r=0.0001 x=0
new reactor.past phases=1 bus1=a.2 bus2=r.2 r=0.0001 x=0
new load.l bus1=r kv=11 kw=2500 pf=0.9 conn=delta
new regcontrol.c1 transformer=u1 winding=2 vreg=110 band=1 ptratio=100 bus=FIRST
new regcontrol.c2 transformer=u2 winding=2 vreg=110 band=1 ptratio=100 bus=SECOND
`

// By hand, the load gets 109.0 V on the eighth step and 109.6 V on the ninth, where the band starts at 109.5 V.
func TestAControlMeasuresBetweenTheNodesThatItNames(t *testing.T) {
	for _, c := range [][3]string{{"2", "a.7.2", "a.9.2"}, {"4", "a.7.4", "a.9.4"}, {"4", "r.1.2", "r.3.2"}} {
		script := strings.NewReplacer("COMMON", c[0], "FIRST", c[1], "SECOND", c[2]).Replace(openDelta)
		_, notes := read(t, save(t, "m.dss", script), Options{CurrentsOnly: true})
		require.Contains(t, notes, "u1 +9, u2 +9", c)
	}
}

func TestAJumperWithinABusFeedsItsPhase(t *testing.T) {
	g, _ := read(t, save(t, "m.dss", `new circuit.c basekv=11 bus1=s r1=0 x1=1 r0=0 x0=1
new reactor.in phases=3 bus1=s.1.2.3 bus2=a.1.4.3 r=0.0001 x=0
new reactor.across phases=1 bus1=a.4 bus2=a.2 r=0.0001 x=0
new line.on bus1=a bus2=e r1=0 x1=1 r0=0 x0=1 c1=0 c0=0`), Options{CurrentsOnly: true})
	require.InEpsilon(t, 11000/math.Sqrt(3)/2, ampsAt(t, g, "e", fault.AG+1), 1e-3)
}
