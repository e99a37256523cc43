package modes

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	_ "github.com/epochrelay/epochrelay/internal/files/seedtest"
)

// puzzle draws a few relays with paths of up to three steps, and some hazards among them.
func puzzle(t *rapid.T) (p paths, hazards []hazard) {
	for range rapid.IntRange(1, 5).Draw(t, "relays") {
		p = append(p, make([]*Group, rapid.IntRange(1, 3).Draw(t, "steps")))
	}
	for range rapid.IntRange(0, 6).Draw(t, "hazards") {
		var h hazard
		for _, r := range rapid.SliceOfNDistinct(rapid.IntRange(0, len(p)-1), min(2, len(p)), 3, rapid.ID).Draw(t, "among") {
			h.stances = append(h.stances, stance{r, rapid.IntRange(0, len(p[r])-1).Draw(t, "step")})
		}
		hazards = append(hazards, h)
	}
	return p, hazards
}

// explore visits each state that single allowed moves lead to.
func explore(p paths, allowed func(at []int, relay int) bool, visit func(at []int)) {
	seen := map[[5]int]bool{}
	var from func(at [5]int)
	from = func(at [5]int) {
		if seen[at] {
			return
		}
		seen[at] = true
		visit(at[:])
		for r := range p {
			if next := at; at[r] < len(p[r])-1 {
				if next[r]++; allowed(next[:], r) {
					from(next)
				}
			}
		}
	}
	from([5]int{})
}

func within(at []int, h hazard) bool {
	return !slices.ContainsFunc(h.stances, func(s stance) bool { return at[s.relay] != s.step })
}

func (o order) allows(at []int, relay int) bool {
	m := o[slices.IndexFunc(o, func(m move) bool { return m.stance == stance{relay, at[relay]} })]
	return !slices.ContainsFunc(m.after, func(before int) bool { return at[o[before].relay] < o[before].step })
}

func TestAnOrderIsFoundWheneverOneExistsAndEveryStateOfItIsSafe(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, hazards := puzzle(t)
		safe := func(at []int) bool {
			return !slices.ContainsFunc(hazards, func(h hazard) bool { return within(at, h) })
		}
		ends := func(at []int) bool {
			for r := range p {
				if at[r] != len(p[r])-1 {
					return false
				}
			}
			return true
		}
		exists := false
		explore(p, func(at []int, _ int) bool { return safe(at) }, func(at []int) { exists = exists || ends(at) })
		o, stuck := findOrder(p, hazards, slices.Repeat([]bool{true}, len(p)))
		require.Equal(t, exists && safe(make([]int, 5)), stuck == nil)
		if stuck == nil {
			finishes := false
			explore(p, o.allows, func(at []int) {
				require.True(t, safe(at), at)
				finishes = finishes || ends(at)
			})
			require.True(t, finishes)
		}
	})
}

func TestTheProofReachesExactlyTheStatesThatAnOrderAllows(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p, hazards := puzzle(t)
		var o order
		for step := 1; step < 3; step++ {
			for r := range p {
				if step < len(p[r]) {
					m := move{stance: stance{r, step}}
					for before := range o {
						if rapid.IntRange(0, 3).Draw(t, "waits") == 0 {
							m.after = append(m.after, before)
						}
					}
					o = append(o, m)
				}
			}
		}
		closures, index := o.closures()
		for _, h := range hazards {
			met := false
			explore(p, o.allows, func(at []int) { met = met || within(at, h) })
			require.Equal(t, met, reaches(h.stances, closures, index))
		}
	})
}
