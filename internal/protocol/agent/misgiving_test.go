package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/beat"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// idleLoop is a beat.Driver with a clock that the test sets.
type idleLoop struct{ now node.Time }

func (l *idleLoop) Now() node.Time   { return l.now }
func (l *idleLoop) Waiting() float64 { return 0 }
func (l *idleLoop) Load() float64    { return 0 }
func (l *idleLoop) StepBy(node.Time) {}

func TestAWaitThatHasEndedCallsNoCanvassWhenItsTurnComes(t *testing.T) {
	loop := &idleLoop{now: time.Hour}
	a := &Agent{member: &beat.Member{Loop: beat.New(loop, [32]byte{1})}}
	callsCanvass := func(somebodyWaits bool) bool {
		a.misgiving.glanced = loop.now
		a.misgiving.unheard = a.misgiving.unheard || somebodyWaits
		calls, _ := a.newTrouble(loop.now)
		return calls
	}
	for a.member.MayCompare(true) { // its neighbours take the ration
	}
	require.False(t, callsCanvass(true))

	loop.now += 5 * time.Second
	require.False(t, callsCanvass(false))
	require.True(t, callsCanvass(true))
}
