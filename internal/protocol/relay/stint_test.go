package relay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// line keeps the last command that it was given.
type line struct{ last device.Command }

func (l *line) Do(command device.Command) { l.last = command }
func (*line) HangUp()                     {}
func (*line) RedialUntil(node.Time)       {}

func TestEveryWriteOfAPairedNodeNeedsARight(t *testing.T) {
	var l line
	n := Start(0, node.Config{ID: node.Standby(0, 0), Paired: true}, Spec{Agents: 3, Default: 1, Others: 1}, NoPass, &l)
	n.stint.right, n.state.Group = 5*ms, 1
	n.state.fallBack(10 * ms) // as a probe does
	require.Equal(t, device.Command{Op: device.Select, Group: 1, By: 5 * ms}, l.last)
}
