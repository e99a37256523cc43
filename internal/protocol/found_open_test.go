package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

func TestALockoutThatAnOldDiskHidesStillBarsARestoration(t *testing.T) {
	w := sharingALine(false)
	section := w.members[boundary]
	section.handle(plan.Open, false)
	w.play(t, "run 5s; cut s1")
	putBack := section.backUpMemory()
	section.gear.Asks = true
	section.handle(plan.Open, true)
	section.gear.Asks = false
	section.handle(plan.Open, false)
	w.play(t, "kill s1")
	putBack(false)
	w.play(t, "heal s1; start s1; run 2s; ask s2")
	require.NotContains(t, w.moves(tie, 3*time.Second), plan.Away, energised)

	w.orderAgain(t, boundary, plan.Home)
	w.play(t, "withdraw s2; run 2s; ask s2; run 2s")
	require.Equal(t, plan.Away, w.position(tie), "an order lifts the bar")
}
