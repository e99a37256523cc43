package picture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestWhatWasMissedInAnOutageIsNotDatedToItsFirstSwitch(t *testing.T) {
	zero, log := time.Now(), NewLog(1)
	z := NewZone(&plan.Zone{Agents: 3, Relays: []plan.Relay{{Ladder: make([]protection.Settings, 3)}}, Sites: []plan.Site{{Name: "farm", Zones: []int{0}}}}, log, zero)
	for i, now := range []time.Duration{0, 10 * time.Second} {
		count, group := uint64(1+i), plan.Group(1+i)
		z.hear(zero.Add(now), 0, 0, &wire.View{
			Term: 1, Read: count, Now: now, Certificate: &node.Certificate{Epoch: count, Groups: []plan.Group{group}}, Relays: []wire.RelayView{{Group: group}},
			Sites: []wire.SiteView{{Saved: node.Change{Seq: count, Status: plan.Status{Connected: i > 0}}}},
			Moved: count, Moves: []wire.Move{{Stay: count, Group: group, Epoch: count, Seen: now / 100}},
		}, count+1)
	}
	page, _ := log.Read(Filter{})
	status := page.Events[0]
	require.Equal(t, "status", status.Kind)
	require.WithinDuration(t, zero.Add(10*time.Second), status.At, time.Millisecond)
	require.Contains(t, status.Doubt, "up to 10.0 s earlier")
}
