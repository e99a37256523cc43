package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestABackupThatIsPutBackInMidRolloutLiftsNoFence(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		a := amending(t, w, utility)
		g, _ := utility()
		next := without(g, "", "")
		next.Relays[0].CTRatio *= 2
		a.write(next)

		// The gateways are down while the first try is abandoned, and the backup has that abandonment in it.
		a.give(0, "")
		agents := a.open().Rollout.Steps[0].Nodes
		a.next(0, "--wait", "30s")
		a.stop(agents...)
		time.Sleep(3 * time.Second)
		gateways := []node.ID{node.Relay(0, 0), node.Relay(0, 1)}
		a.stop(gateways...)
		a.command(0, "abandon")
		a.restart(append(gateways, agents...)...)
		a.awaitHead(true)
		older := a.backUp(a.dir)

		a.give(0, "")
		a.next(0, "--wait", "30s")
		a.stop(agents...)
		wave := a.open().Rollout.Steps[1]
		require.Equal(t, deploy.LoadRelays, wave.Action)
		a.next(0, "--wait", "30s")
		a.stop(wave.Nodes...)

		older()
		a.open()
		a.restart(append(wave.Nodes, agents...)...)
		for range 200 {
			time.Sleep(100 * time.Millisecond)
			require.Equal(t, a.defaults(), a.groups(), "the old plan moves a relay")
		}

		a.give(0, "")
		for _, step := range a.open().Rollout.Steps {
			switch a.next(0, "--wait", "30s", "--unheard", "r*"); step.Action {
			case deploy.StopAgents, deploy.LoadRelays:
				a.stop(step.Nodes...)
			case deploy.ChangeSites:
				a.restart(append(step.Nodes, operator)...)
			case deploy.StartAgents:
				a.restart(step.Nodes...)
			}
		}
		time.Sleep(15 * time.Second)
		zone := decoded[control.Zone](a.cluster, "GET", a.zone, "")
		require.NotEmpty(t, zone.Relays)
		for _, relay := range zone.Relays {
			require.False(t, relay.Silent, "%s is still fenced", relay.Name)
		}
	})
}
