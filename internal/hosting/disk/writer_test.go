package disk

import (
	"encoding/hex"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
)

func openWriter(t *testing.T, dir string) *Writer {
	w, err := OpenWriter(dir)
	require.NoError(t, err)
	t.Cleanup(func() { _ = w.Close() })
	return w
}

// process has a writer and some stores under one data folder. Its clock is far ahead, so that only a new inode breaks a seal.
type process struct {
	*testing.T
	dir    string
	w      *Writer
	stores []*Store
	now    atomic.Int64
	// syncing, if set, stands in for each sync of a slot.
	syncing atomic.Pointer[func(*os.File) error]
}

// inProcess starts with so many stores, each of which has written "0".
func inProcess(t *testing.T, stores int, test func(p *process)) {
	t.Helper()
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		p := &process{T: t, dir: dir, stores: make([]*Store, stores)}
		p.now.Store(math.MaxInt64 / 2)
		p.boot()
		for _, s := range p.stores {
			require.NoError(t, s.Write([]byte("0")))
		}
		test(p)
	})
}

func (p *process) folder(store int) string { return filepath.Join(p.dir, fmt.Sprint(store)) }

func (p *process) writes() string { return filepath.Join(p.dir, "writes") }

// newestWrites is the writer's file that is in use.
func (p *process) newestWrites() string { return p.w.store.path(SlotFile(SlotOf(p.w.store.number))) }

func (p *process) rig(s *Store) {
	s.clock = func() int64 { return p.now.Add(1) }
	s.flush = func(file *os.File) error {
		if syncing := p.syncing.Load(); syncing != nil {
			return (*syncing)(file)
		}
		return nil
	}
}

func (p *process) boot() {
	p.w = openWriter(p.T, p.writes())
	p.rig(p.w.store)
	for i := range p.stores {
		p.start(i, p.w)
	}
}

func (p *process) start(store int, w *Writer) {
	s, _, err := OpenSmall(w, fmt.Sprint(store), p.folder(store))
	require.NoError(p, err)
	p.Cleanup(func() { _ = s.Close() })
	p.rig(s)
	p.stores[store] = s
}

// kill ends the process with no last write.
func (p *process) kill() {
	for _, s := range p.stores {
		require.NoError(p, s.Close())
	}
	require.NoError(p, p.w.Close())
}

func (p *process) write(store int, blob string) {
	require.NoError(p, p.stores[store].Write([]byte(blob)))
}

// has checks what another process would read, and that it would trust it.
func (p *process) has(store int, want string) {
	p.Helper()
	found, err := Read(p.folder(store))
	require.NoError(p, err)
	require.NoError(p, found.Lost)
	require.False(p, found.Damaged() || found.Copied())
	require.Equal(p, want, string(found.Blob))
}

// onWritersSync has each of the writer's syncs end as it is told, and no other.
func (p *process) onWritersSync(outcome func() error) {
	p.syncing.Store(new(func(file *os.File) error {
		if filepath.Dir(file.Name()) == p.writes() {
			return outcome()
		}
		return nil
	}))
}

// submitAll gives each store a blob, and returns where the outcomes go.
func (p *process) submitAll(stores []*Store, blob string) chan error {
	outcomes := make(chan error, len(stores))
	for _, s := range stores {
		require.True(p, s.Submit([]byte(blob), func(err error) { outcomes <- err }))
	}
	return outcomes
}

func TestAllWhoWaitShareOneFlush(t *testing.T) {
	inProcess(t, 20, func(p *process) {
		syncs := make(chan error)
		p.onWritersSync(func() error { return <-syncs })
		first := p.submitAll(p.stores[:1], "1")
		synctest.Wait()
		rest := p.submitAll(p.stores[1:], "1")
		time.Sleep(time.Hour)
		require.Zero(p, len(first)+len(rest), "the disk hangs")

		syncs <- nil
		synctest.Wait()
		require.NoError(p, <-first)
		require.Empty(p, rest)
		syncs <- nil
		for i := range 19 {
			require.NoError(p, <-rest)
			p.has(i+1, "1")
		}
		p.syncing.Store(nil)
	})
}

// If `writes-*` cannot be written, each node writes its own slots until it can. So does an agent whose state is over 32 KiB.
func TestAFailedFlushFailsEveryWriteInIt(t *testing.T) {
	inProcess(t, 3, func(p *process) {
		p.onWritersSync(func() error { return syscall.ENOSPC })
		outcomes := p.submitAll(p.stores[:2], "1")
		require.ErrorIs(p, <-outcomes, syscall.ENOSPC)
		require.ErrorIs(p, <-outcomes, syscall.ENOSPC)
		require.False(p, p.stores[0].Submit(nil, nil))
		p.write(0, "2")
		p.write(1, "2")
		require.NoError(p, p.stores[2].Settle())
		require.NoError(p, os.RemoveAll(p.writes()))
		p.has(0, "2")
		p.has(2, "0")

		p.syncing.Store(nil)
		time.Sleep(TendEvery + time.Second)
		p.write(0, "3")
		require.NoError(p, <-p.submitAll(p.stores[:1], "4"))
		p.has(0, "4")
	})
}

func TestALargeBlobGoesToItsOwnSlots(t *testing.T) {
	inProcess(t, 1, func(p *process) {
		large := string(make([]byte, largestShared+1))
		p.onWritersSync(func() error { return syscall.EIO })
		p.write(0, large)
		p.has(0, large)
		require.NoError(p, p.w.batcher.failure)
		require.Empty(p, p.w.batcher.accounts)
	})
}

func TestATrialOfTheDiskTriesTheWriterToo(t *testing.T) {
	inProcess(t, 1, func(p *process) {
		p.write(0, "1")
		require.NoError(p, p.stores[0].Rewrite())
		p.has(0, "1")
		p.onWritersSync(func() error { return syscall.EIO })
		require.ErrorIs(p, p.stores[0].Rewrite(), syscall.EIO)
	})
}

func TestAWriterKeepsOneAccountForAFolderThatFailsOrIsEmptied(t *testing.T) {
	inProcess(t, 1, func(p *process) {
		for range 5 {
			p.kill()
			require.NoError(p, os.RemoveAll(p.folder(0)))
			p.boot()
			p.write(0, "1")
		}
		require.Len(p, p.w.batcher.accounts, 1)
		p.syncing.Store(new(func(file *os.File) error {
			if filepath.Dir(file.Name()) == p.folder(0) {
				return syscall.EIO
			}
			return nil
		}))
		for range 5 {
			require.NoError(p, p.stores[0].Close())
			p.start(0, p.w)
			for range 3 {
				require.Error(p, p.stores[0].Write([]byte("2")))
			}
		}
		require.LessOrEqual(p, len(p.w.batcher.accounts), 2, "the one that the slots had, and the one that they may have")
	})
}

// **The states in a process's `writes-*`** are in slots too, with their version in the first byte. In a file of over 1 MiB that is 2,
// and the size of the file follows it. A slot that points there has version 3.
func TestSharedWritesAreStoredAsTheirSample(t *testing.T) {
	const sample = "01010702010161026869"
	want := entries{{ticket: 7, serial: 2, trust: trustCopied, name: []byte("a"), blob: []byte("hi")}}
	blob := want.encode(nil)
	require.Equal(t, sample, hex.EncodeToString(blob))
	found, err := decodeEntries(blob)
	require.NoError(t, err)
	require.Equal(t, want, found)
	blob[0]++
	_, err = decodeEntries(blob)
	require.ErrorIs(t, err, errLaterVersion)
	require.Equal(t, "0000000000000007000000000000000200042e2e2f77", hex.EncodeToString(ticket{7, 2, "../w"}.encode()))
}

func TestTheWaitingWritesOfAnEarlierReleaseOpen(t *testing.T) {
	sample, _ := hex.DecodeString("020902016100097468652073616d65310162080132")
	found, err := decodeWaiting(sample, false)
	require.NoError(t, err)
	require.Equal(t, Waiting{series: 9, blobs: map[string][]byte{"a": []byte("the same1"), "b": []byte("the same2")}}, found)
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
