package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"
)

// result is what one run gave: a part of report.json, and the times of its commands.
type result struct {
	DurationS float64 `json:"duration_s"`
	Size      struct{ Relays int }
	Promises  map[string]struct{ Violations int }
	Settle    struct {
		Switching, All struct {
			Count    int
			P50, P99 wait
		}
		WorstZone wait `json:"worst_zone_p99"`
	} `json:"settle_ms"`
	Changes  struct{ Fallbacks int } `json:"group_changes"`
	Activity struct{ Elections int }
	Fallback float64 `json:"fallback_share"`
	Cost     struct {
		Cores    float64 `json:"cpu_cores"`
		MiB      float64 `json:"pss_mib"`
		Messages float64 `json:"messages_per_s"`
		Bytes    float64 `json:"bytes_per_relay_per_day"`
	}
	// played is the command that made the report, and checked a later check of its folder.
	played, checked usage
}

type usage struct{ seconds, peakMiB float64 }

// wait is a time in ms. It is infinite if its sample never ended.
type wait float64

func (w *wait) UnmarshalJSON(text []byte) error {
	var value any
	err := json.Unmarshal(text, &value)
	ms, finite := value.(float64)
	if *w = wait(ms); !finite || ms > 1e9 {
		*w = wait(math.Inf(1))
	}
	return err
}

func (r *result) broken() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.Promises)), func(p string) bool { return r.Promises[p].Violations == 0 })
}

// measure plays the line once on each system, on one seed, and prints each p99.
func (l line) measure(dir string, seed uint64, systems []*system) (failures error) {
	if len(systems) == 0 {
		return nil
	}
	file := filepath.Join(dir, "scenario.toml")
	if err := os.WriteFile(file, []byte(l.scenario(seed, *duration)), 0o600); err != nil {
		return err
	}
	fmt.Printf("%s %d:", l.name, seed)
	defer fmt.Println()
	for _, s := range systems {
		r, err := l.play(s, file, seed)
		if r != nil {
			s.results[l.name] = append(s.results[l.name], *r)
			fmt.Printf(" %s %s", s.name, l.headline(r))
		}
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s on %s, seed %d: %w", l.name, s.name, seed, err))
		}
	}
	return failures
}

// play returns a result if there was a report, even with an error.
func (l line) play(s *system, file string, seed uint64) (*result, error) {
	r := new(result)
	if s.etcd {
		text, err := exec.Command(s.program, file).Output()
		if err == nil {
			err = json.Unmarshal(text, r)
		}
		if err != nil {
			return nil, err
		}
		return r, nil
	}
	out := filepath.Join(filepath.Dir(file), "out")
	if err := os.RemoveAll(out); err != nil {
		return nil, err
	}
	args := []string{"run", file, "--pack", strconv.Itoa(max(*pack, l.pack))}
	if l.sim != "" {
		args = []string{"sim", l.sim, "--seed", fmt.Sprint(seed)}
	}
	verdict := r.played.of(s.program, append(args, "--out", out)...)
	text, err := os.ReadFile(filepath.Join(out, "report.json"))
	if err != nil || json.Unmarshal(text, r) != nil {
		return nil, errors.Join(errors.New("no report"), verdict)
	}
	switch {
	case l.climb && slices.Equal(r.broken(), []string{"P4"}):
		return r, nil // The climb is there to find where that happens.
	case l.sim != "" && verdict == nil:
		return r, r.checked.of(s.program, "check", out)
	}
	return r, verdict
}

// of runs a command, and takes its time and memory. An error has the end of its output.
func (u *usage) of(program string, args ...string) error {
	cmd, start := exec.Command(program, args...), time.Now()
	said, err := cmd.CombinedOutput()
	if u.seconds = time.Since(start).Seconds(); cmd.ProcessState != nil {
		u.peakMiB = float64(cmd.ProcessState.SysUsage().(*syscall.Rusage).Maxrss) / 1024
	}
	if err != nil {
		return fmt.Errorf("%w: %s", err, said[max(0, len(said)-300):])
	}
	return nil
}

// timeSync returns the median time of a synced write of one page, as an agent makes it.
func timeSync(dir string) (time.Duration, error) {
	file, err := os.OpenFile(filepath.Join(dir, "sync"), os.O_WRONLY|os.O_CREATE|syscall.O_DSYNC, 0o600)
	if err != nil {
		return 0, err
	}
	times, page := make([]time.Duration, 201), make([]byte, os.Getpagesize())
	for i := 0; i < len(times) && err == nil; i++ {
		start := time.Now()
		_, err = file.WriteAt(page, 0)
		times[i] = time.Since(start)
	}
	slices.Sort(times)
	return times[len(times)/2], errors.Join(err, file.Close())
}
