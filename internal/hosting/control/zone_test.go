package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestAViewThatComesLateDoesNotMakeItsSwitchLate(t *testing.T) {
	const s = time.Second
	zero, log := time.Now(), newLog(1)
	z := newZone(&plan.Zone{Agents: 3, Relays: []plan.Relay{{Ladder: make([]protection.Settings, 3)}}}, log, zero)
	view := func(sent, moved node.Time, group plan.Group) *wire.View {
		return &wire.View{Term: 1, Now: sent, Certificate: &node.Certificate{Groups: []plan.Group{group}}, Relays: []wire.RelayView{{Group: group, Moved: moved}}}
	}
	z.hear(zero.Add(10*s), 0, 0, view(10*s, 1*s, 3))
	z.hear(zero.Add(14*s), 3*s, 0, view(12*s, 11*s, 2))
	page, _ := log.Read(Filter{})
	require.Len(t, page.Events, 1)
	require.WithinDuration(t, zero.Add(11*s), page.Events[0].At, s/10)
}
