package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// churn runs with an epoch every 20 ms, while a queue takes only the first dozen of each burst for an agent.
func (w *world) churn(d time.Duration, narrow node.ID) {
	for i := range d / tick {
		if i%20 == 0 {
			w.setOutput(100 + int(i/20%2)*100)
		}
		taken := map[node.ID]int{}
		w.runWithout(tick, func(d datagram) bool {
			if d.to == narrow {
				taken[d.from]++
			}
			return d.to == narrow && taken[d.from] > 12
		})
	}
}

func TestALargeStateThatKeepsChangingCrossesAShortQueue(t *testing.T) {
	for name, fallBehind := range map[string]func(*world, node.ID){
		"to recover": func(w *world, id node.ID) { w.wipe(id) },
		"as a snapshot": func(w *world, id node.ID) {
			w.members[id].cut = true
			w.churn(4*time.Second, id)
			w.members[id].cut = false
		},
	} {
		w := newWorld(3)
		w.clerk(t, 0).fill()
		behind := w.aliases["follower1"]
		fallBehind(w, behind)
		w.churn(8*time.Second, behind)

		w.members[w.aliases["follower2"]].cut = true
		before := w.latest.Epoch
		w.churn(100*tick, behind)
		require.Greater(t, w.latest.Epoch, before+2, name)
	}
}
