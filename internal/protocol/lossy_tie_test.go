package protocol_test

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// This zone has fewer relays than the audit's, so it takes twice the loss.
func TestAWithdrawnTieIsSoonHomeOnALossyNetwork(t *testing.T) {
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 1))
		w := sharingALine(false)
		w.play(t, "ask s2; run 8s")
		require.Equal(t, plan.Away, w.position(tie))
		w.play(t, "withdraw s2")
		late := map[node.Time][]datagram{}
		for end := w.now + 10*time.Second; w.now < end; w.run(tick) {
			for _, sent := range w.flying {
				if random.Float64() >= 0.4 {
					delay := time.Duration(random.IntN(60)) * time.Millisecond
					at := w.now + max(tick, delay.Truncate(tick))
					late[at] = append(late[at], sent)
				}
			}
			w.flying = late[w.now]
		}
		require.Equal(t, plan.Home, w.position(tie), "the tie is not home, with seed %d", seed)
	}
}
