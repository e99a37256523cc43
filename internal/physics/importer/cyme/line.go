package cyme

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
	"github.com/epochrelay/epochrelay/internal/physics/importer/wires"
)

const (
	overheadLines   = "OVERHEADLINE SETTING"
	cables          = "UNDERGROUNDLINE SETTING"
	unbalancedLines = "OVERHEADLINEUNBALANCED SETTING"
	linesByPhase    = "OVERHEAD BYPHASE SETTING"
)

func lineTables() []string { return []string{overheadLines, cables, unbalancedLines, linesByPhase} }

// addLine adds a share of a section's line.
//
// An overhead line, a cable or an unbalanced line has the stated impedances. A line by phase is worked out from its wires and their
// places, at `R25`, and at `R50` in the weakest case.
//
//reference:cyme What is read
func (b *builder) addLine(s *section, from, to int, share float64) {
	r := s.wire
	if r.number("Length") < 0 {
		r.failf("Length", "must not be below zero")
	}
	index := b.AddJumper(s.name, from, to, s.phases)
	line := &b.Lines[index]
	line.Open = r.status() == disconnected
	if r.number("Length") == 0 {
		return
	}
	line.LengthKm = draft.Round(share * r.number("Length") * r.units.span / 1000)
	switch r.table {
	case overheadLines:
		line.Conductor = b.bySequence(r.equipment("LineCableID", "LINE"), len(s.phases), 1)
	case cables:
		line.Conductor = b.bySequence(r.equipment("LineCableID", "CABLE", "CONCENTRIC NEUTRAL CABLE"), len(s.phases), max(1, r.numberOr("NumberOfCableInParallel", 1)))
	case unbalancedLines:
		line.Conductor = b.byMatrix(r.equipment("LineCableID", "LINE UNBALANCED"), s.phases)
	default:
		line.Conductor = b.byGeometry(r, s.phases)
	}
}

func (b *builder) bySequence(kind *row, phases int, parallel float64) int {
	z := wires.Sequence(phases, kind.impedance("R1", "X1"), kind.impedance("R0", "X0"))
	if kind.impedance("R0", "X0") == 0 && kind.impedance("R1", "X1") != 0 {
		b.Applies(draft.LineZ0Z1, kind.text("ID"))
		if b.supplied.LineZ0Z1 == 0 {
			kind.failf("R0", "it has no zero sequence (supply --line-z0z1)")
		}
		z = wires.Sequence(phases, 1, complex(b.supplied.LineZ0Z1, 0)).Scaled(kind.impedance("R1", "X1"))
	}
	y := wires.Sequence(phases, complex(0, kind.numberOr("B1", 0)), complex(0, kind.numberOr("B0", 0)))
	return b.Conductor(kind.text("ID"), z.Scaled(kind.perKm()*complex(1/parallel, 0)), y.Scaled(kind.perKm()*complex(parallel/1e6, 0)))
}

func (b *builder) byMatrix(kind *row, phases []grid.Node) int {
	column := func(i, j int, own, mutual string) string {
		if i == j {
			return own + letterOf(phases[i])
		}
		return mutual + map[grid.Node]string{grid.A + grid.B: "AB", grid.B + grid.C: "BC", grid.C + grid.A: "CA"}[phases[i]+phases[j]]
	}
	z := wires.Fill(len(phases), func(i, j int) complex128 {
		return kind.impedance(column(i, j, "R", "MutualResistance"), column(i, j, "X", "MutualReactance"))
	})
	y := wires.Fill(len(phases), func(i, j int) complex128 {
		return complex(0, kind.numberOr(column(i, j, "B", "MutualShuntSusceptance"), 0)/1e6)
	})
	return b.Conductor(kind.text("ID"), z.Scaled(kind.perKm()), y.Scaled(kind.perKm()))
}

// byGeometry works a line out from its wires, at 25 degrees, and at 50 in the weakest case. Its neutrals are grounded.
func (b *builder) byGeometry(r *row, phases []grid.Node) int {
	spacing, order := r.equipment("SpacingID", "SPACING TABLE FOR LINE"), phases
	if r.text("ConductorPosition") != "" {
		orders := strings.Fields("A B C AB AC BA BC CA CB ABC ACB BAC BCA CAB CBA")
		order = nodesOf(orders[r.choice("ConductorPosition", orders...)])
	}
	var strung []wires.Wire
	var mostOhm, hot float64
	name := spacing.text("ID")
	add := func(column, place string) *row {
		kind := r.equipment(column, "CONDUCTOR")
		name += " " + kind.text("ID")
		strung = append(strung, wires.Wire{
			X: spacing.number(place+"_X") * spacing.units.span, Height: spacing.positive(place+"_Y") * spacing.units.span,
			Radius: kind.positive("Diameter") * kind.units.gauge / 2, GMR: kind.positive("GMR") * kind.units.gauge,
			ACOhmPerM: kind.positive("R25") / kind.units.rated,
		})
		return kind
	}
	for _, phase := range phases {
		if !slices.Contains(order, phase) {
			r.failf("ConductorPosition", "it has no place for phase %s", letterOf(phase))
			return 0
		}
		kind := add("CondID_"+letterOf(phase), "PosOfCond"+strconv.Itoa(1+slices.Index(order, phase)))
		mostOhm, hot = max(mostOhm, kind.positive("R25")*real(kind.perKm())), max(hot, kind.numberOr("R50", 0)/kind.positive("R25"))
	}
	for _, neutral := range [][2]string{{r.column("CondID_N", "CondID_N1"), "PosOfNeutralCond"}, {"CondID_N2", "PosOfNeutralCond_N2"}} {
		if id := r.text(neutral[0]); id != "" && !strings.EqualFold(id, "NONE") {
			add(neutral[0], neutral[1])
		}
	}
	earth := wires.Earth{ResistivityOhmM: cmp.Or(r.numberOr("EarthResistivity", 0), 100), FrequencyHz: b.frequencyHz()}
	z, c, err := earth.Constants(strung)
	if err != nil {
		r.failf("SpacingID", "%v", err)
		return 0
	}
	for len(z) > len(phases) {
		z, c = z.Kron(len(phases)), c.Without(len(phases))
	}
	index := b.Wire(name, z.Scaled(1000), c.Scaled(complex(0, 2000*math.Pi*earth.FrequencyHz)), draft.WithstandKA(mostOhm, draft.Bare))
	if hot > 1 {
		b.Conductors[index].OutageRFactor = draft.Round(hot)
	}
	return index
}

// frequencyHz is that of the first kind of line, since an export does not give the system's.
func (b *builder) frequencyHz() float64 {
	if lines := b.tables["LINE"]; len(lines) > 0 && lines[0].text("Frequency") != "" {
		return lines[0].positive("Frequency")
	}
	b.Note("the export gives no frequency, so lines are worked out at", "60 Hz")
	return 60
}
