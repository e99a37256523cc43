package docr

import (
	"context"
	"math"
	"slices"
)

const (
	// glanceNodes is enough to settle most problems outright.
	glanceNodes = 5000
	// Improvement frees patchRelays neighbours at a time, for at most patchNodes subproblems.
	patchRelays, patchNodes = 12, 200
)

// improve solves small patches of a large system exactly, with the other relays' plugs held at the best
// found, until a round of them gains nothing. Depth-first search alone never gets back to its early choices.
func (s *search) improve(ctx context.Context) {
	neighbours := make([][]int, len(s.Relays))
	for _, pair := range s.Pairs {
		neighbours[pair.Primary] = append(neighbours[pair.Primary], pair.Backup)
		neighbours[pair.Backup] = append(neighbours[pair.Backup], pair.Primary)
	}
	for wasS := math.Inf(1); s.best.TotalS < wasS; {
		wasS = s.best.TotalS
		for centre := 0; centre < len(s.Relays) && ctx.Err() == nil; centre += patchRelays / 3 {
			patch := []int{centre}
			for i := 0; i < len(patch); i++ {
				for _, next := range neighbours[patch[i]] {
					if len(patch) < patchRelays && !slices.Contains(patch, next) {
						patch = append(patch, next)
					}
				}
			}
			var held []int
			for relay, setting := range s.best.Settings {
				if !slices.Contains(patch, relay) {
					s.fix(relay, slices.Index(s.PlugsA, setting.PlugA))
					held = append(held, relay)
				}
			}
			if s.raise(ctx, held...) < 0 {
				s.run(ctx, patchNodes)
			}
			s.undo(0)
		}
	}
}
