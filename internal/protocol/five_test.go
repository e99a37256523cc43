package protocol_test

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// With five agents, one may restart while another is dead. It waits if two are dead, and two that restart together wait for a
// dead one.
func TestFiveAgentsOutlastOneRestartBesideADeadOneAndWaitAfterTwo(t *testing.T) {
	for restarts, goesOn := range map[int]bool{1: true, 2: false} {
		w := newWorld(5)
		followers := slices.DeleteFunc(w.agents(), func(id node.ID) bool { return id == w.leader })
		dead := followers[0].String()
		w.play(t, "kill "+dead)
		for _, id := range followers[1:][:restarts] {
			w.play(t, "kill "+id.String()+"; start "+id.String())
		}
		w.run(20 * time.Second)
		require.Equal(t, goesOn, w.headIsLeased(), restarts)
		w.play(t, "start "+dead+"; run 20s")
		require.True(t, w.headIsLeased(), restarts)
	}
}
