package record_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestRepeatedSearchesFillNoNarrowLink(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		network := rig.NewNetwork(w)
		c := rig.Running(t, network)
		at, agent := rig.Amid(), c.Agents()[2]
		network.Spoil(time.Second, time.Second+time.Millisecond, 0) // as a queue that has begun to fill
		var searches sync.WaitGroup
		for range 6 {
			searches.Go(func() { c.Call("GET", c.RecordAt(at)+"&wait=30s", "") })
		}
		most := 0
		for range 8 {
			before := network.BytesTo(agent)
			time.Sleep(2 * time.Second)
			most = max(most, (network.BytesTo(agent)-before)/2)
		}
		searches.Wait()
		require.Less(t, 8*most, 256_000, "bits a second")
	})
}
