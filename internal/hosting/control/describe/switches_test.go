package describe

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestASwitchWithNoModeIsUncoveredUntilItHasItsPermit(t *testing.T) {
	uncovered := func(refused string, modes node.Modes) []string {
		z := &picture.Zone{Plan: &plan.Zone{Sites: []plan.Site{{Name: "tie", Transfer: true, Control: plan.Switched, Refused: refused}}}}
		z.View = &wire.View{Modes: modes, Sites: []wire.SiteView{{Position: plan.Away}}}
		return z.Switching().Uncovered
	}
	require.Equal(t, []string{"tie"}, uncovered("", node.Modes{Serves: node.Site(0)}))
	require.Empty(t, uncovered("", node.Modes{Serves: node.Site(0), Away: true}))
	require.Equal(t, []string{"tie"}, uncovered("no settings", node.Modes{}))
}

func TestAClosingThatLandedAfterALockoutIsAnAlarm(t *testing.T) {
	z := &picture.Zone{Plan: &plan.Zone{Sites: []plan.Site{{Name: "tie"}}}}
	for _, state := range []node.SwitchState{node.InForce, node.Idle} {
		z.View = &wire.View{Sites: []wire.SiteView{{Course: node.Course{State: state, Reason: node.ClosedLate}}}}
		require.Len(t, switchNotices(z), 1)
		require.Equal(t, "alarm", switchNotices(z)[0].Severity)
	}
}
