package coverage_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/coverage"
)

func TestAProofNamesABlindTimeBelowItsTypes(t *testing.T) {
	slow := &grid.RelayType{Blind: time.Second}
	var a coverage.Account
	a.Close(&grid.Grid{Relays: []grid.Relay{
		{Name: "R1", Type: slow, Groups: 6, SwitchTime: 4 * time.Millisecond}, {Name: "R2", Type: slow, Groups: 6, SwitchTime: time.Second},
	}})
	require.Equal(t, []string{"these relays are blind for only their switch_time, which is less than their type's blind: R1"}, a.Assumed)
}
