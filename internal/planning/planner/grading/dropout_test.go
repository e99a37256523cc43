package grading_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
)

func TestABackupDropsOutWithItsPrimaryAfterAStepDown(t *testing.T) {
	bugtest.Open(t, "only the backup is picked up")
	const loadA = 200
	primary := protection.Settings{Phase: protection.Element{Curve: protection.IECVery, PickupA: 100, TMS: 0.1, BackstopS: 1}}
	backup := protection.Settings{Phase: protection.Element{Curve: protection.Definite, PickupA: 301, TMS: 5, BackstopS: 1.5}}
	need := grading.Need{Primary: &primary.Phase, UpToA: 2000, Ratio: 1, ExcessA: loadA, MarginS: 0.3, Security: 1}
	need.MidFault.Down.Amps = 50
	if !need.Holds(&backup.Phase) || need.Slips(&backup.Phase) != nil {
		return // the proof refuses the pair
	}
	var first, second protection.Timer
	for _, amps := range [...]float64{110, 95} {
		first.Apply(&primary, protection.Currents{Phase: amps})
		second.Apply(&backup, protection.Currents{Phase: amps + loadA})
	}
	require.Equal(t, first.PickedUp(), second.PickedUp(), "only the backup is picked up")
}
