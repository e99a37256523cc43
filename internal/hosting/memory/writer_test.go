package memory

import (
	"encoding/hex"
	"errors"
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
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/task"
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
func (m *machineDisk) open(relay int, writer *disk.Writer) (*Store, uint64, error) {
	id := node.Relay(0, relay)
	s, err := New(&nodeconfig.Config{Node: id, Dir: "/etc/a", Data: filepath.Join(m.dir, id.String())}, writer)
	require.NoError(m, err)
	m.Cleanup(func() { die(s) })
	facts, err := s.Load(keys.Point{})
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
func die(s *Store) {
	s.close()
	if slots := s.slots.Swap(nil); slots != nil {
		_ = slots.Close()
	}
}

func settle(s *Store) {
	if slots := s.slots.Load(); slots != nil {
		_ = slots.Settle() // the next write reports it
	}
}

// own is the fact in a copy of the memory's folder alone.
func (m *machineDisk) own(s *Store) uint64 {
	alone := m.TempDir()
	require.NoError(m, os.CopyFS(alone, os.DirFS(s.folder)))
	stored, _, err := s.readSlots(alone)
	require.NoError(m, err)
	return stored.Facts["fact"]
}

func store(s *Store, value uint64) bool {
	worked := make(chan bool, 1)
	s.Write(node.Relay(0, 0), keys.Point{}, map[node.Fact]uint64{"fact": value}, func(ok bool) { worked <- ok })
	return <-worked
}

// leaveWaiting returns a memory that has 1 in its slots, and 2 in the writer.
func (m *machineDisk) leaveWaiting() *Store {
	s, _, _ := m.open(0, m.writer)
	s.close() // nothing settles unasked, and a failure takes no rest
	require.True(m, store(s, 1))
	require.True(m, store(s, 2))
	require.EqualValues(m, 1, m.own(s))
	return s
}

// A relay's or a site's node keeps a few facts in `memory-*`, and assumes the worst if they are lost.
func TestConfirmedFactsAreFoundWhateverHappensToTheirProcess(t *testing.T) {
	const relays = 3
	m, random := newMachineDisk(t), rand.New(rand.NewPCG(1, 2))
	var (
		memories  [relays]*Store
		confirmed [relays]uint64
	)
	start := func(r int, writer *disk.Writer) {
		s, value, err := m.open(r, writer)
		require.NoError(t, err)
		require.Equal(t, confirmed[r], value)
		s.close() // nothing settles unasked, since a reader must not meet half of a write
		memories[r] = s
	}
	for r := range relays {
		start(r, m.writer)
	}
	for step := range uint64(400) {
		r := random.IntN(relays)
		switch random.IntN(10) {
		case 0:
			settle(memories[r])
		case 1:
			memories[r].Finish()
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
				settling.Go(func() { settle(memories[r]) })
			}
			require.True(t, store(memories[r], step+1))
			confirmed[r] = step + 1
			settling.Wait()
		}
		for r := range memories {
			value, err := m.found(r)
			require.NoError(t, err, "step %d", step)
			require.Equal(t, confirmed[r], value, "step %d", step)
		}
	}
}

// **The facts that a killed process of an earlier version left in `writer-*`** are read from there, until their node next writes.
func TestFactsThatWaitInAnEarlierReleasesWriterAreFound(t *testing.T) {
	const facts = "02016101620201ac0207" + "0900000000000000000000000000000000000000000000000000000000000000"
	waiting, _ := hex.DecodeString("020901016d002a" + facts) // series 9 has these for "m", under ticket 7
	m := newMachineDisk(t)
	s, _, _ := m.open(0, m.writer)
	leave := func(folder string, blob []byte) {
		slots, _, err := disk.OpenSmall(nil, "", folder)
		require.NoError(t, errors.Join(err, slots.Write(blob), slots.Close()))
	}
	leave(filepath.Join(m.dir, "writer-old"), waiting)
	for ticket, want := range map[string]map[node.Fact]uint64{`"series":9,"number":7`: {"a": 1, "b": 300}, `"series":9,"number":8`: {"own": 1}, `"series":5,"number":7`: nil} {
		leave(s.folder, []byte(`{"version":2,"facts":{"own":1},"ticket":{"writer":"../../writer-old","name":"m",`+ticket+`}}`))
		found, err := s.Load(keys.Point{9})
		require.Equal(t, want, found)
		require.Equal(t, want == nil, err != nil)
	}
	require.True(t, store(s, 3))
	m.has(3)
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
			return m.own(s)
		}
		require.EqualValues(t, 1, ownAfter(disk.TendEvery))
		require.Greater(t, ownAfter(looksPerSettling*(disk.TendEvery+task.LongestPutOff+2*time.Second)), uint64(1))
	})
}

func TestAMemoryIsLostWithItsWriterOnlyIfItsNodeWasKilled(t *testing.T) {
	for _, killed := range []bool{true, false} {
		m := newMachineDisk(t)
		if s := m.leaveWaiting(); killed {
			die(s)
		} else {
			s.Finish()
		}
		require.NoError(t, m.writer.Close())
		require.NoError(t, os.RemoveAll(m.writer.Dir()))
		m.boot()
		for _, writer := range []*disk.Writer{nil, m.writer} {
			_, value, err := m.open(0, writer)
			if killed {
				require.ErrorContains(t, err, "its last writes were in "+m.writer.Dir())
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
	settle(s)
	require.False(t, store(s, 3))
	require.NoError(t, os.Remove(s.folder))
	require.NoError(t, s.slots.Load().Tend())
	m.has(2)
	require.True(t, store(s, 4))
	m.has(4)
}
