package memory

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/files/faulttest"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// liveOnce is one life of a relay's node, which stores what it has found with some facts more.
func liveOnce(dir string, writer *disk.Writer, say func(string), more ...node.Fact) *Store {
	s, _ := New(&nodeconfig.Config{Node: node.Relay(0, 0), Dir: "/etc/a", Data: filepath.Join(dir, "r0.0")}, writer)
	facts, err := s.Load(keys.Point{})
	if err != nil && !errors.Is(err, files.ErrUnread) {
		say("lost: " + err.Error())
	}
	if facts == nil {
		facts = map[node.Fact]uint64{}
	}
	for _, fact := range more {
		if facts[fact] = 1; s.put(keys.Point{}, facts) == nil {
			say(string(fact))
		}
	}
	return s
}

func judgeMemory(earlier ...string) func(dir string, said []string) error {
	return func(dir string, said []string) error {
		writer, err := disk.OpenWriter(filepath.Join(dir, "writes"))
		if err != nil {
			return err
		}
		defer writer.Close() //nolint:errcheck // nothing is written
		facts, err := liveOnce(dir, writer, func(string) {}).Load(keys.Point{})
		for _, fact := range slices.Concat(earlier, said) {
			if fact != "" && facts[node.Fact(fact)] == 0 {
				return fmt.Errorf("%q was said, and the memory has %v, with the error %w", fact, facts, err)
			}
		}
		return err
	}
}

func playMemory(dir string, say func(string)) {
	writer, _ := disk.OpenWriter(filepath.Join(dir, "writes")) // the node does without
	liveOnce(dir, writer, say, "a", "b").Finish()
	liveOnce(dir, writer, say, "c", "d")
}

func TestNoFailedCallOrKillSpoilsANewMemory(t *testing.T) {
	faulttest.Sweep(t, faulttest.Story{Play: playMemory, Judge: judgeMemory()})
}

func TestNoFailedCallOrKillLosesAFact(t *testing.T) {
	killed := func(dir string) error {
		writer, err := disk.OpenWriter(filepath.Join(dir, "writes"))
		if err != nil {
			return err
		}
		die(liveOnce(dir, writer, func(string) {}, "pass", "place"))
		return writer.Close()
	}
	faulttest.Sweep(t, faulttest.Story{Prepare: killed, Play: playMemory, Judge: judgeMemory("pass", "place")})
}

func TestAMemoryThatTheDiskFailsToReadIsLostOnlyOnceItHasBeenSetAside(t *testing.T) {
	dir := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		s := liveOnce(dir, nil, func(string) {}, "pass")
		s.Finish()
		slot := filepath.Join(s.folder, disk.SlotFile(1))
		require.NoError(t, errors.Join(os.Remove(slot), os.Symlink("/proc/self/mem", slot))) // nothing is at address 0, which gives EIO
		for range 2 {
			_, err := s.Load(keys.Point{})
			require.ErrorIs(t, err, files.ErrUnread)
			time.Sleep(files.GiveUpAfter)
		}
		require.NoError(t, s.Retry(keys.Point{}))
		_, err := s.Load(keys.Point{})
		require.ErrorContains(t, err, "corrupt or missing")
		require.FileExists(t, slot+files.UnreadableSuffix)
	})
}
