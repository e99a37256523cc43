package grading_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/grading"
)

func TestABackupDropsOutWithItsPrimaryAfterAStepDown(t *testing.T) {
	const loadA = 200
	primary := protection.Settings{Phase: protection.Element{Curve: protection.IECVery, PickupA: 100, TMS: 0.1, BackstopS: 1}}
	need := grading.Need{Primary: &primary.Phase, UpToA: 2000, Ratio: 1, ExcessA: loadA, MarginS: 0.3, Security: 1}
	need.MidFault.Down.Amps = 50
	for pickupA := 301.0; pickupA < 312; pickupA++ {
		backup := protection.Settings{Phase: protection.Element{Curve: protection.Definite, PickupA: pickupA, TMS: 5, BackstopS: 1.5}}
		var first, second protection.Timer
		for _, amps := range [...]float64{120, 96.99} {
			first.Apply(&primary, protection.Currents{Phase: amps})
			second.Apply(&backup, protection.Currents{Phase: amps + loadA})
		}
		require.False(t, first.PickedUp())
		require.Equal(t, !second.PickedUp(), need.Holds(&backup.Phase), pickupA)
		require.Equal(t, !second.PickedUp(), pickupA >= need.HeldFrom(backup.Phase.BackstopS), pickupA)
	}
}
