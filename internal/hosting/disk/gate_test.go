package disk

import (
	"math"
	"os"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFoldersThatHangHoldOnlySoManyThreadsAndNotTheWriter(t *testing.T) {
	p := &process{T: t, dir: t.TempDir(), stores: make([]*Store, 3*gateWidth)}
	p.now.Store(math.MaxInt64 / 2)
	p.boot()
	var inside, most atomic.Int32
	entered, thawed := make(chan struct{}, len(p.stores)), make(chan struct{})
	var owners sync.WaitGroup
	for _, s := range p.stores {
		require.NoError(t, s.Write([]byte("0")))
	}
	for _, s := range p.stores {
		s.flush = func(*os.File) error {
			if count := inside.Add(1); count > gateWidth {
				most.Store(count)
			}
			defer inside.Add(-1)
			entered <- struct{}{}
			<-thawed
			return nil
		}
		owners.Go(func() { _ = s.Rewrite() })
	}
	for range gateWidth {
		<-entered
	}
	p.now.Add(int64(time.Minute)) // so the writer must start a slot
	require.NoError(t, p.w.try())
	close(thawed)
	owners.Wait()
	require.Zero(t, most.Load())
}
