package disk

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// A burst is an order to Larkspur's fire-risk feeders: so many processes on one disk, in each of which so many relays store.
const burstProcesses, burstRelays = 20, 72

var burstBlob = make([]byte, 400)

// timeBursts has prepare make one process, and return its part of a burst.
func timeBursts(b *testing.B, prepare func() func() error) {
	var parts []func() error
	for range burstProcesses {
		parts = append(parts, prepare())
	}
	for b.Loop() {
		var all errgroup.Group
		for _, part := range parts {
			all.Go(part)
		}
		require.NoError(b, all.Wait())
	}
}

func burstStores(b *testing.B, w *Writer) (stores []*Store) {
	for relay := range burstRelays {
		store, _, err := OpenSmall(w, fmt.Sprint(relay), b.TempDir())
		require.NoError(b, err)
		b.Cleanup(func() { _ = store.Close() })
		require.NoError(b, store.Write(burstBlob))
		stores = append(stores, store)
	}
	return stores
}

func BenchmarkABurstWithASyncEach(b *testing.B) {
	timeBursts(b, func() func() error {
		stores := burstStores(b, nil)
		return func() error {
			var all errgroup.Group
			for _, store := range stores {
				all.Go(func() error { return store.Write(burstBlob) })
			}
			return all.Wait()
		}
	})
}

func BenchmarkABurstThroughWriters(b *testing.B) {
	timeBursts(b, func() func() error {
		w, err := OpenWriter(b.TempDir())
		require.NoError(b, err)
		b.Cleanup(func() { _ = w.Close() })
		stores := burstStores(b, w)
		return func() (err error) {
			ended := make(chan error, burstRelays)
			for _, store := range stores {
				store.Submit(burstBlob, func(err error) { ended <- err })
			}
			for i := 0; i < burstRelays && err == nil; i++ {
				err = <-ended
			}
			return err
		}
	})
}
