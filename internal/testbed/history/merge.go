package history

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

const (
	// sliceOfTime is how much of one stream is sorted in memory at once.
	sliceOfTime = 10 * time.Second
	// spillAt is how many bytes a reader holds before it writes them out.
	spillAt = 4 << 20
)

// Raw is a file of records that one process wrote, stamped by its machine's clock, in any order.
type Raw struct {
	Path    string
	Machine int
}

// Merge writes a run's header and streams from raw files. Records of one file with equal
// stamps keep their order.
func Merge(dir string, h *Header, p *plan.Plan, files []Raw) error {
	if err := WriteHeader(dir, h); err != nil {
		return err
	}
	scratch, err := os.MkdirTemp(dir, "merge")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(scratch) }()
	m := &merger{header: h, router: NewRouter(p, h.Parts), scratch: scratch, parts: make([]spill, len(h.Parts))}
	var readers, writers errgroup.Group
	workers := runtime.GOMAXPROCS(0)
	for w := range workers {
		readers.Go(func() error { return m.scatter(files[w*len(files)/workers : (w+1)*len(files)/workers]) })
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	writers.SetLimit(workers)
	for part := range h.Parts {
		writers.Go(func() error { return m.gather(dir, part) })
	}
	return writers.Wait()
}

type merger struct {
	header  *Header
	router  *Router
	scratch string
	parts   []spill
}

// spill lists the slices of time for which a part has a scratch file.
type spill struct {
	sync.Mutex
	slices []int
}

type bucket struct{ part, slice int }

func (m *merger) path(b bucket) string {
	return filepath.Join(m.scratch, fmt.Sprintf("%d.%d", b.part, b.slice))
}

// scatter deals records out by part and slice of time.
func (m *merger) scatter(files []Raw) error {
	held, size := map[bucket][]byte{}, 0
	var failed error
	hold := func(part int, r *Record) {
		b := bucket{part, int(r.At / sliceOfTime)}
		lines, err := Append(held[b], r)
		size += len(lines) - len(held[b])
		held[b], failed = lines, cmp.Or(failed, err)
	}
	for _, file := range files {
		var origin time.Duration
		if file.Machine < len(m.header.Machines) {
			origin = m.header.Machines[file.Machine].Origin
		} else if file.Machine > 0 {
			return fmt.Errorf("%s: machine %d has no measured clock error", file.Path, file.Machine)
		}
		err := Read(file.Path, func(r *Record) error {
			r.At, r.Machine = r.At-origin, file.Machine
			if err := m.router.Route(r, hold); err != nil || size < spillAt {
				return cmp.Or(err, failed)
			}
			size = 0
			return m.flush(held)
		})
		if err != nil {
			return err
		}
	}
	return cmp.Or(failed, m.flush(held))
}

func (m *merger) flush(held map[bucket][]byte) error {
	defer clear(held)
	for b, lines := range held {
		if err := m.store(b, lines); err != nil {
			return err
		}
	}
	return nil
}

func (m *merger) store(b bucket, lines []byte) error {
	part := &m.parts[b.part]
	part.Lock()
	defer part.Unlock()
	if at, found := slices.BinarySearch(part.slices, b.slice); !found {
		part.slices = slices.Insert(part.slices, at, b.slice)
	}
	file, err := os.OpenFile(m.path(b), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(lines)
	return errors.Join(err, file.Close())
}

// gather sorts each of a part's slices of time, and joins them.
func (m *merger) gather(dir string, part int) (err error) {
	stream, err := Create(dir, part)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, stream.Close()) }()
	type line struct {
		at   int64
		text []byte
	}
	for _, slice := range m.parts[part].slices {
		// It goes before its lines are written, so that the history is never on disk twice.
		spilled := m.path(bucket{part, slice})
		text, err := os.ReadFile(spilled)
		if err = cmp.Or(err, os.Remove(spilled)); err != nil {
			return err
		}
		var lines []line
		for l := range bytes.Lines(text) {
			// Append wrote the line, so it starts with its time.
			at, _ := strconv.ParseInt(string(l[len(`{"t":`):bytes.IndexByte(l, ',')]), 10, 64)
			lines = append(lines, line{at, l})
		}
		slices.SortStableFunc(lines, func(a, b line) int { return cmp.Compare(a.at, b.at) })
		for _, l := range lines {
			_, _ = stream.out.Write(l.text) // Close returns the error.
		}
	}
	return nil
}
