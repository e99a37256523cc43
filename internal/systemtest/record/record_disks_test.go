package record_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// One agent is dead, a second is put back on an old disk, and the third is wiped as soon as the manual allows.
func TestNoRecordIsLostWhereADeadAnOldAndAnEmptyDiskMeet(t *testing.T) {
	for turn := range 3 {
		t.Run(fmt.Sprint("the leader's is number ", turn), func(t *testing.T) {
			rig.InBubble(t, func(t *testing.T, w host.World) {
				network := rig.NewNetwork(w)
				c := rig.Running(t, network)
				agents := c.Agents()
				leader := slices.Index(agents, c.Leader())
				agents[turn], agents[leader] = agents[leader], agents[turn]
				dead, old, wiped := agents[0], agents[1], agents[2]
				time.Sleep(15 * time.Second)
				putBack := c.BackUp(c.RecordOf(old)) // its state shows nothing, as on a whole disk's image
				at := rig.Amid()

				c.Stops[dead]()
				time.Sleep(35 * time.Second)
				later := rig.Amid()
				c.Stops[old]()
				putBack()
				longAgo := filepath.Join(c.RecordOf(wiped), time.Now().AddDate(0, 0, -5).Format("2006-01-02.jsonl"))
				require.NoError(t, os.WriteFile(longAgo, bytes.Repeat([]byte("a line\n"), 100_000), 0o600))
				network.Spoil(200*time.Millisecond, 201*time.Millisecond, 0) // so that catching up takes a while
				c.Start(old)
				time.Sleep(3 * time.Second) // for the API to hear it
				for began := time.Now(); rig.Decoded[describe.Zone](c, "GET", c.Zone+"?wait=100ms", "").RecordsBehind > 0; time.Sleep(100 * time.Millisecond) {
					require.Less(t, time.Since(began), 5*time.Minute, "the alert never ends")
				}
				c.Stops[wiped]()
				require.NoError(t, os.RemoveAll(filepath.Dir(c.RecordOf(wiped))))

				for _, at := range []time.Time{at, later} {
					stay, err := query.Query([]string{c.RecordOf(old)}, node.Relay(0, 0), at)
					require.NoError(t, err)
					require.Empty(t, stay.Doubt)
				}
			})
		})
	}
}
