package importer

import (
	"math"
	"math/cmplx"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/physics/fault"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

func readCIM(t *testing.T, shorthand string) (*grid.Grid, string) {
	t.Helper()
	return read(t, save(t, "m.xml", cimXML(shorthand)), Options{CurrentsOnly: true})
}

func requireSameFaults(t *testing.T, want, got *grid.Grid) {
	t.Helper()
	require.InDeltaMapValues(t, everyFault(want), everyFault(got), 1e-3)
}

const wyeBank = `EnergySource grid at=hv nominalVoltage=69000 r=0.5 x=5 r0=5 x0=500
	PowerTransformer bank at=hv,sub
	PowerTransformerEnd high PowerTransformer=@bank Terminal=@bank_T1 endNumber=1 ratedS=10000000 ratedU=69000 connectionKind=:Y grounded=false
	PowerTransformerEnd low PowerTransformer=@bank Terminal=@bank_T2 endNumber=2 ratedS=10000000 ratedU=12470 connectionKind=:Yn grounded=true r=0.06 x=1.2 b=-0.0001`

// The right values are those of the sequence networks, with the core between the halves of the leakage.
func TestACIMBankPassesZeroSequenceThroughItsCore(t *testing.T) {
	const ratio, leakage, core = 12470.0 * 12470 / 69000 / 69000, 0.06 + 1.2i, 2i
	z1, beyond := (0.5+5i)*ratio+leakage, (5+500i)*ratio+leakage/2
	for grounded, z0 := range map[string]complex128{"false": leakage/2 + core, "true": leakage/2 + core*beyond/(core+beyond)} {
		for _, stated := range []string{" b0=-0.5", "\nTransformerCoreAdmittance core TransformerEnd=@low b=0.0001 b0=0.5"} {
			g, _ := readCIM(t, strings.Replace(wyeBank, "grounded=false", "grounded="+grounded, 1)+stated)
			require.InEpsilon(t, math.Sqrt(3)*12470/cmplx.Abs(2*z1+z0), ampsAt(t, g, "sub", fault.AG), 1e-3, grounded+stated)
		}
	}
	_, notes := readCIM(t, wyeBank)
	require.Contains(t, notes, "no zero sequence for their cores")
}

const lateral = `EnergySource grid at=a nominalVoltage=12470 r=0.1 x=0.9 r0=0.1 x0=0.9
	OverheadWireInfo wire radius=0.005 gmr=0.00136 rAC25=0.00056
	ACLineSegment lateral at=a,b length=6000 WireSpacingInfo=@pole
	WireSpacingInfo pole
	`

func TestACIMWireTakesThePlaceOfItsNumber(t *testing.T) {
	places := func(numbers ...string) (text string) {
		for i, at := range []string{"xCoord=1.1 yCoord=9", "xCoord=0.2 yCoord=7.6", "xCoord=-1.1 yCoord=9", "xCoord=0 yCoord=9"}[:len(numbers)] {
			text += "WirePosition p" + numbers[i] + " WireSpacingInfo=@pole sequenceNumber=" + numbers[i] + " " + at + "\n"
		}
		return text
	}
	wires := func(phase, neutral string) string {
		return "ACLineSegmentPhase n ACLineSegment=@lateral WireInfo=@wire phase=:N " + neutral + "\nACLineSegmentPhase c ACLineSegment=@lateral WireInfo=@wire phase=:C " + phase
	}
	want, _ := readCIM(t, lateral+places("1", "2")+wires("sequenceNumber=1", "sequenceNumber=2"))
	for text, note := range map[string]string{
		places("3", "4", "1", "2") + wires("sequenceNumber=3", "sequenceNumber=4"): "are taken to be empty",
		places("1", "2", "3", "4") + wires("sequenceNumber=1", "sequenceNumber=2"): "are taken to be empty",
		places("1", "2") + wires("sequenceNumber=2", "sequenceNumber=3"):           "only their order counts",
		places("1", "2") + wires("", ""):                                           "in the order A, B, C, N",
	} {
		g, notes := readCIM(t, lateral+text)
		requireSameFaults(t, want, g)
		require.Contains(t, notes, note)
	}
}

func TestACIMInverterOfTwoHundredAndFortyVoltsFeedsItsFullCurrent(t *testing.T) {
	g, _ := read(t, savedCIM(t, "ratedU=208", "ratedU=240"), Options{CurrentsOnly: true})
	roof := g.Sites[slices.IndexFunc(g.Sites, func(s grid.Site) bool { return s.Name == "roof" })]
	require.Equal(t, []float64{2.5, 0.12}, []float64{roof.KVA, roof.KV})
}

func TestACIMTerminalMayGiveThePhases(t *testing.T) {
	const start = "EnergySource grid at=a nominalVoltage=12470 r=0.1 x=0.9 r0=0.1 x0=0.9\n"
	const equipment = `Switch cut at=a,b
		ACLineSegment line at=b,c length=1000 r=0.5 x=0.5 r0=0.9 x0=1.5
		EnergyConsumer pump at=c p=90000 q=30000 phaseConnection=:D
		EnergyConsumer farm at=c p=90000 q=30000 phaseConnection=:Y grounded=true
		`
	const parts = `SwitchPhase cutB Switch=@cut phaseSide1=:B
		SwitchPhase cutC Switch=@cut phaseSide1=:C
		ACLineSegmentPhase lineB ACLineSegment=@line phase=:B
		ACLineSegmentPhase lineC ACLineSegment=@line phase=:C
		EnergyConsumerPhase pumpB EnergyConsumer=@pump phase=:B
		EnergyConsumerPhase farmC EnergyConsumer=@farm phase=:C
		`
	const terminals = "Terminal cut_T1 phases=:ABCN\nTerminal cut_T2 phases=:BC\nTerminal line_T1 phases=:BCN\nTerminal pump_T1 phases=:BC\nTerminal farm_T1 phases=:CN\n"
	want, _ := readCIM(t, start+equipment+parts)
	for _, more := range []string{parts + terminals, terminals} {
		g, _ := readCIM(t, start+equipment+more)
		requireSameFaults(t, want, g)
	}

	want, _ = read(t, savedCIM(t), Options{CurrentsOnly: true})
	g, _ := read(t, savedCIM(t, " orderedPhases=:BN", "", "", "Terminal reg_T1 phases=:BN\nTerminal pole_T2 phases=:s12N"), Options{CurrentsOnly: true})
	requireSameFaults(t, want, g)
}

func TestEachDefaultOfACIMFileThatCanChangeACurrentHasANote(t *testing.T) {
	_, usual := read(t, savedCIM(t), Options{CurrentsOnly: true})
	for note, pairs := range map[string][]string{
		"taken to be grounded wyes: EnergyConsumer.mill":       {" phaseConnection=:D grounded=false", ""},
		"taken to be grounded wyes: EnergyConsumer.home":       {"phaseConnection=:Y grounded=true", "phaseConnection=:Y"},
		"taken to draw no vars: mill":                          {" q=600000", ""},
		"taken to be grounded: main2":                          {" grounded=true rground=0", " rground=0"},
		"taken to be 0: r0 of EnergySource.grid":               {" r0=0.5", ""},
		"taken to be 0: r0 of TransformerMeshImpedance.mesh":   {"x=38.088", "x=38.088 x0=30"},
		"have no impedance in the file: branch":                {"r=1.2 x=1.5 r0=2.4 x0=4.5", "r=0 x=0"},
		"has another position: RatioTapChanger.taps":           {"", "SvTapStep now TapChanger=@taps position=5"},
		"taken to be on their neutral: RatioTapChanger.taps":   {" step=2", "", "enabled=true", "enabled=false"},
		"not for their neutralU: RatioTapChanger.taps":         {" step=2", " step=2 neutralU=7560", "enabled=true", "enabled=false"},
		"worked out from line to line: LinearShuntCompensator": {"", strings.ReplaceAll(twoPhaseBank, "VOLTS", "12470")},
	} {
		_, notes := read(t, savedCIM(t, pairs...), Options{CurrentsOnly: true})
		require.Contains(t, notes, note)
		require.NotContains(t, usual, note)
	}
	for stated, note := range map[string]string{"": "taken to float: high", "grounded=false rground=8": "though they have an rground or an xground: high"} {
		_, notes := readCIM(t, strings.Replace(wyeBank, "grounded=false", stated, 1))
		require.Contains(t, notes, note)
	}
}

const twoPhaseBank = `LinearShuntCompensator two at=b nomU=VOLTS bPerSection=0.002 phaseConnection=:Y grounded=true
	LinearShuntCompensatorPhase twoA ShuntCompensator=@two phase=:A bPerSection=0.001
	LinearShuntCompensatorPhase twoB ShuntCompensator=@two phase=:B bPerSection=0.001`

func TestACIMCapacitorRatedFromPhaseToGroundIsNotTripled(t *testing.T) {
	want, _ := read(t, savedCIM(t, "", strings.NewReplacer("VOLTS", "7200", " bPerSection=0.002", "").Replace(twoPhaseBank)), Options{CurrentsOnly: true})
	g, _ := read(t, savedCIM(t, "", strings.ReplaceAll(twoPhaseBank, "VOLTS", "7200")), Options{CurrentsOnly: true})
	require.Equal(t, want.Shunts, g.Shunts)
}

func TestWhatACIMFileLeavesInDoubtIsRefused(t *testing.T) {
	for cause, pairs := range map[string][]string{
		"phase must name phases":                    {"EnergyConsumer=@farm phase=:C", "EnergyConsumer=@farm"},
		"it has r0, and x0 is missing":              {" x0=4.5", ""},
		"it has x0, and r0 is missing":              {" r0=2.4", ""},
		"it has r, and x is missing":                {" x=2.5", ""},
		"mesh: it has r0, and x0 is missing":        {"x=38.088", "x=38.088 r0=4"},
		"trunkA: sequenceNumber is missing":         {"phase=:A sequenceNumber=2 WireInfo", "phase=:A WireInfo"},
		"has the same sequenceNumber":               {"phase=:A sequenceNumber=2 WireInfo", "phase=:A sequenceNumber=1 WireInfo"},
		"WireSpacingInfo.arm has no row or place 5": {"phase=:N sequenceNumber=4", "phase=:N sequenceNumber=5", "ACLineSegmentPhase trunkB", "#"},
		"TransformerTankInfo.cans has no end 4":     {"Terminal=@pole_T3 endNumber=3", "Terminal=@pole_T3 endNumber=4"},
		"its phases lack C":                         {"", "Terminal spur_T2 phases=:AN"},
		"its b0 is not read":                        {"length=3000", "length=3000 b0=0.001"},
		"its b0PerSection differs":                  {"", "LinearShuntCompensator y at=c bPerSection=0.001 b0PerSection=0.0005 phaseConnection=:Y grounded=true"},
	} {
		_, _, err := Read(savedCIM(t, pairs...), Options{})
		require.ErrorContains(t, err, cause)
		require.Regexp(t, `feeder\.xml:\d+: `, err.Error())
	}

	const nested = `><cim:ActivePower><cim:ActivePower.value>1500</cim:ActivePower.value><cim:ActivePower.multiplier rdf:resource="http://iec.ch/TC57/CIM100#UnitMultiplier.k"/></cim:ActivePower><`
	for _, value := range []string{nested, strings.Replace(nested, ".multiplier", ".denominatorMultiplier", 1)} {
		_, _, err := Read(save(t, "feeder.xml", strings.Replace(cimXML(cimSample(t, "feeder.txt")), ">1500000<", value, 1)), Options{})
		require.ErrorContains(t, err, "p has a multiplier of its own")
	}
}

func TestACIMWindingWithOnlyAResistanceIsRefused(t *testing.T) {
	for stated, cause := range map[string]string{"r=1": "high: it has r, and x is missing", "r0=1": "high: it has r0, and x0 is missing"} {
		_, _, err := Read(save(t, "m.xml", cimXML(strings.Replace(wyeBank, "grounded=false", "grounded=false "+stated, 1)+" r0=0.06 x0=1")), Options{})
		require.ErrorContains(t, err, cause)
	}
}

func TestARowOfACIMMatrixThatNoWireNamesIsNoSecondNeutral(t *testing.T) {
	_, _, err := Read(savedCIM(t, "conductorCount=2", "conductorCount=4", "", "ACLineSegmentPhase spurN ACLineSegment=@spur phase=:N sequenceNumber=4"), Options{})
	require.ErrorContains(t, err, "it has 3 phases, and its PerLengthPhaseImpedance.matrix has 4")
}

func TestSparePlacesOnAFullPoleHoldNoNeutrals(t *testing.T) {
	bugtest.Open(t, "Max difference")
	want, _ := read(t, savedCIM(t), Options{CurrentsOnly: true})
	g, _ := read(t, savedCIM(t, "", "WirePosition arm5 WireSpacingInfo=@arm sequenceNumber=5 xCoord=0 yCoord=10"), Options{CurrentsOnly: true})
	requireSameFaults(t, want, g)
}
