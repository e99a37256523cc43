package spec

import (
	"fmt"
	"maps"
	"math"

	"github.com/epochrelay/epochrelay/audit/verdict"
)

// Grading judges pairs from their settings alone, for the states that no table covers. It holds,
// by the names of primary and backup, the true currents of the faults that both have seen.
type Grading map[[2]string][][2]Amps

// Observe adds what a primary and its backup measured in one fault.
func (g Grading) Observe(primary, backup string, amps [2]Amps) {
	pair := [2]string{primary, backup}
	g[pair] = append(g[pair], amps)
}

// Least returns a pair's least margin, and where it lies. A miscoordination may be a few amps
// wide, so each fault stands for all weaker ones too, with the same load between the two relays.
func (g Grading) Least(pair [2]string, primary, backup *Settings) (marginS float64, where string) {
	const step = 0.99
	var worst Amps
	marginS = math.Inf(1)
	for _, amps := range g[pair] {
		for share := 1.0; share > 0.001; share *= step {
			ahead, behind := weaken(amps[0], amps[1], share)
			backupS := backup.OperateS(behind)
			if math.IsInf(backupS, 1) {
				break
			}
			if margin := backupS - primary.OperateS(ahead); !(margin >= marginS) {
				marginS, worst = margin, behind
			}
		}
	}
	return marginS, fmt.Sprintf("%s trails %s by %.4f s at %.0f A of phase and %.0f A of ground current", pair[1], pair[0], marginS, worst.Phase, worst.Ground)
}

// weaken scales a fault's currents, but for what the backup has beyond the primary's in either direction.
func weaken(primary, backup Amps, share float64) (ahead, behind Amps) {
	phase, ground := max(primary.Phase, primary.ReversePhase), max(primary.Ground, primary.ReverseGround)
	keep := func(amps, shared float64) float64 { return amps - (1-share)*min(amps, shared) }
	return Amps{share * primary.Phase, share * primary.Ground, share * primary.ReversePhase, share * primary.ReverseGround},
		Amps{keep(backup.Phase, phase), keep(backup.Ground, ground), keep(backup.ReversePhase, phase), keep(backup.ReverseGround, ground)}
}

// Changeover is the default settings that relays have through a change of plan.
type Changeover struct {
	// Before and After have every relay's, by node, and Order the relays as they were loaded.
	Before, After map[string]*Settings
	Order         []string
}

// Judge scores each pair's least margin, after the loading of each of its two relays.
func (g Grading) Judge(c *Changeover, sheet *verdict.Sheet) {
	now := maps.Clone(c.Before)
	for _, loaded := range c.Order {
		now[loaded] = c.After[loaded]
		for pair := range g {
			if pair[0] == loaded || pair[1] == loaded {
				marginS, where := g.Least(pair, now[pair[0]], now[pair[1]])
				sheet.Check("rollout margin", marginS >= MarginS-1e-9, "once %s is loaded, %s", loaded, where)
				if !math.IsInf(marginS, 0) {
					sheet.Note("s of margin in a rollout", marginS)
				}
			}
		}
	}
}
