package main

import (
	"cmp"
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
	Promises                map[string]verdict
	Convergence, Invariants verdict
	Settle                  struct {
		Switching, All, Feeder samples
		WithBlocked            samples `json:"with_blocked"`
		Forced                 samples `json:"forced_by_pickups"`
		FeederWithBlocked      samples `json:"feeder_with_blocked"`
		WorstZone              wait    `json:"worst_zone_p99"`
	} `json:"settle_ms"`
	Permit   samples `json:"transfer_permit_ms"`
	Switches struct {
		ByCause map[string]struct {
			Waves      int `json:"waves_max"`
			LeaseWaves int `json:"lease_waves"`
		} `json:"by_cause"`
	}
	Changes  struct{ Fallbacks int } `json:"group_changes"`
	Activity struct{ Elections int }
	Cost     struct {
		Cores     float64 `json:"cpu_cores"`
		MiB       float64 `json:"pss_mib"`
		Bytes     float64 `json:"bytes_per_relay_per_day"`
		MostBytes float64 `json:"busiest_relay_bytes_per_day"`
	}
	// played is the command that made the report, and checked a later check of its folder.
	played, checked usage
}

type verdict struct{ Violations int }

type samples struct {
	Count, Blocked, Unfinished int
	P50, P99                   wait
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
	all := map[string]verdict{"convergence": r.Convergence, "invariants": r.Invariants}
	maps.Copy(all, r.Promises)
	return slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(p string) bool { return all[p].Violations == 0 })
}

// plan returns the file of the line's plan, and makes it if it is not there yet.
func (l line) plan(dir string) (string, error) {
	folder, err := filepath.Abs(filepath.Join(cmp.Or(*plans, dir), fmt.Sprintf("mixed-%t-every-%t", l.mixed, l.everyGroup)))
	file, scenario := filepath.Join(folder, "plan.jsonl.gz"), filepath.Join(dir, "scenario.toml")
	if _, missing := os.Stat(file); err != nil || missing == nil {
		return file, err
	}
	if err := os.WriteFile(scenario, []byte(l.scenario(1, *duration, "")), 0o600); err != nil {
		return "", err
	}
	return file, new(usage).of("go", "run", "./cmd/epochrelay", "plan", scenario, "--out", folder, fmt.Sprint("--every-group=", l.everyGroup))
}

// measure plays the line once on each system, on one seed, and prints each p99.
func (l line) measure(dir, plan string, seed uint64, systems []*system) (failures error) {
	file := filepath.Join(dir, "scenario.toml")
	fmt.Printf("%s %d:", l.name, seed)
	defer fmt.Println()
	for _, s := range systems {
		// An older checkout cannot read this one's plan.
		if err := os.WriteFile(file, []byte(l.scenario(seed, *duration, map[bool]string{false: plan}[s.older()])), 0o600); err != nil {
			return err
		}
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
	args := []string{"run", file, "--pack", strconv.Itoa(*pack)}
	if l.emulated {
		args = append(args, "--devices", "mms,dnp3")
	}
	if l.sim != "" {
		args = []string{"sim", l.sim, "--seed", fmt.Sprint(seed)}
	}
	failure := r.played.of(s.program, append(args, "--out", out)...)
	text, err := os.ReadFile(filepath.Join(out, "report.json"))
	if err != nil || json.Unmarshal(text, r) != nil {
		return nil, errors.Join(errors.New("no report"), failure)
	}
	switch {
	case l.climb && slices.Equal(r.broken(), []string{"P4"}):
		return r, nil // The climb is there to find where that happens.
	case l.about == speed && failure == nil:
		return r, r.checked.of(s.program, "check", out)
	}
	return r, failure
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
