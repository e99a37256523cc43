package cyme

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/physics/importer/draft"
)

// centreTapped is a secondary whose KVLLsec lies across its one coil.
const centreTapped = "CT"

// A bank that is given by phase has a unit of its own for each `PhaseTransformerID`.
//
//reference:cyme What is read
func (b *builder) addBank(r *row, s *section, from, to int) {
	buses := sides(r, s, from, to)
	if r.table == transformers {
		b.addTransformer(r, r.equipment("EqID", "TRANSFORMER"), r.name(), s.phases, s.phases, buses)
		return
	}
	column := func(phase grid.Node) string { return fmt.Sprint("PhaseTransformerID", int(phase)) }
	fitted := slices.DeleteFunc(grid.ThreePhase(), func(phase grid.Node) bool {
		return r.text(column(phase)) == "" || !slices.Contains(s.phases, phase)
	})
	if len(fitted) == 0 {
		r.failf(column(s.phases[0]), "no phase of its section has a unit")
	}
	for _, phase := range fitted {
		kind := r.equipment(column(phase), "TRANSFORMER")
		if !isUnit(kind) {
			r.failf(column(phase), "it must name a single-phase transformer")
		}
		b.addTransformer(r, kind, r.name()+"."+letterOf(phase), []grid.Node{phase}, fitted, buses)
	}
}

func isUnit(kind *row) bool {
	const singlePhase, withCentreTap = 1, 4
	return kind.number("Type") == singlePhase || kind.number("Type") == withCentreTap
}

// connectionsOf gives that of the primary, and of the secondary.
//
// A transformer is refused if it has a zigzag, an open delta, a centre tap opposite a delta, or voltages that are not `KVLL`. So is a
// bank of one or two phases whose primary is not a grounded wye.
//
//reference:cyme What is refused
func connectionsOf(r, kind *row) []string {
	const asItsEquipment = "99"
	names := []string{"Y_Y", "D_Y", "D_D", "YNG_YNG", 6: "Y_D", "D_YNG", "YNG_D", "Y_YNG", "YNG_Y", 15: "Y_CT"}
	if r.text("Conn") == "" || r.text("Conn") == asItsEquipment {
		r = kind
	}
	return strings.Split(names[r.choice("Conn", names...)], "_")
}

// addTransformer adds the coils on some of a bank's phases.
//
// A transformer with wye or delta windings is a bank on its fixed taps, with its Z0 and its neutrals' impedances. The low side of a
// delta-wye bank lags by 30°. Its tap changer and its core are not read. A secondary with a centre tap is one whole coil on its
// section's phase, which gives the primary the same load. Faults behind it are left to its link.
//
//reference:cyme What is read
func (b *builder) addTransformer(r, kind *row, name string, phases, bankPhases []grid.Node, buses [2]int) {
	kind.choice("VoltageUnit", "KVLL")
	connections, kv := connectionsOf(r, kind), [2]float64{kind.positive("KVLLprim"), kind.positive("KVLLsec")}
	b.Note("transformers are connected as follows, where Y is grounded and YNG is not", r.name()+" "+strings.Join(connections, "_"))
	if connections[1] == centreTapped {
		if !isUnit(kind) || kv[1] > grid.LowVoltageKV {
			r.failf("Conn", "only a single-phase service transformer may have a centre tap")
		}
		connections[1], kv[1] = grounded, draft.Round(math.Sqrt(3)*kv[1])
	}
	if len(bankPhases) < 3 && (connections[0] != grounded || connections[1] != grounded) {
		r.failf("Conn", "a bank of one or two phases must be grounded wye on both sides")
		return
	}
	t := grid.Transformer{Name: b.Unique("transformer", name), KVA: kind.positive("KVA")}
	if isUnit(kind) {
		t.KVA *= float64(len(phases))
	}
	z := draft.Impedance(kind.number("Z1"), kind.number("XR"))
	if imag(z) < idealPercent {
		b.Note("these transformers have no reactance in the export", r.name())
	}
	t.XPercent = []float64{draft.Round(max(imag(z), idealPercent))}
	unit := letterOf(phases[0]) // a bank that is given by phase has a tap for each
	for i, column := range []string{r.column("PrimTap", "PrimaryTapSetting"+unit), r.column("SecondaryTap", "SecondaryTapSetting"+unit)} {
		legs := legsOf(connections[i], phases)
		if connections[i] == delta && connections[1-i] != delta && kv[i] > kv[1-i] { // so that the low side lags
			for j, phase := range phases {
				legs[j][1] = (phase+1)%3 + 1
			}
		}
		coilKV := legKV(connections[i], kv[i]) * cmp.Or(r.numberOr(column, 0), 100) / 100
		t.Windings = append(t.Windings, grid.Winding{Bus: buses[i], Legs: legs, CoilKV: draft.Round(coilKV), RPercent: draft.Round(real(z) / 2)})
	}
	setZeroSequence(&t, r, kind, connections, kv)
	if r.text("SettingOption") != "" {
		b.Note("the tap changers of these transformers are taken to be on their neutral taps", r.name())
	}
	b.ratedKV, b.Transformers = append(b.ratedKV, kv[:]), append(b.Transformers, t)
}

// setZeroSequence gives a bank its Z0 and the impedances in its neutrals, unless its legs already do.
func setZeroSequence(t *grid.Transformer, r, kind *row, connections []string, kv [2]float64) {
	neutrals := [2]complex128{complex(r.numberOr("RgPrim", 0), r.numberOr("XgPrim", 0)), complex(r.numberOr("RgSec", 0), r.numberOr("XgSec", 0))}
	z1 := draft.Impedance(kind.number("Z1"), kind.number("XR"))
	z0 := cmp.Or(draft.Impedance(kind.numberOr("Z0", 0), kind.numberOr("XR0", 0)), z1)
	isSolid := neutrals == [2]complex128{}
	if len(t.Windings[0].Legs) < 3 && !isSolid {
		r.failf("RgPrim", "only a three-phase bank may have an impedance in its neutral")
	}
	if len(t.Windings[0].Legs) < 3 || !slices.Contains(connections, grounded) || slices.Contains(connections, floating) || isSolid && z0 == z1 {
		return
	}
	for i := range neutrals {
		neutrals[i] *= complex(t.KVA/(10*kv[i]*kv[i]), 0)
	}
	draft.SetZeroSequence(t, z0, neutrals)
}
