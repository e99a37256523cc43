package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
)

// report is the part of report.json that is printed.
type report struct {
	Settle struct {
		Switching, All struct {
			Count int
			P99   json.RawMessage
		}
		WorstZone json.RawMessage `json:"worst_zone_p99"`
	} `json:"settle_ms"`
	Changes  struct{ Fallbacks int } `json:"group_changes"`
	Activity struct{ Elections int }
	Fallback float64 `json:"fallback_share"`
	Cost     struct {
		Cores float64 `json:"cpu_cores"`
		MiB   float64 `json:"pss_mib"`
		Bytes float64 `json:"bytes_per_relay_per_day"`
	}
}

// measure plays the line once on each system, on the same fresh seed, and prints the figures.
func (l line) measure(dir string) error {
	seed := rand.Uint64N(1e6) + 1
	file := filepath.Join(dir, "scenario.toml")
	err := os.WriteFile(file, []byte(l.scenario(seed, *duration)), 0o600)
	if err != nil {
		return err
	}
	fmt.Printf("%s %d:", l.name, seed)
	defer fmt.Println()
	if *ours {
		err = l.onEpochrelay(dir, file)
	}
	if l.rival && *rival {
		err = errors.Join(err, onEtcd(dir, file))
	}
	if err != nil {
		return fmt.Errorf("%s, seed %d: %w", l.name, seed, err)
	}
	return nil
}

func (l line) onEpochrelay(dir, file string) error {
	out := filepath.Join(dir, "out")
	if err := os.RemoveAll(out); err != nil {
		return err
	}
	said, verdict := exec.Command(filepath.Join(dir, "epochrelay"), "run", file, "--out", out, "--pack", strconv.Itoa(max(*pack, l.pack))).CombinedOutput()
	said = said[max(0, len(said)-300):]
	var r report
	text, err := os.ReadFile(filepath.Join(out, "report.json"))
	if err != nil || json.Unmarshal(text, &r) != nil {
		return fmt.Errorf("no report: %s", said)
	}
	promises := "held"
	if verdict != nil {
		promises, verdict = "BROKEN", errors.New(string(said))
	}
	fmt.Printf(" %s/%s/%s (%d), %d (%.3f), %d, %.2f, %.0f, %.0f, %s", ms(r.Settle.Switching.P99), ms(r.Settle.All.P99), ms(r.Settle.WorstZone), r.Settle.Switching.Count,
		r.Changes.Fallbacks, r.Fallback, r.Activity.Elections, r.Cost.Cores, r.Cost.MiB, r.Cost.Bytes/1e6, promises)
	return verdict
}

func onEtcd(dir, file string) error {
	text, err := exec.Command(filepath.Join(dir, "etcd"), file).Output()
	if err != nil {
		return fmt.Errorf("etcd: %w", err)
	}
	var r report
	if err = json.Unmarshal(text, &r); err != nil {
		return fmt.Errorf("etcd: %w", err)
	}
	fmt.Printf(" etcd %s/%s (%d)", ms(r.Settle.Switching.P99), ms(r.Settle.All.P99), r.Settle.Switching.Count)
	return nil
}

func ms(raw json.RawMessage) string {
	value, err := strconv.ParseFloat(string(raw), 64)
	if err != nil || value > 1e9 {
		return "never"
	}
	return strconv.FormatFloat(value, 'f', 1, 64)
}
