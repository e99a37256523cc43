package plan

import (
	"fmt"
	"reflect"
	"slices"
	"time"
)

// A change can be held up for ever by one silent relay, or by a person. On a day of fire risk the others must not go on
// reclosing meanwhile, so each has a side step, which waits for nobody.

// OneShot names the use of a side step's group, and marks any other group that does not reclose though its modes' names would let it.
const OneShot = "one-shot"

// SideStep takes a relay from normal's default to a copy of that with reclosing off. The relay may take it, or pass it by,
// before its first move. To the order of moves the two groups are the same.
type SideStep struct {
	Relay int   `json:"relay"`
	To    Group `json:"to"`
}

// SideStepOf is the group of a relay's side step, or Inactive.
func (m *Mode) SideStepOf(relay int) Group {
	if i := slices.IndexFunc(m.SideSteps, func(s SideStep) bool { return s.Relay == relay }); i >= 0 {
		return m.SideSteps[i].To
	}
	return Inactive
}

// LongPaths is Paths with every side step taken.
func (z *Zone) LongPaths(m *Mode) [][]Group {
	paths := z.Paths(m)
	for _, step := range m.SideSteps {
		paths[step.Relay] = slices.Insert(paths[step.Relay], 1, step.To)
	}
	return paths
}

// IsSideStep reports whether a group is a relay's side step in any mode.
func (z *Zone) IsSideStep(relay int, group Group) bool {
	return slices.ContainsFunc(z.Modes, func(m Mode) bool { return slices.Contains(m.SideSteps, SideStep{relay, group}) })
}

// HeldReclosers lists the relays that stop reclosing in a mode, but that another relay can keep waiting on a group which recloses.
func (z *Zone) HeldReclosers(mode int) (relays []int) {
	m, at, ends := &z.Modes[mode-1], z.Ends(0), z.Ends(mode)
	for _, step := range m.SideSteps {
		at[step.Relay] = step.To
	}
	for _, move := range m.Moves {
		relay := &z.Relays[move.Relay]
		stops := !relay.OnTie && !relay.Settings(ends[move.Relay]).Recloses()
		if stops && len(move.After) > 0 && relay.Settings(at[move.Relay]).Recloses() {
			relays = append(relays, move.Relay)
		}
		at[move.Relay] = move.To
	}
	slices.Sort(relays)
	return slices.Compact(relays)
}

// OneShotStep is the group on which a relay can stop reclosing for a mode for fire with no change of curve, or Inactive.
// It is that of its side step, or else of a first move that is as good as one.
func (z *Zone) OneShotStep(mode, relay int) Group {
	m := &z.Modes[mode-1]
	first := slices.IndexFunc(m.Moves, func(move Move) bool { return move.Relay == relay })
	if aside := m.SideStepOf(relay); aside != Inactive || first < 0 || !ForFire(m.Name) {
		return aside
	}
	if move := m.Moves[first]; len(move.After) == 0 && z.Relays[relay].isOneShot(move.To) {
		return move.To
	}
	return Inactive
}

// NeededForFire reports whether some mode for fire does not spare a relay.
func (z *Zone) NeededForFire(relay int) bool {
	return slices.ContainsFunc(z.Modes, func(m Mode) bool { return ForFire(m.Name) && !slices.Contains(m.Spares, relay) })
}

// Halted is as much of a mode for fire as changes no curve. Its moves are the relays' OneShotSteps, and wait for nothing.
func (z *Zone) Halted(mode int) *Mode {
	halted := &Mode{Name: z.ModeName(mode), Kind: Ordered}
	for r := range z.Relays {
		if to := z.OneShotStep(mode, r); to != Inactive {
			halted.Moves = append(halted.Moves, Move{Relay: r, To: to})
		}
	}
	return halted
}

// HaltedEnds lists the group on which each relay ends that.
func (z *Zone) HaltedEnds(mode int) []Group {
	ends := z.Ends(0)
	for _, move := range z.Halted(mode).Moves {
		ends[move.Relay] = move.To
	}
	return ends
}

func (r *Relay) isOneShot(group Group) bool {
	normal, once := *r.Settings(r.Default()), *r.Settings(group)
	stops := normal.Recloses() && !once.Recloses()
	normal.Reclosing = once.Reclosing
	return stops && reflect.DeepEqual(normal, once)
}

// ReclosersBesideAPerson lists the relays that stop reclosing in a mode, but not while a person has another relay.
func (z *Zone) ReclosersBesideAPerson(mode int) []int {
	never := z.Reclosers(mode)
	return slices.DeleteFunc(z.Reclosers(0), func(r int) bool { return slices.Contains(never, r) || z.OneShotStep(mode, r) != Inactive })
}

// WhyHeld says why a relay is one of those, or of the HeldReclosers.
func (r *Relay) WhyHeld() Shortfall {
	if r.Full {
		return Shortfall{r.Name + " has no group to spare", "give " + r.Name + " one more setting group, or its feeder fewer modes, and plan again"}
	}
	return Shortfall{
		"the groups that " + r.Name + " was given or has kept include no " + OneShot + " group to wait on",
		"add one to its table, or plan with --afresh, and load " + r.Name,
	}
}

// Slowest is how long a change's writes and blind times may add up to.
func (z *Zone) Slowest(mode *Mode) (took time.Duration) {
	ends, own := make([]time.Duration, len(mode.Moves)), make([]time.Duration, len(z.Relays))
	for i, move := range mode.Moves {
		ends[i] = own[move.Relay]
		for _, before := range move.After {
			ends[i] = max(ends[i], ends[before])
		}
		ends[i] += z.Relays[move.Relay].WriteBound + z.Relays[move.Relay].SwitchTime
		own[move.Relay], took = ends[i], max(took, ends[i])
	}
	return took
}

func (z *Zone) validateSideSteps(m *Mode) error {
	paths := z.Paths(m)
	for i, step := range m.SideSteps {
		switch {
		case !z.isOther(step.Relay, step.To):
			return fmt.Errorf("side step %d is to no other default of a relay", i)
		case len(paths[step.Relay]) == 1:
			return fmt.Errorf("side step %d is of a relay that makes no move", i)
		case slices.Contains(paths[step.Relay], step.To) || m.SideStepOf(step.Relay) != step.To:
			return fmt.Errorf("side step %d is its relay's second, or is to the group of a move", i)
		}
	}
	return nil
}
