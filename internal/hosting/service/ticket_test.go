package service

import (
	"encoding/hex"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// machineDisk is the data of a process that has a writer.
type machineDisk struct {
	*testing.T
	dir    string
	writer *disk.Writer
}

func newMachineDisk(t *testing.T) *machineDisk {
	m := &machineDisk{T: t, dir: filepath.Join(t.TempDir(), "data")}
	m.boot()
	return m
}

func (m *machineDisk) boot() {
	writer, err := disk.OpenWriter(filepath.Join(m.dir, "writer"))
	require.NoError(m, err)
	m.writer = writer
	m.Cleanup(func() { _ = writer.Close() })
}

// open starts a life of a relay's memory, with the given writer or none.
func (m *machineDisk) open(relay int, writer *disk.Writer) (*memoryStore, uint64, error) {
	id := node.Relay(0, relay)
	s, err := newMemoryStore(&Config{Node: id, Dir: "/etc/a", Data: filepath.Join(m.dir, id.String())})
	require.NoError(m, err)
	s.writer = writer
	m.Cleanup(func() { die(s) })
	facts, err := s.load(keys.Point{})
	return s, facts["fact"], err
}

// found is what another process reads, as it would after a kill at this instant.
func (m *machineDisk) found(relay int) (uint64, error) {
	_, value, err := m.open(relay, nil)
	return value, err
}

func (m *machineDisk) has(want uint64) {
	m.Helper()
	value, err := m.found(0)
	require.NoError(m, err)
	require.Equal(m, want, value)
}

// die ends a life with no last write.
func die(s *memoryStore) {
	s.close()
	s.closeSlots()
}

func store(s *memoryStore, value uint64) bool {
	worked := make(chan bool, 1)
	s.write(node.Relay(0, 0), keys.Point{}, map[node.Fact]uint64{"fact": value}, func(ok bool) { worked <- ok })
	return <-worked
}

// leaveWaiting returns a memory that has 1 in its slots, and 2 in the writer.
func (m *machineDisk) leaveWaiting() *memoryStore {
	s, _, _ := m.open(0, m.writer)
	s.close() // nothing settles unasked, and a failure takes no rest
	require.True(m, store(s, 1))
	require.True(m, store(s, 2))
	own, _, err := readSlots(s.folder)
	require.NoError(m, err)
	require.EqualValues(m, 1, own.Facts["fact"])
	return s
}

// A relay's or a site's node keeps a few facts in `memory-*`, and assumes the worst if they are lost. Under `serve`, new facts
// first wait for 5 to 10 s in `writer-*`, beside the nodes' folders. After a kill, the nodes need that folder too.
//
//reference:deployment Data folders
func TestConfirmedFactsAreFoundWhateverHappensToTheirProcess(t *testing.T) {
	const relays = 3
	m, random := newMachineDisk(t), rand.New(rand.NewPCG(1, 2))
	var (
		memories  [relays]*memoryStore
		confirmed [relays]uint64
	)
	start := func(r int, writer *disk.Writer) {
		s, value, err := m.open(r, writer)
		require.NoError(t, err)
		require.Equal(t, confirmed[r], value)
		memories[r] = s
	}
	for r := range relays {
		start(r, m.writer)
	}
	for step := range uint64(400) {
		r := random.IntN(relays)
		switch random.IntN(10) {
		case 0:
			memories[r].settle()
		case 1:
			memories[r].finish()
			start(r, m.writer)
		case 2: // it goes on in a process of its own
			die(memories[r])
			start(r, nil)
		case 3:
			for _, s := range memories {
				die(s)
			}
			require.NoError(t, m.writer.Close())
			m.boot()
			for r := range relays {
				start(r, m.writer)
			}
		default:
			var settling sync.WaitGroup
			if random.IntN(3) == 0 {
				settling.Go(memories[r].settle)
			}
			require.True(t, store(memories[r], step+1))
			confirmed[r] = step + 1
			settling.Wait()
		}
		for r, s := range memories {
			s.own.Lock() // a reader must not meet half of a write
			value, err := m.found(r)
			s.own.Unlock()
			require.NoError(t, err, "step %d", step)
			require.Equal(t, confirmed[r], value, "step %d", step)
		}
	}
}

// **The facts that wait in a process's writer** are in slots too, with their version in the first byte.
//
//reference:formats Stored
func TestWaitingFactsAreStoredAsTheirSample(t *testing.T) {
	const sample = "02016101620201ac0207" + "0900000000000000000000000000000000000000000000000000000000000000"
	own := storedMemory{Facts: map[node.Fact]uint64{"gone": 1}, Ticket: ticket{Number: 7}}
	want := storedMemory{Key: keys.Point{9}, Facts: map[node.Fact]uint64{"a": 1, "b": 300}, Ticket: own.Ticket}
	blob := encodeWaiting(&want.Ticket, want.Key, want.Facts)
	require.Equal(t, sample, hex.EncodeToString(blob))
	found, err := own.after(blob)
	require.NoError(t, err)
	require.Equal(t, want, found)
}

func TestSettlingWaitsForALullButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newMachineDisk(t)
		s, _, _ := m.open(0, m.writer)
		value := uint64(0)
		ownAfter := func(burst time.Duration) uint64 {
			for end := time.Now().Add(burst); time.Now().Before(end); time.Sleep(90 * time.Millisecond) {
				value++
				require.True(t, store(s, value))
			}
			synctest.Wait()
			own, _, err := readSlots(s.folder)
			require.NoError(t, err)
			return own.Facts["fact"]
		}
		require.EqualValues(t, 1, ownAfter(disk.TendEvery))
		require.Greater(t, ownAfter(longestPutOff+2*time.Second), uint64(1))
	})
}

func TestAMemoryIsLostWithItsWriterOnlyIfItsNodeWasKilled(t *testing.T) {
	for _, killed := range []bool{true, false} {
		m := newMachineDisk(t)
		if s := m.leaveWaiting(); killed {
			die(s)
		} else {
			s.finish()
		}
		require.NoError(t, m.writer.Close())
		require.NoError(t, os.RemoveAll(m.writer.Dir()))
		m.boot()
		for _, writer := range []*disk.Writer{nil, m.writer} {
			_, value, err := m.open(0, writer)
			if killed {
				require.ErrorContains(t, err, "its last facts were in "+m.writer.Dir())
			} else {
				require.NoError(t, err)
				require.EqualValues(t, 2, value)
			}
		}
	}
}

func TestWaitingFactsFollowAMoveOrACopyOfTheData(t *testing.T) {
	m := newMachineDisk(t)
	die(m.leaveWaiting())
	require.NoError(t, m.writer.Close())
	require.NoError(t, os.Rename(m.dir, m.dir+"-moved"))
	require.NoError(t, os.CopyFS(m.dir, os.DirFS(m.dir+"-moved")))
	m.has(2)
	require.NoError(t, os.RemoveAll(m.writer.Dir()))
	m.has(1) // a copy of the node's folder alone is an old copy
	m.dir += "-moved"
	m.has(2)
}

func TestSlotsThatCannotBeWrittenAreNotHiddenByTheWriter(t *testing.T) {
	m := newMachineDisk(t)
	s := m.leaveWaiting()
	require.NoError(t, os.RemoveAll(s.folder))
	require.NoError(t, os.WriteFile(s.folder, nil, 0o600))
	s.settle()
	require.False(t, store(s, 3))
	require.NoError(t, os.Remove(s.folder))
	s.settle()
	m.has(2)
	require.True(t, store(s, 4))
	m.has(4)
}
