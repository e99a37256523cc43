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

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestTheRecordNamesWhoBypassedARelay(t *testing.T) {
	const symptom = "the record does not name Roberta"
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

// af57824 revoked a key by replacing it, and kept no list. Its folders name no deployment.
func TestAnOlderFolderBringsBackNoKeyThatWasRevokedWithoutAList(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := deployed(t, w, nil)
		identify := func(as service.Identity) {
			for _, file := range c.files {
				config := new(service.Config)
				require.NoError(t, files.ReadJSON(file, config))
				config.Identity = as
				require.NoError(t, files.ReplaceJSON(file, config, files.Secret))
			}
		}
		identify(service.Identity{})
		older := c.backUp(filepath.Dir(filepath.Dir(c.folder)))
		head := node.Relay(0, 0)
		require.NoError(t, c.deployment.Revoke([]node.ID{head}))
		for id, file := range c.files {
			require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(file), keys.RevokedFileName(id))))
		}
		identify(service.Identity{Deployment: c.deployment.Deployment, Upgraded: true})
		c.run()
		c.stops[head]()
		c.awaitHead(false)

		older()
		c.reload(c.agents()...)
		require.NoError(t, os.RemoveAll(filepath.Join(c.data, head.String(), "named-keys"))) // a thief has no such scruple
		c.start(head)
		time.Sleep(30 * time.Second)
		require.Equal(t, c.defaults()[0], c.groups()[0], "the revoked key has a lease")
		c.must("PUT", c.zone+"/hold?id=job&wait=30s", "")
	})
}

func TestTheRecordHasEachOfTwoOrdersForASwitchInOneSecond(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		time.Sleep(time.Until(time.Now().Add(time.Second).Truncate(time.Second)))
		for range 2 {
			c.must("DELETE", "/v1/transfers/"+c.switchOf(plan.Restoration)+longWait+"&by=Sam", "")
		}
		time.Sleep(10 * time.Second)
		text, err := os.ReadFile(filepath.Join(c.recordOf(c.leader()), time.Now().UTC().Format("2006-01-02.jsonl")))
		require.NoError(t, err)
		require.Equal(t, 2, bytes.Count(text, []byte(`"by":"Sam"`)))
	})
}

func TestTheRecordNamesWhoWorkedASwitchThoughItsLeaderChanges(t *testing.T) {
	inBubble(t, func(t *testing.T, w host.World) {
		c := runningModes(t, w)
		tie := "/v1/transfers/" + c.switchOf(plan.Restoration) + longWait
		c.must("PUT", tie+"&by=Roberta", "")
		c.nodes[c.leader()].Node.Post(func(node.Time) { time.Sleep(3 * time.Second) })
		c.must("DELETE", tie+"&by=Sam", "")
		time.Sleep(20 * time.Second)
		var text []byte
		for _, id := range c.agents() {
			day, _ := os.ReadFile(filepath.Join(c.recordOf(id), time.Now().UTC().Format("2006-01-02.jsonl")))
			text = append(text, day...)
		}
		require.Regexp(t, `"did":"transfer","to":"s\d+","by":"Roberta"`, string(text))
		require.Regexp(t, `"did":"withdraw","to":"s\d+","by":"Sam"`, string(text))
	})
}
