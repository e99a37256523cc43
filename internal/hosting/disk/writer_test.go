package disk

import (
	"encoding/hex"
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
)

// waitingOfVersion2 is a stored sample, which must always open.
const waitingOfVersion2 = "020902016100097468652073616d65310162080132"

func openWriter(t *testing.T, dir string) *Writer {
	w, err := OpenWriter(dir)
	require.NoError(t, err)
	t.Cleanup(func() { _ = w.Close() })
	return w
}

// putTogether puts blobs from within the end of a flush, so that the next flush finds them all. It returns their outcomes.
func putTogether(w *Writer, count int, before func()) (outcomes []error) {
	ended := make(chan error, count)
	w.Put("first", []byte("blob"), func(error) {
		before()
		for i := range count {
			w.Put(fmt.Sprint(i), []byte{byte(i)}, func(err error) { ended <- err })
		}
	})
	for range count {
		outcomes = append(outcomes, <-ended)
	}
	return outcomes
}

func TestAllWhoWaitShareOneFlush(t *testing.T) {
	w := openWriter(t, t.TempDir())
	var writes uint64
	require.Equal(t, make([]error, 200), putTogether(w, 200, func() { writes = w.store.number }))
	found, err := Read(w.Dir())
	require.NoError(t, err)
	require.Equal(t, writes+1, found.number)
	waiting, err := ReadWaiting(w.Dir())
	require.NoError(t, err)
	for i := range 200 {
		blob, sure := waiting.Find(fmt.Sprint(i), w.Series())
		require.True(t, sure)
		require.Equal(t, []byte{byte(i)}, blob)
	}
}

func TestAFailedFlushFailsEveryWriteInIt(t *testing.T) {
	w := openWriter(t, t.TempDir())
	null, err := os.OpenFile(os.DevNull, os.O_WRONLY, 0) // it takes a write, and refuses a flush
	require.NoError(t, err)
	defer null.Close() //nolint:errcheck // nothing is kept there
	var swapped error
	outcomes := putTogether(w, 20, func() {
		swapped = unix.Dup3(int(null.Fd()), int(w.store.slots[SlotOf(w.store.number+1)].Fd()), unix.O_CLOEXEC)
	})
	require.NoError(t, swapped)
	for _, err := range outcomes {
		require.ErrorContains(t, err, "sync ")
	}
}

func TestAWriterKeepsItsSeriesUnlessAWriteMayHaveBeenLost(t *testing.T) {
	dir := t.TempDir()
	first := openWriter(t, dir)
	putTogether(first, 1, func() {})
	_, err := OpenWriter(dir)
	require.ErrorIs(t, err, errInUse)
	require.NoError(t, first.Close())

	second := openWriter(t, dir)
	blob, sure := second.Find("0", first.Series())
	require.True(t, sure)
	require.Equal(t, []byte{0}, blob)
	require.NoError(t, second.Close())

	require.NoError(t, os.Truncate(second.store.path(SlotFile(0)), 10))
	for range 2 { // the second start finds sound slots
		later := openWriter(t, dir)
		_, sure = later.Find("0", first.Series())
		require.False(t, sure)
		require.NoError(t, later.Close())
	}
}

func TestDroppingABlobKeepsALaterOne(t *testing.T) {
	w := openWriter(t, t.TempDir())
	w.Put("a", []byte("later"), func(error) {})
	w.Drop("a", []byte("earlier"))
	blob, _ := w.Find("a", 0)
	require.Equal(t, "later", string(blob))
	w.Drop("a", blob)
	blob, _ = w.Find("a", 0)
	require.Nil(t, blob)
}

func TestWaitingWritesAreStoredAsTheirSample(t *testing.T) {
	want := Waiting{series: 9, blobs: map[string][]byte{}}
	for _, put := range [][2]string{{"b", "other"}, {"c", "the same0"}, {"b", "the same2"}, {"a", "the same1"}} {
		want.put(put[0], []byte(put[1]))
	}
	want.drop("c")
	sample := want.encode(nil)
	require.Equal(t, waitingOfVersion2, hex.EncodeToString(sample))
	found, err := decodeWaiting(sample, false)
	require.NoError(t, err)
	require.Equal(t, want, found)
	sample[len(sample)-3] = 10
	_, err = decodeWaiting(sample, false)
	require.ErrorIs(t, err, codec.ErrMalformed, "it shares more than the blob before has")
	sample[0]++
	_, err = decodeWaiting(sample, false)
	require.ErrorIs(t, err, errLaterVersion)
}

func TestFewOwnersHaveTheirTurnAtOnceAndNoneThatHangsKeepsIt(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		w, began := openWriter(t, dir), time.Now()
		for range 3 * turns {
			w.Turn()()
		}
		for range turns {
			w.Turn()
		}
		require.Zero(t, time.Since(began))
		w.Turn()()
		require.Equal(t, longestTurn, time.Since(began))
	})
}
