package memory

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Stored samples, which must always open.
var (
	memoryOfVersion1 = `{"version":1,"key":"` + strings.Repeat("0", 64) + `","owner":"ours/r0.0","inode":13,"facts":{"fact":7}}`
	memoryOfVersion2 = `{"version":2,"key":"` + strings.Repeat("0", 64) + `","owner":"ours/r0.0","facts":{"fact":7}}`
)

func leaveFirstVersion(t *testing.T, c *nodeconfig.Config) (folder string) {
	s, err := New(c, nil)
	require.NoError(t, err)
	require.NoError(t, os.MkdirAll(s.folder, 0o700))
	require.NoError(t, os.WriteFile(filepath.Join(s.folder, firstMemoryFile), []byte(memoryOfVersion1), 0o600))
	return s.folder
}

func TestAMemoryOfVersion1IsACopyInAnotherFolderThanItNames(t *testing.T) {
	folder := t.TempDir()
	var own syscall.Stat_t
	require.NoError(t, syscall.Stat(folder, &own))
	for inode, place := range map[uint64]uint64{own.Ino: 3, own.Ino + 1: 0} {
		text := strings.Replace(memoryOfVersion1, `13,"facts":{"fact":7}`, fmt.Sprint(inode, `,"facts":{"place":3}`), 1)
		require.NoError(t, os.WriteFile(filepath.Join(folder, firstMemoryFile), []byte(text), 0o600))
		stored, err := new(Store).readMemory(folder)
		require.NoError(t, err)
		require.Equal(t, place, stored.Facts["place"])
	}
}

// **The memory of a relay's or a site's node** is in slots like an agent's, and has a key `version`. Version 1 was
// `facts.json`.
func TestAMemoryOfVersion2IsStoredAsItsSample(t *testing.T) {
	s := &Store{folder: filepath.Join(t.TempDir(), memoryPrefix), owner: "ours/r0.0"}
	defer s.closeSlots()
	require.NoError(t, s.put(keys.Point{}, map[node.Fact]uint64{"fact": 7}))
	slot, err := os.ReadFile(slotIn(s.folder, 1))
	require.NoError(t, err)
	require.Contains(t, string(slot), memoryOfVersion2)
}

// A power cut leaves any mix of the sectors of a write and of what was there.
func TestATornWriteLeavesTheMemoryAsItWas(t *testing.T) {
	const sector, sectors = 512, 3
	factsOf := func(value uint64) map[node.Fact]uint64 {
		facts := map[node.Fact]uint64{}
		for i := range 40 {
			facts[node.Fact(fmt.Sprint("switches_hours_ago_", i))] = value
		}
		return facts
	}
	s := &Store{folder: filepath.Join(t.TempDir(), memoryPrefix)}
	var before, after []byte
	for value := range uint64(4) { // the fourth goes to slot 0
		require.NoError(t, s.put(keys.Point{}, factsOf(value)))
		slot, err := os.ReadFile(slotIn(s.folder, 0))
		require.NoError(t, err)
		before, after = after, slot
	}
	s.closeSlots()
	for reached := range 1 << sectors {
		torn := bytes.Clone(before)
		for i := range sectors {
			if reached>>i&1 == 1 {
				copy(torn[i*sector:][:sector], after[i*sector:])
			}
		}
		require.NoError(t, os.WriteFile(slotIn(s.folder, 0), torn, 0o600))
		want := factsOf(2)
		if reached == 1<<sectors-1 {
			want = factsOf(3)
		}
		facts, err := s.Load(keys.Point{})
		require.NoError(t, err, "sectors %03b", reached)
		require.Equal(t, want, facts, "sectors %03b", reached)
	}
}

func TestACopyThatKeepsItsInodeNumbersIsNoRestart(t *testing.T) {
	s := &Store{folder: filepath.Join(t.TempDir(), memoryPrefix)}
	require.NoError(t, s.put(keys.Point{}, map[node.Fact]uint64{"post": 1, "pass": 5, "fact": 7}))
	s.closeSlots()
	facts, err := s.Load(keys.Point{})
	require.NoError(t, err)
	require.Len(t, facts, 3)

	time.Sleep(1100 * time.Millisecond) // a seal allows a write a second to begin
	for slot := range 2 {
		content, err := os.ReadFile(slotIn(s.folder, slot))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(slotIn(s.folder, slot), content, 0o600))
	}
	facts, err = s.Load(keys.Point{})
	require.NoError(t, err)
	require.Equal(t, map[node.Fact]uint64{"fact": 7}, facts)
}

const tracedFolder = "EPOCHRELAY_TEST_MEMORY"

// TestMain lets the tests below run this program under strace. It then stores 8, 9 and 10, and says so after each.
func TestMain(m *testing.M) {
	s := &Store{folder: os.Getenv(tracedFolder)}
	if s.folder == "" {
		os.Exit(m.Run())
	}
	for value := uint64(8); value <= 10; value++ {
		if err := s.put(keys.Point{}, map[node.Fact]uint64{"fact": value}); err != nil {
			panic(err)
		}
		fmt.Println("stored", value)
	}
}

func init() {
	if os.Getenv(tracedFolder) != "" {
		runtime.LockOSThread() // strace follows the first thread
	}
}

func traced(t *testing.T, folder string, flags ...string) (output string, err error) {
	if _, err := exec.LookPath("strace"); err != nil {
		t.Skip("it needs strace")
	}
	child := exec.CommandContext(t.Context(), "strace", append(flags, "-e", "signal=none", os.Args[0])...)
	child.Env = append(os.Environ(), tracedFolder+"="+folder)
	text, err := child.CombinedOutput()
	return string(text), err
}

func TestStoringFactsTakesOneWriteAndOneSync(t *testing.T) {
	output, err := traced(t, filepath.Join(t.TempDir(), memoryPrefix), "-e", "trace=openat,/^rename,/^unlink,/sync,pwrite64")
	require.NoError(t, err, output)
	for _, store := range strings.Split(output, "stored ")[1:3] {
		require.Equal(t, []string{"pwrite64(", "fdatasync("}, regexp.MustCompile(`(?m)^\w+\(`).FindAllString(store, -1))
	}
}

func TestAMemoryOutlastsAKillOrAFailureAtAnyStep(t *testing.T) {
	for _, upgrading := range []bool{true, false} {
		for _, fault := range []string{"openat:signal=KILL", "pwrite64:signal=KILL", "fsync:signal=KILL", "fdatasync:signal=KILL", "unlinkat:signal=KILL", "pwrite64:error=ENOSPC", "fdatasync:error=EIO"} {
			for step := 1; ; step++ {
				c := &nodeconfig.Config{Node: node.Relay(0, 0), Data: t.TempDir()}
				s, err := New(c, nil)
				require.NoError(t, err)
				confirmed := uint64(0)
				if upgrading {
					leaveFirstVersion(t, c)
					confirmed = 7
				}
				output, cutShort := traced(t, s.folder, "-e", "trace="+strings.Split(fault, ":")[0], "-e", fmt.Sprintf("inject=%s:when=%d", fault, step))
				stores := uint64(strings.Count(output, "stored "))
				if stores > 0 {
					confirmed = 7 + stores
				}
				facts, err := s.Load(keys.Point{})
				require.NoError(t, err, "%s at %d", fault, step)
				require.Contains(t, []uint64{confirmed, 8 + stores}, facts["fact"], "%s at %d", fault, step)

				require.NoError(t, s.put(keys.Point{}, map[node.Fact]uint64{"fact": 11}))
				s.Finish()
				facts, err = s.Load(keys.Point{})
				require.NoError(t, err)
				require.EqualValues(t, 11, facts["fact"], "%s at %d", fault, step)
				if cutShort == nil && !strings.Contains(output, "(INJECTED)") {
					require.Greater(t, step, 1, "%s never struck", fault)
					break
				}
				require.Less(t, step, 100, output)
			}
		}
	}
}

func TestADataFolderThatCannotBeListedIsNotTakenForEmpty(t *testing.T) {
	data := filepath.Join(t.TempDir(), "data")
	require.NoError(t, os.Symlink(data, data))
	_, err := (&Store{folder: filepath.Join(data, memoryPrefix)}).Load(keys.Point{})
	require.Error(t, err)
}

func TestAMemoryThatIsRemovedUnderItsNodeIsWrittenAnew(t *testing.T) {
	data := filepath.Join(t.TempDir(), "r0.0")
	synctest.Test(t, func(t *testing.T) {
		s, err := New(&nodeconfig.Config{Data: data}, nil)
		require.NoError(t, err)
		defer s.Finish()
		require.NoError(t, errors.Join(s.put(keys.Point{}, map[node.Fact]uint64{"fact": 7}), os.RemoveAll(data)))
		time.Sleep(disk.TendEvery)
		synctest.Wait()
		facts, err := s.Load(keys.Point{})
		require.NoError(t, err)
		require.EqualValues(t, 7, facts["fact"])
	})
}

func slotIn(folder string, slot int) string { return filepath.Join(folder, disk.SlotFile(slot)) }
