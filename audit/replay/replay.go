// Package replay checks the history that run, sim or spread merge left, by docs/reference/history.md alone.
// It reads each stream once, and keeps only its reports and epochs.
package replay

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/audit/spec"
	"github.com/epochrelay/epochrelay/audit/verdict"
)

// Run is a recorded run, without its streams.
type Run struct {
	// Next is the plan that is rolled out, if any.
	Plan, Next *spec.Plan
	header     struct {
		Version   int
		Virtual   bool
		Plan      string
		NextPlan  string `json:"next_plan"`
		Parts     [][]int
		Keys      map[string]string
		LaterKeys map[string][]string `json:"later_keys"`
		Network   network
		Remote    []string
		Polled    time.Duration `json:"polled_ns"`
		Machines  []struct {
			Error time.Duration `json:"error_ns"`
		}
	}
	keys spec.Keys
	// currents, if set, takes those of the faults under no transfer in without.
	currents spec.Grading
	without  []string
	// lag is the documented time that a process has to notice something, and skew the most by
	// which two machines' stamps can be out of order.
	lag, skew time.Duration
}

type network struct {
	Delay  time.Duration `json:"delay_ns"`
	Jitter time.Duration `json:"jitter_ns"`
	Loss   float64
}

func (n network) healthy() bool { return n.Delay+n.Jitter <= 15*time.Millisecond && n.Loss <= 0.001 }

type status struct {
	Connected bool
	Output    int
}

type record struct {
	T                                time.Duration
	K, N, Entry, Boot, Cause, Text   string
	Epoch, Term, Seq                 uint64
	Group, Zone, Level, ID, Position int
	Status                           status
	ByHand                           bool          `json:"by_hand"`
	OperateS                         float64       `json:"operate_s"`
	StartsIn                         time.Duration `json:"starts_in_ns"`
	EndsIn                           time.Duration `json:"ends_in_ns"`
	Certificate                      *certificate
	Fault                            *fault
	Failure                          *failure
}

// Open reads a run's plan and header.
func Open(dir string) (*Run, error) {
	p, err := spec.ReadPlan(filepath.Join(dir, "plan.jsonl.gz"))
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(filepath.Join(dir, "history", "header.json"))
	if err != nil {
		return nil, err
	}
	run := &Run{Plan: p, keys: spec.Keys{}, lag: 250 * time.Millisecond}
	h := &run.header
	if err := json.Unmarshal(text, h); err != nil {
		return nil, fmt.Errorf("%s: the header: %w", dir, err)
	}
	if h.Version != 2 || h.Plan != p.Digest {
		return nil, fmt.Errorf("%s: the header is of another version or plan", dir)
	}
	if h.NextPlan != "" {
		if run.Next, err = spec.ReadPlan(filepath.Join(dir, "next-plan.jsonl.gz")); err != nil {
			return nil, err
		}
	}
	for agent, key := range h.Keys {
		run.keys[agent] = append(h.LaterKeys[agent], key)
	}
	for _, machine := range h.Machines {
		run.skew = max(run.skew, 2*machine.Error)
	}
	if h.Virtual {
		run.lag = 5 * time.Millisecond
	}
	return run, nil
}

// Dir checks a whole run.
func Dir(dir string) (*verdict.Sheet, error) {
	run, err := Open(dir)
	if err != nil {
		return nil, err
	}
	sheet := new(verdict.Sheet)
	var parts errgroup.Group
	parts.SetLimit(runtime.GOMAXPROCS(0))
	for index := range run.header.Parts {
		parts.Go(func() error { return run.file(dir, index, sheet) })
	}
	err = parts.Wait()
	Conclude(sheet)
	return sheet, err
}

func (run *Run) file(dir string, index int, sheet *verdict.Sheet) error {
	file, err := os.Open(filepath.Join(dir, "history", fmt.Sprintf("part-%04d.jsonl", index)))
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	if err := run.Stream(index, file, sheet); err != nil {
		return fmt.Errorf("%s: %w", file.Name(), err)
	}
	return nil
}

// Stream checks one part.
func (run *Run) Stream(index int, stream io.Reader, sheet *verdict.Sheet) error {
	p := newPart(run, run.header.Parts[index], sheet)
	lines := bufio.NewScanner(stream)
	lines.Buffer(nil, 16<<20)
	for line := 1; lines.Scan(); line++ {
		var r record
		err := json.Unmarshal(lines.Bytes(), &r)
		if err == nil {
			err = p.take(&r)
		}
		if err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
		if r.K == "end" {
			return nil
		}
	}
	if err := lines.Err(); err != nil {
		return err
	}
	return fmt.Errorf("the stream has no end: %w", io.ErrUnexpectedEOF)
}
