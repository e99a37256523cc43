package write

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// readingAll answers as a search would that passes nothing over.
func readingAll(dir string, at time.Time) (query.Stay, error) {
	return query.Gather(relay, at, func(search []byte) ([]byte, error) { return (&query.Searcher{ReadsAll: true}).Advance(search, dir) })
}

// A write that fails after its bytes have landed, as a failed sync does, is made again with a header and the state.
func TestWritesThatFailInARowHideNothingFromASearch(t *testing.T) {
	const s = time.Second
	for _, c := range []struct{ relays, failures int }{{40, 12}, {300, 2}, {300, 3}} {
		t.Run(fmt.Sprint(c.relays, " relays, ", c.failures, " failures"), func(t *testing.T) {
			if c.relays > 40 {
				sweeptest.Long(t)
			}
			l, heard := elect(t, 1, 0), make([]node.Time, c.relays)
			l.Led(0)
			l.certify(0, 10, 2)
			for r := range c.relays {
				l.Observe(noon, node.Stayed{Relay: r, Group: 2, Epoch: 10, Mover: node.ByGrant, Left: node.Never})
			}
			const failsAt = 600
			asked, differ, sure := 0, 0, 0
			for i := 1; i <= 2400; i++ {
				at, group := time.Duration(i)*s, plan.Group(1+i/3%2)
				l.certify(at, uint64(10+i), group)
				if i%3 == 0 {
					l.Observe(noon.Add(at), node.Stayed{Relay: 1, Group: group, Epoch: uint64(10 + i), Mover: node.ByGrant, Left: 0})
				}
				if l.Flush(noon.Add(at), heard); l.done != nil {
					err := <-l.done
					if i >= failsAt && i < failsAt+c.failures {
						err = errors.New("sync failed")
					}
					l.finish(err)
				}
				for back := 1; i > failsAt+20 && i%200 == 0 && back < 300; back *= 3 {
					when := noon.Add(time.Duration(failsAt-back)*s + s/2)
					want, wantErr := readingAll(l.settings.Dir, when)
					got, err := query.Query([]string{l.settings.Dir}, relay, when)
					require.NoError(t, wantErr)
					wanted, _ := json.Marshal(want)
					text, _ := json.Marshal(got)
					if asked++; err != nil || string(wanted) != string(text) {
						if differ++; err == nil && got.Doubt == "" && got.Group != want.Group {
							sure++
						}
						if differ == 1 {
							info, _ := os.Stat(filepath.Join(l.settings.Dir, noon.Format(record.FileLayout)))
							t.Logf("in %d bytes: %v %.200s", info.Size(), err, text)
						}
					}
				}
			}
			require.Zero(t, differ, "the search has passed it in %d of %d answers, of which %d gave a wrong group with no doubt", differ, asked, sure)
		})
	}
}
