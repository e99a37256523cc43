package api_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
)

func TestRepeatedSearchesFillNoNarrowLink(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		network := newNetwork(w)
		c := running(t, network)
		at, agent := amid(), c.agents()[2]
		network.spoil(time.Second, time.Second+time.Millisecond, 0) // as a queue that has begun to fill
		var searches sync.WaitGroup
		for range 6 {
			searches.Go(func() { c.call("GET", c.recordAt(at)+"&wait=30s", "") })
		}
		most := 0
		for range 8 {
			before := network.bytesTo(agent)
			time.Sleep(2 * time.Second)
			most = max(most, (network.bytesTo(agent)-before)/2)
		}
		searches.Wait()
		require.Less(t, 8*most, 256_000, "bits a second")
	})
}
