package spec

import (
	"math"

	"github.com/epochrelay/epochrelay/audit/verdict"
)

// Grading judges pairs from their settings alone, for the states that no table covers. It holds,
// by the names of primary and backup, the true currents of the faults that both have seen.
//
// No table covers a pair with a relay on each plan, so `rollout margin` compares curves. It takes the true currents of every fault in the
// history, or in six simulated runs of a live cluster's grid, and weakens each in steps of 1% down to the backup's pickup.
//
//reference:audit What a check allows
type Grading map[string]map[string][][2]Amps

// Observe adds what a primary and its backup measured in one fault.
func (g Grading) Observe(primary, backup string, amps [2]Amps) {
	if g[primary] == nil {
		g[primary] = map[string][][2]Amps{}
	}
	g[primary][backup] = append(g[primary][backup], amps)
}

// least returns a pair's least margin, and the backup's currents there. A miscoordination may be a
// few amps wide, so each fault stands for all weaker ones too.
func least(faults [][2]Amps, primary, backup *Settings) (marginS float64, worst Amps) {
	const step = 0.99
	marginS = math.Inf(1)
	for _, amps := range faults {
		for share := 1.0; share > 0.001; share *= step {
			ahead, behind := weaken(amps[0], amps[1], share)
			backupS := backup.OperateS(behind, Fast)
			if math.IsInf(backupS, 1) {
				break
			}
			if margin := backupS - primary.OperateS(ahead, Slow); !(margin >= marginS) {
				marginS, worst = margin, behind
			}
		}
	}
	return marginS, worst
}

// weaken scales a fault's currents, but for what the backup has beyond the primary's in either direction.
func weaken(primary, backup Amps, share float64) (ahead, behind Amps) {
	phase, ground := max(primary.Phase, primary.ReversePhase), max(primary.Ground, primary.ReverseGround)
	keep := func(amps, shared float64) float64 { return amps - (1-share)*min(amps, shared) }
	return Amps{share * primary.Phase, share * primary.Ground, share * primary.ReversePhase, share * primary.ReverseGround},
		Amps{keep(backup.Phase, phase), keep(backup.Ground, ground), keep(backup.ReversePhase, phase), keep(backup.ReverseGround, ground)}
}

// Judge scores each pair of a relay that has just been loaded, with every relay on the settings given.
func (g Grading) Judge(loaded string, settings map[string]*Settings, sheet *verdict.Sheet) {
	for primary, backups := range g {
		for backup, faults := range backups {
			if primary != loaded && backup != loaded {
				continue
			}
			marginS, at := least(faults, settings[primary], settings[backup])
			sheet.Check("rollout margin", marginS >= MarginS-1e-9, "once %s is loaded, %s trails %s by %.4f s, at %.0f A of phase and %.0f A of ground current",
				loaded, backup, primary, marginS, at.Phase, at.Ground)
			if !math.IsInf(marginS, 0) {
				sheet.Note("s of margin in a rollout", marginS)
			}
		}
	}
}
