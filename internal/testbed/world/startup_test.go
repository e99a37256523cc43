package world

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// idleDriver has yet to carry out any order.
type idleDriver struct{}

func (idleDriver) Add(*history.Record)    {}
func (idleDriver) Obey(Order)             {}
func (idleDriver) Tell(node.ID, Reply)    {}
func (idleDriver) Present() time.Duration { return 0 }

func TestAStarterThatIsBeingReplacedLeavesTheZonesToItsSuccessor(t *testing.T) {
	s, err := scenario.Load("quick-start")
	require.NoError(t, err)
	g, p, err := s.BuildToPlay()
	require.NoError(t, err)
	line := timeline.New(s, g, p)
	station := line.Stations[0]
	w, err := New(0, Config{Timeline: line, Station: station}, idleDriver{})
	require.NoError(t, err)
	config := node.Config{ID: Starter(station), Boot: 1}

	w.again = []*plan.Zone{}
	done := w.NewStarter(config, time.Time{})
	w.restart(station.Zones[0])
	done.Step(0)
	require.True(t, w.NewStarter(config, time.Time{}).(*starter).WaitsFor(station.Zones[0].Index))
}
