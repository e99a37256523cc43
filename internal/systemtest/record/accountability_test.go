package record_test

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
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

func TestTheRecordNamesWhoBypassedARelay(t *testing.T) {
	const symptom = "the record does not name Roberta"
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		id, name := c.FirstMover()
		c.Stops[id]()
		c.Call("PUT", c.Zone+"/mode?wait=1s", rig.FastTrip)
		c.Await("the offer", func() bool {
			waits := rig.Decoded[describe.Zone](c, "GET", c.Zone+rig.LongWait, "").Change.WaitsFor
			return slices.ContainsFunc(waits, func(w picture.Wait) bool { return w.Name == name && w.MayBypass })
		})
		c.Must("PUT", "/v1/relays/"+url.PathEscape(name)+"/bypass"+rig.LongWait+"&by=Roberta", "")
		time.Sleep(10 * time.Second)
		days, _ := filepath.Glob(filepath.Join(c.RecordOf(c.Leader()), "*.jsonl"))
		require.Len(t, days, 1)
		text, err := os.ReadFile(days[0])
		require.NoError(t, err)
		require.True(t, bytes.Contains(text, []byte("Roberta")), symptom)
	})
}

// af57824 revoked a key by replacing it, and kept no list. Its folders name no deployment.
func TestAnOlderFolderBringsBackNoKeyThatWasRevokedWithoutAList(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.Deployed(t, w, nil)
		identify := func(as nodeconfig.Identity) {
			for _, file := range c.Files {
				config := new(nodeconfig.Config)
				require.NoError(t, files.ReadJSON(file, config))
				config.Identity = as
				require.NoError(t, files.ReplaceJSON(file, config, files.Secret))
			}
		}
		identify(nodeconfig.Identity{})
		older := c.BackUp(filepath.Dir(filepath.Dir(c.Folder)))
		head := node.Relay(0, 0)
		require.NoError(t, c.Deployment.Revoke([]node.ID{head}))
		for id, file := range c.Files {
			require.NoError(t, os.RemoveAll(filepath.Join(filepath.Dir(file), keys.RevokedFileName(id))))
		}
		identify(nodeconfig.Identity{Deployment: c.Deployment.Deployment, Upgraded: true})
		c.Run()
		c.Stops[head]()
		c.AwaitHead(false)

		older()
		c.Reload(c.Agents()...)
		require.NoError(t, os.RemoveAll(filepath.Join(c.Data, head.String(), "named-keys"))) // a thief has no such scruple
		c.Start(head)
		time.Sleep(30 * time.Second)
		require.Equal(t, c.Defaults()[0], c.Groups()[0], "the revoked key has a lease")
		c.Must("PUT", c.Zone+"/hold?id=job&wait=30s", "")
	})
}

func TestTheRecordHasEachOfTwoOrdersForASwitchInOneSecond(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		time.Sleep(time.Until(time.Now().Add(time.Second).Truncate(time.Second)))
		for range 2 {
			c.Must("DELETE", "/v1/transfers/"+c.SwitchOf(plan.Restoration)+rig.LongWait+"&by=Sam", "")
		}
		time.Sleep(10 * time.Second)
		text, err := os.ReadFile(filepath.Join(c.RecordOf(c.Leader()), time.Now().UTC().Format("2006-01-02.jsonl")))
		require.NoError(t, err)
		require.Equal(t, 2, bytes.Count(text, []byte(`"by":"Sam"`)))
	})
}

func TestTheRecordNamesWhoWorkedASwitchThoughItsLeaderChanges(t *testing.T) {
	rig.InBubble(t, func(t *testing.T, w host.World) {
		c := rig.RunningModes(t, w)
		tie := "/v1/transfers/" + c.SwitchOf(plan.Restoration) + rig.LongWait
		c.Must("PUT", tie+"&by=Roberta", "")
		c.Nodes[c.Leader()].Node.Post(func(node.Time) { time.Sleep(3 * time.Second) })
		c.Must("DELETE", tie+"&by=Sam", "")
		time.Sleep(20 * time.Second)
		var text []byte
		for _, id := range c.Agents() {
			day, _ := os.ReadFile(filepath.Join(c.RecordOf(id), time.Now().UTC().Format("2006-01-02.jsonl")))
			text = append(text, day...)
		}
		require.Regexp(t, `"did":"transfer","to":"s\d+","by":"Roberta"`, string(text))
		require.Regexp(t, `"did":"withdraw","to":"s\d+","by":"Sam"`, string(text))
	})
}
