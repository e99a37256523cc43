package disk

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// slotsUnder returns the content of every slot of a data folder, by its path from there.
func slotsUnder(t *testing.T, dir string) map[string][]byte {
	paths, _ := filepath.Glob(filepath.Join(dir, "*", "state.[01]"))
	all := map[string][]byte{}
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		all[strings.TrimPrefix(path, dir)] = content
	}
	return all
}

// putSlots writes them in place, where they are there.
func putSlots(t *testing.T, dir string, slots map[string][]byte) {
	for path, content := range slots {
		require.NoError(t, errors.Join(os.MkdirAll(filepath.Dir(dir+path), 0o700), os.WriteFile(dir+path, content, 0o600)))
	}
}

// tear returns a file as a power cut may leave it: each sector is as it was last synced, or as it has been written since.
func tear(random *rand.Rand, synced, written []byte) []byte {
	left, share := bytes.Clone(synced), random.Float64()
	for at := 0; at < min(len(left), len(written)); at += sectorSize {
		if random.Float64() < share {
			copy(left[at:], written[at:at+sectorSize])
		}
	}
	return left
}

// Each step is cut short at one of its syncs, or just after its answer. Some syncs fail, and the stores move between processes.
func TestALossOfPowerKeepsEveryConfirmedWrite(t *testing.T) {
	const stores = 3
	image := t.TempDir()
	inProcess(t, stores, func(p *process) {
		random, synced := rand.New(rand.NewPCG(7, 7)), slotsUnder(p.T, p.dir)
		allowed := [stores][]string{{"0"}, {"0"}, {"0"}} // the last that was confirmed, and those tried since
		var images []map[string][]byte
		cut := func() {
			left := slotsUnder(p.T, p.dir)
			for path := range left {
				left[path] = tear(random, synced[path], left[path])
			}
			images = append(images, left)
		}
		judge := func() {
			require.NotEmpty(p, images, "a write had its answer with no sync")
			putSlots(p.T, image, images[random.IntN(len(images))])
			images = nil
			for i := range stores {
				found, err := Read(filepath.Join(image, fmt.Sprint(i)))
				require.NoError(p, errors.Join(err, found.Lost))
				require.False(p, found.Damaged())
				require.Contains(p, allowed[i], string(found.Blob))
			}
		}
		p.syncing.Store(new(func(file *os.File) (err error) {
			if cut(); random.IntN(25) == 0 {
				return syscall.EIO
			}
			synced[strings.TrimPrefix(file.Name(), p.dir)], err = os.ReadFile(file.Name())
			return err
		}))
		restart := func(start func()) {
			start()
			synced, images = slotsUnder(p.T, p.dir), nil // a start syncs what it finds
		}
		shared := 0
		for step := range 120 {
			i := random.IntN(stores)
			switch random.IntN(16) {
			case 0:
				_ = p.stores[i].Settle()
			case 1:
				_ = p.stores[i].Leave()
			case 2:
				restart(func() { _ = p.stores[i].Close(); p.start(i, nil) })
			case 3, 4:
				restart(func() { p.kill(); p.boot() })
			case 5:
				p.now.Add(int64(tailWindow))
			default:
				blob := fmt.Sprint(step, strings.Repeat(".", random.IntN(3000)))
				allowed[i] = append(allowed[i], blob)
				if p.stores[i].account.Load() != nil {
					shared++
				}
				err := p.stores[i].Write([]byte(blob))
				if judge(); err == nil {
					allowed[i] = []string{blob}
				}
			}
			cut()
			judge()
		}
		p.syncing.Store(nil)
		require.Greater(p, shared, 20)
	})
}

// Under `serve`, new states and facts go to `writes-*`, beside the nodes' folders, and reach a node's own slots within about
// 10 s. A node that is stopped leaves its folder whole. After a kill it needs `writes-*` too. If that is missing, damaged or
// old, an agent recovers from the others and raises `StateDamaged`.
func TestAStoreKnowsWhenItsWriterHasLostAWrite(t *testing.T) {
	// The file in use has a slot and a tail of three blocks, of which the second has the store's last blob.
	change := func(edit func(file []byte) []byte) func(*process, map[string][]byte) error {
		return func(p *process, _ map[string][]byte) error {
			file, err := os.ReadFile(p.newestWrites())
			return errors.Join(err, os.WriteFile(p.newestWrites(), edit(file), 0o600))
		}
	}
	for name, harm := range map[string]func(p *process, old map[string][]byte) error{
		"missing":           func(p *process, _ map[string][]byte) error { return os.RemoveAll(p.writes()) },
		"one file missing":  func(p *process, _ map[string][]byte) error { return os.Remove(p.newestWrites()) },
		"cut short":         change(func(file []byte) []byte { return file[:2*blockSize] }),
		"a rotten slot":     change(func(file []byte) []byte { file[100]++; return file }),
		"a rotten last one": change(func(file []byte) []byte { file[3*blockSize+30]++; return file }),
		"a zeroed end":      change(func(file []byte) []byte { clear(file[2*blockSize:]); return file }),
		"a write dropped": change(func(file []byte) []byte {
			copy(file[2*blockSize:], inSectors(nil, 2*blockSize, blockSize, nil, nil))
			return file
		}),
		"a copy": func(p *process, _ map[string][]byte) error {
			return errors.Join(os.Rename(p.writes(), p.writes()+"-was"), os.CopyFS(p.writes(), os.DirFS(p.writes()+"-was")))
		},
		"rolled back under its seal": func(p *process, old map[string][]byte) error {
			putBack := func(path string) error { return os.WriteFile(p.dir+path, old[path], 0o600) }
			return errors.Join(putBack("/writes/state.0"), putBack("/writes/state.1"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			inProcess(t, 2, func(p *process) {
				old := slotsUnder(p.T, p.dir)
				p.now.Add(int64(tailWindow))
				p.write(0, "1")
				require.NoError(p, p.stores[0].Settle())
				p.write(1, "1")
				p.write(0, "2")
				p.write(1, "2")
				require.NoError(p, p.stores[1].Leave())
				p.kill()
				require.NoError(p, harm(p, old))
				for range 3 { // the first is another process's reading, and the last finds a folder that looks sound
					found, err := Read(p.folder(0))
					require.NoError(p, err)
					require.ErrorContains(p, found.Lost, p.writes())
					p.has(1, "2")
					p.boot()
					require.NotEmpty(p, p.stores[0].Doubt())
					require.True(p, p.stores[0].Damaged())
					require.Empty(p, p.stores[1].Doubt())
					p.kill()
				}
				p.boot()
				p.write(0, "3")
				p.write(0, "4")
				p.has(0, "4")
			})
		})
	}
}

// A torn write moves the file's time, so the seal before it must still cover that time.
func TestATailGrowsOnlyUnderItsLastSealAndWithinItsFile(t *testing.T) {
	inProcess(t, 1, func(p *process) {
		slots := p.w.store.number
		p.write(0, "1")
		require.Equal(p, slots, p.w.store.number)
		for _, step := range []int64{int64(tailWindow), -int64(tailWindow)} {
			p.now.Add(step)
			p.write(0, "2")
			slots++
			require.Equal(p, slots, p.w.store.number)
		}
		for i := range 2*writerReserve/blockSize + 3 {
			p.write(0, fmt.Sprint(i))
		}
		require.Equal(p, slots+2, p.w.store.number)
		p.has(0, fmt.Sprint(2*writerReserve/blockSize+2))
		require.Len(p, slotsUnder(p.T, p.dir)["/writes/state.0"], writerReserve)
	})
}

func TestFoldersThatAreRemovedWhileInUseAreWrittenAnew(t *testing.T) {
	inProcess(t, 2, func(p *process) {
		p.write(1, "1")
		require.NoError(p, os.RemoveAll(p.writes()))
		p.write(0, "1")
		p.has(0, "1")
		p.has(1, "1")
		require.NoError(p, os.RemoveAll(p.folder(0)))
		require.NoError(p, p.stores[0].Tend())
		p.has(0, "1")
		p.write(0, "2")
		p.has(0, "2")
	})
}

func TestNoWriteOfAnAgentIsConfirmedWhileItsSlotsAreGone(t *testing.T) {
	dir := t.TempDir()
	folder := filepath.Join(dir, "agent")
	s, _, err := OpenIn(openWriter(t, filepath.Join(dir, "writes")), "agent", folder)
	require.NoError(t, err)
	require.NoError(t, errors.Join(s.Write([]byte("first")), os.RemoveAll(folder), s.Write([]byte("a hold")), s.Close()))
	found, err := Read(folder)
	require.NoError(t, errors.Join(err, found.Lost))
	require.Equal(t, "a hold", string(found.Blob))
}

func TestAStateThatIsOutdatedOrAStrangersStaysSoWhateverItsWriterHas(t *testing.T) {
	inProcess(t, 2, func(p *process) {
		p.write(0, "1")
		p.write(1, "1")
		require.NoError(p, errors.Join(p.stores[0].Outdate(), p.stores[1].SetAside([]byte("1"))))
		for _, s := range p.stores {
			require.NoError(p, errors.Join(s.Settle(), s.Tend(), s.Leave()))
		}
		p.has(1, "")
		found, err := Read(p.folder(0))
		require.NoError(p, err)
		require.True(p, found.Damaged())
		p.write(0, "2")
		p.has(0, "2")
	})
}

// A backup copies one file after another, while the writes go on.
func TestACopyOfARunningProcessHasAllThatWasConfirmedBeforeItBegan(t *testing.T) {
	image := t.TempDir()
	inProcess(t, 1, func(p *process) {
		random, value := rand.New(rand.NewPCG(3, 3)), 0
		work := func() {
			for range random.IntN(4) {
				value++
				p.write(0, fmt.Sprintf("%04d", value))
				p.now.Add(random.Int64N(int64(tailWindow) * 3 / 2))
			}
			require.NoError(p, p.stores[0].Settle())
		}
		for range 20 {
			work()
			before, paths := fmt.Sprintf("%04d", value), []string{"/0/state.0", "/0/state.1", "/writes/state.0", "/writes/state.1"}
			if random.IntN(2) == 0 {
				slices.Reverse(paths)
			}
			for _, path := range paths {
				putSlots(p.T, image, map[string][]byte{path: slotsUnder(p.T, p.dir)[path]})
				work()
			}
			found, err := Read(filepath.Join(image, "0"))
			require.NoError(p, errors.Join(err, found.Lost))
			require.GreaterOrEqual(p, string(found.Blob), before)
		}
	})
}
