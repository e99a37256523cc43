package spread

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/launch"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// ends is both launchers of a relay whose node is on machine 1, and whose grid is on machine 0.
type ends struct {
	launch.Launcher
	loop     *host.Loop
	machines [2]*machine
	done     []time.Duration
	replies  []world.Reply
}

func (e *ends) Do(_ node.ID, sent time.Duration, _ world.Command, answer func(world.Reply)) {
	e.done = append(e.done, sent)
	// The first answer is lost.
	e.machines[0].key[0]++
	answer(world.Reply{Outcome: device.Done})
	e.machines[0].key[0]--
}

func (e *ends) Reply(_ node.ID, _ time.Duration, reply world.Reply) {
	e.replies = append(e.replies, reply)
	e.loop.Stop(nil)
}

func command(t *testing.T, gridIsUp bool) (e *ends, sent time.Duration) {
	loop, err := host.NewLoop()
	require.NoError(t, err)
	defer loop.Close()
	loop.At(host.Now()+time.Minute, func() { loop.Stop(errors.New("no answer")) })
	e = &ends{loop: loop}
	subnet, listed := hosttest.Subnet(t), map[int]*inventory.Machine{}
	for i := range e.machines {
		listed[i] = &inventory.Machine{Host: fmt.Sprint(subnet, i+1)}
		listed[i].FirstPort = 7000
	}
	for i := range e.machines {
		m, err := (&Share{Index: i, Machines: listed}).newMachine(new(memory))
		require.NoError(t, err)
		defer m.socket.Close()
		e.machines[i] = m
		if i == 1 || gridIsUp {
			require.NoError(t, m.Join(loop, e))
		}
	}
	sent = host.Now()
	e.machines[1].Command(node.Relay(0, 0), sent, world.Command{})
	require.NoError(t, loop.Run())
	return e, sent
}

func TestACommandWhoseAnswerIsLostIsAnsweredAndDoneOnce(t *testing.T) {
	e, sent := command(t, true)
	require.Equal(t, []world.Reply{{Outcome: device.Done}}, e.replies)
	require.Len(t, e.done, 1)
	require.GreaterOrEqual(t, e.done[0], sent, "these machines really share one clock")
}

// The commands of a parted relay cross the network between launchers. If the grid's machine does not answer one in 2.5 s, its
// outcome is unknown.
func TestACommandToAMachineThatIsDownHasAnUnknownOutcome(t *testing.T) {
	e, _ := command(t, false)
	require.Equal(t, []world.Reply{{Outcome: device.Unknown}}, e.replies)
}
