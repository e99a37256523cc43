package record_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/copier"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/hosting/record/write"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

var recordedEvery = flag.Duration("record.every", 5*time.Minute, "how often a relay moves in the record of 90 days")

// One agent has led for 90 days, and the others have copies. The second relay moves again and again, and the others never.
func TestAHundredClientsQueryNinetyDaysAtOnce(t *testing.T) {
	sweeptest.Long(t)
	if hosttest.RealClock() { // in a bubble a search takes no time
		queryNinetyDays(t, host.Linux{})
	} else {
		rig.InBubble(t, queryNinetyDays)
	}
}

func queryNinetyDays(t *testing.T, w host.World) {
	c := rig.Deployed(t, w, nil)
	for _, id := range c.Agents() { // a record in a folder that they have never had would be a stranger's
		c.Start(id)
		c.Stops[id]()
	}
	var signers []*keys.Ring
	for _, id := range c.Agents() {
		config, err := nodeconfig.Load(c.Files[id])
		require.NoError(t, err)
		key, err := keys.Load(config.Key, id)
		require.NoError(t, err)
		signers = append(signers, keys.NewRing(key, nil, keys.NewVerifier(1)))
	}
	first, every := time.Now().UTC().Truncate(24*time.Hour).AddDate(0, 0, -90), *recordedEvery
	groupAt := func(r int, at time.Time) int { return 1 + rig.One(r == 1)*int(at.Sub(first)/every%3) }
	folders := []string{"a0.0/record", "a0.1/record/copies/a0.0", "a0.2/record/copies/a0.0"}
	for day := first; day.Before(first.AddDate(0, 0, 90)); day = day.AddDate(0, 0, 1) {
		var text bytes.Buffer
		line := func(at time.Time, format string, args ...any) {
			fmt.Fprintf(&text, `{"at":%q,"term":2,%s}`+"\n", at.Format(time.RFC3339Nano), fmt.Sprintf(format, args...))
		}
		line(day, `"header":{"version":1,"zone":0}`)
		for at := day; at.Before(day.AddDate(0, 0, 1)); at = at.Add(every) {
			epoch, digest := uint64(1+at.Sub(first)/every), node.Digest{0xab}
			statement := (&node.Certificate{Epoch: epoch, Term: 2, Entry: digest, Groups: []plan.Group{1, plan.Group(groupAt(1, at)), 1, 1, 1}}).Statement(digest, 0)
			line(at, `"certified":{"plan":"%x","epoch":%d,"term":2,"leader":0,"entry":"%[1]x","groups":[1,%[3]d,1,1,1],"signatures":{"0":"%x","1":"%x"}}`,
				digest, epoch, groupAt(1, at), signers[0].Sign(statement), signers[1].Sign(statement))
			for r := range 5 {
				if r == 1 || at.Equal(day) {
					line(at, `"confirmed":{"relay":%d,"group":%d,"epoch":%d,"since":%q,"from":%[4]q,"until":%[4]q}`, r, groupAt(r, at), epoch, at.Format(time.RFC3339))
				}
			}
			line(at.Add(every-1), `"heard":{"until":%q}`, at.Add(every-1).Format(time.RFC3339Nano))
		}
		for i, folder := range folders {
			path := filepath.Join(c.Data, folder, day.Format("2006-01-02.jsonl"))
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
			if i == 0 {
				require.NoError(t, os.WriteFile(path, text.Bytes(), 0o600))
			} else {
				require.NoError(t, os.Link(filepath.Join(c.Data, folders[0], filepath.Base(path)), path))
			}
		}
		if day.Equal(first) {
			t.Logf("a day has %.1f MB", float64(text.Len())/1e6)
		}
	}
	for _, id := range append(c.Agents(), node.Operator(0)) {
		c.Start(id)
	}
	var clients sync.WaitGroup
	took := make([]time.Duration, 100)
	for i := range took {
		clients.Go(func() {
			draw := rand.New(rand.NewPCG(1, uint64(i)))
			for range 3 {
				r, at, start := draw.IntN(5), first.Add(time.Duration(draw.Int64N(int64(90*24*time.Hour)))), time.Now()
				stay := rig.Decoded[query.Stay](c, "GET", fmt.Sprint("/v1/relays/", url.PathEscape(c.Plan.Zones[0].Relays[r].Name), "/record?wait=30s&at=", at.Format(time.RFC3339Nano)), "")
				assert.Equal(t, []any{groupAt(r, at), "", true}, []any{int(stay.Group), stay.Doubt, stay.Certificate != nil}, "relay %d at %v", r, at)
				took[i] = max(took[i], time.Since(start))
			}
		})
	}
	clients.Wait()
	t.Logf("the longest answer took %v", slices.Max(took))
}

// Hundreds of changes of mode lie within the seconds that every search reads.
func TestAHundredClientsQueryABusyRecordAtOnce(t *testing.T) {
	if hosttest.RealClock() {
		queryBusyRecord(t, host.Linux{})
	} else {
		rig.InBubble(t, queryBusyRecord)
	}
}

func queryBusyRecord(t *testing.T, w host.World) {
	c := rig.RunningModes(t, w)
	for range map[bool]int{true: 10, false: 150}[c.Virtual()] {
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.FastTrip)
		c.Must("PUT", c.Zone+"/mode"+rig.LongWait, rig.Normal)
	}
	at := time.Now()
	time.Sleep(copier.CopyEvery + 2*write.FlushEvery)
	var clients sync.WaitGroup
	start := time.Now()
	for range 100 {
		clients.Go(func() {
			a := c.Call("GET", c.RecordAt(at), "")
			assert.Equal(t, http.StatusOK, a.Status)
			assert.NotContains(t, string(a.Body), "could not be read")
		})
	}
	clients.Wait()
	days, _ := filepath.Glob(filepath.Join(c.Data, c.Leader().String(), record.Folder, "*.jsonl"))
	day, err := os.Stat(days[0])
	require.NoError(t, err)
	t.Logf("a record of %.1f MB answered them in %v", float64(day.Size())/1e6, time.Since(start))
}
