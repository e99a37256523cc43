package api_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// One agent is dead, a second is put back on an old disk, and the third is wiped as soon as the manual allows.
func TestNoRecordIsLostWhereADeadAnOldAndAnEmptyDiskMeet(t *testing.T) {
	for turn := range 3 {
		t.Run(fmt.Sprint("the leader's is number ", turn), func(t *testing.T) {
			inBubble(t, func(t *testing.T, w host.World) {
				network := newNetwork(w)
				c := running(t, network)
				agents := c.agents()
				leader := slices.Index(agents, c.leader())
				agents[turn], agents[leader] = agents[leader], agents[turn]
				dead, old, wiped := agents[0], agents[1], agents[2]
				time.Sleep(15 * time.Second)
				putBack := c.backUp(c.recordOf(old)) // its state shows nothing, as on a whole disk's image
				at := amid()

				c.stops[dead]()
				time.Sleep(35 * time.Second)
				later := amid()
				c.stops[old]()
				putBack()
				longAgo := filepath.Join(c.recordOf(wiped), time.Now().AddDate(0, 0, -5).Format("2006-01-02.jsonl"))
				require.NoError(t, os.WriteFile(longAgo, bytes.Repeat([]byte("a line\n"), 100_000), 0o600))
				network.spoil(200*time.Millisecond, 201*time.Millisecond, 0) // so that catching up takes a while
				c.start(old)
				time.Sleep(3 * time.Second) // for the API to hear it
				for began := time.Now(); decoded[control.Zone](c, "GET", c.zone+"?wait=100ms", "").RecordsBehind > 0; time.Sleep(100 * time.Millisecond) {
					require.Less(t, time.Since(began), 5*time.Minute, "the alert never ends")
				}
				c.stops[wiped]()
				require.NoError(t, os.RemoveAll(filepath.Dir(c.recordOf(wiped))))

				for _, at := range []time.Time{at, later} {
					stay, err := record.Query([]string{c.recordOf(old)}, node.Relay(0, 0), at)
					require.NoError(t, err)
					require.Empty(t, stay.Doubt)
				}
			})
		})
	}
}
