package api_test

import (
	"bytes"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestTheRecordNamesWhoBypassedARelay(t *testing.T) {
	const symptom = "the record does not name Roberta"
	bugtest.Open(t, symptom)
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		id, name := c.firstMover()
		c.stops[id]()
		c.call("PUT", c.zone+"/mode?wait=1s", fastTrip)
		c.await("the offer", func() bool {
			waits := decoded[control.Zone](c, "GET", c.zone+longWait, "").Change.WaitsFor
			return slices.ContainsFunc(waits, func(w control.Wait) bool { return w.Name == name && w.MayBypass })
		})
		c.must("PUT", "/v1/relays/"+url.PathEscape(name)+"/bypass"+longWait+"&by=Roberta", "")
		time.Sleep(10 * time.Second)
		days, _ := filepath.Glob(filepath.Join(c.recordOf(c.leader()), "*.jsonl"))
		require.Len(t, days, 1)
		text, err := os.ReadFile(days[0])
		require.NoError(t, err)
		require.True(t, bytes.Contains(text, []byte("Roberta")), symptom)
	})
}

// af57824 revoked a key by replacing it, and kept no list.
func TestAnOlderFolderBringsBackNoKeyThatWasRevokedWithoutAList(t *testing.T) {
	const symptom = "the revoked key has a lease"
	bugtest.Open(t, symptom)
	inBubble(t, func(t *testing.T, w host.World) {
		c := running(t, w)
		older := c.backUp(filepath.Dir(filepath.Dir(c.folder)))
		require.NoError(t, c.deployment.Revoke([]node.ID{node.Relay(0, 0)}))
		for _, id := range c.agents() {
			require.NoError(t, os.Remove(filepath.Join(filepath.Dir(c.files[id]), keys.RevokedFileName(id))))
		}
		c.reload(c.agents()...)
		c.awaitHead(false)
		older()
		c.reload(c.agents()...)
		time.Sleep(30 * time.Second)
		require.Equal(t, c.defaults()[0], c.groups()[0], symptom)
	})
}
