package importer

import (
	"fmt"
	"math/cmplx"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/omit"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
)

// cimXML writes out the shorthand that testdata/cim/feeder.txt describes, with an object on each line.
func cimXML(shorthand string) string {
	var text strings.Builder
	text.WriteString(`<?xml version="1.0" encoding="utf-8"?>` + "\n")
	text.WriteString(`<rdf:RDF xmlns:cim="http://iec.ch/TC57/CIM100#" xmlns:rdf="http://www.w3.org/1999/02/22-rdf-syntax-ns#">` + "\n")
	nodes := map[string]bool{}
	lines := strings.Split(shorthand, "\n")
	for i := 0; i < len(lines); i++ {
		words := strings.Fields(lines[i])
		if len(words) == 0 || words[0] == "#" {
			continue
		}
		class, id := words[0], words[1]
		fmt.Fprintf(&text, `<cim:%s rdf:about="urn:uuid:%s"><cim:IdentifiedObject.name>%[2]s</cim:IdentifiedObject.name>`, class, id)
		for _, word := range words[2:] {
			switch name, value, _ := strings.Cut(word, "="); {
			case name == "at":
				for n, node := range strings.Split(value, ",") {
					lines = append(lines, fmt.Sprintf("Terminal %s_T%d ConductingEquipment=@%[1]s sequenceNumber=%[2]d ConnectivityNode=@%s", id, n+1, node))
					if !nodes[node] {
						nodes[node], lines = true, append(lines, "ConnectivityNode "+node)
					}
				}
			case value[0] == '@':
				fmt.Fprintf(&text, `<cim:%s.%s rdf:resource="urn:uuid:%s"/>`, class, name, value[1:])
			case value[0] == ':':
				fmt.Fprintf(&text, `<cim:%s.%s rdf:resource="http://iec.ch/TC57/CIM100#Kind.%s"/>`, class, name, value[1:])
			default:
				fmt.Fprintf(&text, `<cim:%s.%s>%s</cim:%[1]s.%[2]s>`, class, name, value)
			}
		}
		fmt.Fprintf(&text, "</cim:%s>\n", class)
	}
	return text.String() + "</rdf:RDF>\n"
}

// cimSample is a sample with some replacements, each of which must apply. An empty text stands for its end.
func cimSample(t testing.TB, name string, pairs ...string) string {
	content, err := os.ReadFile("testdata/cim/" + name)
	require.NoError(t, err)
	text := string(content)
	for pair := range slices.Chunk(pairs, 2) {
		require.Contains(t, text, pair[0])
		if pair[0] == "" {
			text += pair[1] + "\n"
		} else {
			text = strings.Replace(text, pair[0], pair[1], 1)
		}
	}
	return text
}

func savedCIM(t testing.TB, pairs ...string) string {
	return save(t, "feeder.xml", cimXML(cimSample(t, "feeder.txt", pairs...)))
}

// everyFault gives each phase's amps, by bus and kind of fault, with the sites on.
func everyFault(g *grid.Grid) map[string]float64 {
	amps := map[string]float64{}
	for _, part := range g.Parts() {
		solver := fault.NewNetwork(part).NewSolver()
		solver.Set(fault.State{Load: 1, SourcePU: 1, Sites: slices.Repeat([]fault.SiteState{{Connected: true, Output: 1}}, len(part.Sites))})
		for _, bus := range part.Buses {
			for _, kind := range fault.Types() {
				for phase, current := range solver.SolveBus(bus, kind, 0).Fault {
					amps[fmt.Sprint(g.Buses[bus].Name, " ", kind, " ", phase)] = cmplx.Abs(current)
				}
			}
		}
	}
	return amps
}

func TestACIMFileHasTheCurrentsOfItsTwin(t *testing.T) {
	const low = "connectionKind=:Yn phaseAngleClock=1 grounded=true rground=0 xground=0.5"
	for name, edits := range map[string][2][]string{
		"as it is": {},
		"Dyn11":    {{"phaseAngleClock=1 ", "phaseAngleClock=11 "}, {"xhl=8", "xhl=8 leadlag=lead"}},
		"a floating wye and a delta, low side first": {
			{"", `PowerTransformer shop at=lv,c
				PowerTransformerEnd shop1 PowerTransformer=@shop Terminal=@shop_T1 endNumber=1 ratedS=500000 ratedU=480 connectionKind=:D r=0.004608 x=0.02304
				PowerTransformerEnd shop2 PowerTransformer=@shop Terminal=@shop_T2 endNumber=2 ratedS=500000 ratedU=12470 connectionKind=:Y phaseAngleClock=1`},
			{"", "new transformer.shop buses=[lv c.1.2.3.4] conns=[delta wye] kvs=[0.48 12.47] kvas=[500 500] xhl=5 %loadloss=1"},
		},
		"autotransformer": {
			{low, "connectionKind=:A grounded=true", "connectionKind=:D", "connectionKind=:Y grounded=false"},
			{"conns=[delta wye]", "conns=[wye wye]", "sub.1.2.3.4", "sub", "wdg=2 rneut=0 xneut=0.5", ""},
		},
		"star arms in place of a mesh":   {{"TransformerMeshImpedance mesh r=4.761 x=38.088", "# ", "ratedU=69000", "ratedU=69000 r=4.761 x=38.088"}},
		"a loss in place of resistances": {{" r=12.4416", "", " r=0.006912", "", " r=0.006912", ""}},
		"a capacitor that is off":        {{"sections=1", "sections=0"}, {"kv=12.47 kvar=600", "kv=12.47 kvar=600 states=[0]"}},
		"an open pole": {
			{"", "SwitchPhase r1 Switch=@rec phaseSide1=:A\nSwitchPhase r2 Switch=@rec phaseSide1=:C\nSwitchPhase r3 Switch=@rec phaseSide1=:B normalOpen=true"},
			{"rec bus1=c bus2=d", "rec phases=2 bus1=c.1.3 bus2=d.1.3"},
		},
	} {
		t.Run(name, func(t *testing.T) {
			g, _ := read(t, savedCIM(t, edits[0]...), Options{CurrentsOnly: true})
			twin, _ := read(t, save(t, "twin.dss", cimSample(t, "twin.dss", edits[1]...)), Options{CurrentsOnly: true})
			got, want := everyFault(g), everyFault(twin)
			require.Len(t, got, len(want))
			for at, amps := range want {
				require.InDelta(t, amps, got[at], 0.05+2e-4*amps, at)
			}
		})
	}
}

// Which phases carry a fault's current on the high side tells a bank's clock, as the fault's own size does not.
func TestACIMBankHasItsClock(t *testing.T) {
	for clock := 1; clock < 12; clock += 2 {
		g, _ := read(t, savedCIM(t, "phaseAngleClock=1 ", fmt.Sprintf("phaseAngleClock=%d ", clock)), Options{CurrentsOnly: true, FixedTaps: true})
		flow := atPeak(g.Parts()[0]).Flow()
		volts := func(name string) complex128 {
			return flow.Voltage(slices.IndexFunc(g.Buses, func(b grid.Bus) bool { return b.Name == name }))[0]
		}
		require.InDelta(t, 0, cmplx.Phase(volts("sub")/volts("hv")*cmplx.Rect(1, float64(clock)*0.5236)), 0.05, clock)
	}
}

func TestACIMBankHasItsOwnZeroSequence(t *testing.T) {
	// A third of what Z0 has over Z1 acts as it would in the neutral: 45.9 ohms at 69 kV are 1.5 at 12.47 kV.
	const core = "TransformerCoreAdmittance"
	want, _ := read(t, savedCIM(t, core, "#"), Options{CurrentsOnly: true})
	for neutral, x0 := range map[string]string{"0": "84.0138", "0.25": "61.0509"} {
		g, _ := read(t, savedCIM(t, core, "#", "xground=0.5", "xground="+neutral, "x=38.088", "x=38.088 r0=4.761 x0="+x0), Options{CurrentsOnly: true})
		require.InEpsilon(t, ampsAt(t, want, "sub", fault.AG), ampsAt(t, g, "sub", fault.AG), 1e-4, neutral)
	}
}

func TestACIMFileGivesItsDevices(t *testing.T) {
	g, notes := read(t, savedCIM(t, "normalOpen=true", "normalOpen=true open=false"), Options{})
	relays := relaysByName(g)
	require.Nil(t, relays["cb"].Fixed)
	require.Empty(t, relays["cb"].OpenS)
	require.Equal(t, []float64{2, 2, 2}, relays["rec"].OpenS)
	require.Equal(t, protection.Link("40T"), protection.LinkOf(&relays["tapfuse"].Fixed.Phase))
	require.True(t, g.Lines[slices.IndexFunc(g.Lines, func(l grid.Line) bool { return l.Name == "tie" })].Open)
	require.Contains(t, notes, "in the other now: LoadBreakSwitch.tie")
	require.Contains(t, notes, "regulators are fixed on their taps for peak load")
	require.True(t, g.Shunts[slices.IndexFunc(g.Shunts, func(s grid.Shunt) bool { return s.Name == "cap" })].Switched)
	require.InDelta(t, 1500+300+10+6, totalKW(g), 1e-6)

	_, _, err := Read(savedCIM(t), Options{Supplied: draft.Supplied{KeepSettings: true}})
	require.ErrorContains(t, err, "Recloser.rec: CIM has no curves")

	g, _ = read(t, savedCIM(t, "", "AsynchronousMachine pump at=c ratedS=200000 ratedU=12470 iaIrRatio=5 rxLockedRotorRatio=0.75"), Options{})
	pump := g.Sites[len(g.Sites)-1]
	require.Equal(t, []float64{0.12, 0.16, 1000}, []float64{pump.RPU, pump.XPU, g.Loads[len(g.Loads)-1].StartKVA})
}

func TestOneRunListsEveryObstacleOfACIMFile(t *testing.T) {
	path := savedCIM(t, "", `StaticVarCompensator svc at=c
		House h1 floorArea=90
		EnergyConsumer odd at=c p=1000 q=0 pfixedPct=50
		EnergyConsumer blank at=c
		ACLineSegment nozero at=c,x length=100 r=1 x=1
		ACLineSegment lost at=c,y length=100 PerLengthImpedance=@elsewhere
		ACLineSegment inkm at=c,z length=700 PerLengthImpedance=@z_PUZ
		ACLineSegmentPhase inkmA ACLineSegment=@inkm phase=:A
		PerLengthPhaseImpedance z_PUZ conductorCount=1
		PhaseImpedanceData z11 PhaseImpedance=@z_PUZ row=1 column=1 r=0.0003 x=0.0004`)
	_, _, err := Read(path, Options{})
	items := omit.List{
		"StaticVarCompensator.svc", "House", "EnergyConsumer.pfixedPct", "EnergyConsumer.blank", "ACLineSegment.nozero", "ACLineSegment.lost", "length-units",
		"ACLineSegment.PerLengthImpedance",
	}
	for _, item := range items {
		require.Regexp(t, `feeder\.xml:\d+: .*\(--leave-out `+item+`\)`, err.Error())
	}
	g, _ := read(t, path, Options{Supplied: draft.Supplied{LeaveOut: items}})
	for _, item := range items {
		require.Contains(t, g.LeftOut, item+": as --leave-out asks")
	}
}

func TestACIMFileIsRefusedForItsTrueCause(t *testing.T) {
	for cause, pairs := range map[string][]string{
		`x must be a number, not "2,5"`:                {"x=2.5", "x=2,5"},
		`x is "2.5" on line`:                           {"x=2.5", "x=2.5 x=3"},
		"supply --source-mva":                          {" r0=0.5 x0=4", ""},
		"must be in kV":                                {"", "BaseVoltage kv nominalVoltage=12.47"},
		`its connectionKind is "Z"`:                    {"connectionKind=:Yn", "connectionKind=:Z"},
		"phaseAngleClock does not suit its connection": {"phaseAngleClock=1 ", "phaseAngleClock=0 "},
		"it has no impedance between":                  {"ShortCircuitTest t23", "# "},
		"it belongs to no PowerTransformer":            {"PowerTransformer=@pole", ""},
		"outside its matrix":                           {"row=2 column=1", "row=2 column=0.5"},
		"2 of the 3 entries":                           {"PhaseImpedanceData m21", "# "},
		"its step must be a whole number":              {"step=2", "step=1.0125"},
		"does not suit the voltage of its coil":        {"ptRatio=60", "ptRatio=1"},
		"must measure at a terminal of its own":        {"Terminal=@reg_T2 mode", "Terminal=@rec_T2 mode"},
		"and its phases draw":                          {"p=4000", "p=5000"},
		"it needs one ratedCurrent":                    {"ratedCurrent=40", ""},
		"it is normally open, and all its phases are":  {"", "SwitchPhase t1 Switch=@tie phaseSide1=:A normalOpen=false"},
		"its terminal has only one phase":              {"", "Terminal mill_T1 phases=:A"},
		"has the identifier of the":                    {"", "Fuse mill"},
	} {
		_, _, err := Read(savedCIM(t, pairs...), Options{})
		require.ErrorContains(t, err, cause)
		require.Regexp(t, `feeder\.xml:\d+: `, err.Error())
	}
}

func TestHostileXMLIsRefused(t *testing.T) {
	whole := cimXML(cimSample(t, "feeder.txt"))
	declaration, body, _ := strings.Cut(whole, "\n")
	for cause, text := range map[string]string{
		"a DOCTYPE or an entity is not read": declaration + `<!DOCTYPE r [<!ENTITY e SYSTEM "twin.dss">]>` + body,
		"invalid character entity &e;":       strings.Replace(whole, ">mill<", ">&e;<", 1),
		"nested deeper than the limit":       strings.Replace(whole, ">mill<", ">"+strings.Repeat("<a>", 100_000), 1),
		"more tags than the limit":           strings.Repeat("<", 4_000_001),
		"longer than the limit":              strings.Replace(whole, "<cim:Fuse ", "<cim:Fuse "+strings.Repeat(`a="" `, 300_000), 1),
		"an object within another":           strings.Replace(whole, ">mill<", `><cim:Fuse rdf:ID="f"/><`, 1),
		"this is not whole XML":              strings.TrimSuffix(whole, "</rdf:RDF>\n"),
		"expected CIM's rdf:RDF":             "<project/>",
		"there is no CIM object":             "",
	} {
		_, _, err := Read(save(t, "feeder.xml", text), Options{})
		require.ErrorContains(t, err, cause)
	}
	path := save(t, "huge.xml", "")
	require.NoError(t, os.Truncate(path, files.MaxBytes+1))
	_, _, err := Read(path, Options{})
	require.ErrorContains(t, err, "larger than the limit")
}

func TestACIMFileIsTheSameHoweverItIsSaved(t *testing.T) {
	want, _ := read(t, savedCIM(t), Options{CurrentsOnly: true})
	for _, pairs := range [][]string{
		{"\n", "\r\n", "<?xml", "\ufeff<?xml"}, {"><", ">\n  <"}, {"utf-8", "ISO-8859-1"}, {">true<", "> True <"}, {"cim:", "c:", "xmlns:cim", "xmlns:c"},
		{`rdf:about="urn:uuid:`, `rdf:ID="_`, `rdf:resource="urn:uuid:`, `rdf:resource="#_`},
	} {
		got, _ := read(t, save(t, "feeder.XML", strings.NewReplacer(pairs...).Replace(cimXML(cimSample(t, "feeder.txt")))), Options{CurrentsOnly: true})
		require.Equal(t, want, got, pairs)
	}
	// An association may be stated at its other end.
	got, _ := read(t, savedCIM(t, " TransformerEnd=@reg2", "", "TransformerTankEnd reg2", "TransformerTankEnd reg2 RatioTapChanger=@taps"), Options{CurrentsOnly: true})
	require.Equal(t, want, got)
}

// FuzzCIM swaps a model's values for awkward ones or for others of its own, and drops some.
func FuzzCIM(f *testing.F) {
	model := cimSample(f, "feeder.txt")
	places := regexp.MustCompile(`\w+=\S+`).FindAllStringIndex(model, -1)
	awkward := strings.Fields("0 1 2 3 -1 17 1e15 1e-300 false :N :ABCN :s12 :D :I :A @gone")
	for seed := range uint64(200) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		random, changed := rand.New(rand.NewPCG(seed, 0)), model
		for range 1 + random.IntN(3) {
			at, other := pick(random, places), pick(random, places)
			name, _, _ := strings.Cut(model[at[0]:at[1]], "=")
			_, value, _ := strings.Cut(model[other[0]:other[1]], "=")
			changed = strings.Replace(changed, " "+model[at[0]:at[1]]+" ", pick(random, []string{" ", " " + name + "=" + value + " ", " " + name + "=" + pick(random, awkward) + " "}), 1)
		}
		requireGridOrError(t, save(t, "fuzz.xml", cimXML(changed)), Options{CurrentsOnly: true})
	})
}
