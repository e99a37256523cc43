// Command bench times Larkspur on real processes, beside the rival built on etcd. Every run of
// epochrelay is also checked for P1 to P6. Run it from the top of the checkout.
package main

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

var (
	runs     = flag.Int("runs", 3, "runs of each line")
	duration = flag.Duration("duration", 30*time.Second, "length of each run")
	only     = flag.String("only", "", "the lines to run, separated by commas; all by default")
	rival    = flag.Bool("rival", true, "run etcd too")
	source   = flag.String("source", ".", "the checkout to time, such as one of the baseline tag")
)

// report is the part of report.json that is printed.
type report struct {
	Settle struct {
		Switching, All struct{ P99 json.RawMessage }
		WorstZone      json.RawMessage `json:"worst_zone_p99"`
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

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}

func run() error {
	dir, err := os.MkdirTemp("", "epochrelay-bench")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	if err = build(filepath.Join(*source, "cmd", "epochrelay"), dir); err == nil && *rival {
		err = build(filepath.Join("bench", "etcd"), dir)
	}
	if err != nil {
		return err
	}
	fmt.Println("line: p99 ms switching/all/worst zone, fallbacks (share of time), elections, cores, MiB, MB a relay a day, promises")
	for _, l := range lines {
		for i := 0; i < *runs && (*only == "" || slices.Contains(strings.Split(*only, ","), l.name)); i++ {
			err = errors.Join(err, l.measure(dir))
		}
	}
	return err
}

func build(from, into string) error {
	cmd := exec.Command("go", "build", "-o", into+"/", ".")
	cmd.Dir, cmd.Env, cmd.Stderr = from, append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	return cmd.Run()
}

// measure plays the line once, on a fresh seed, and prints the figures.
func (l line) measure(dir string) error {
	seed := rand.Uint64N(1e6) + 1
	file, out := filepath.Join(dir, "scenario.toml"), filepath.Join(dir, "out")
	if err := errors.Join(os.RemoveAll(out), os.WriteFile(file, []byte(l.scenario(seed, *duration)), 0o600)); err != nil {
		return err
	}
	said, verdict := exec.Command(filepath.Join(dir, "epochrelay"), "run", file, "--out", out, "--pack", strconv.Itoa(max(1, l.pack))).CombinedOutput()
	var r report
	text, err := os.ReadFile(filepath.Join(out, "report.json"))
	if err != nil || json.Unmarshal(text, &r) != nil {
		return fmt.Errorf("%s, seed %d, left no report: %s", l.name, seed, said)
	}
	promises := "held"
	if verdict != nil {
		promises, verdict = "BROKEN", fmt.Errorf("%s, seed %d: %s", l.name, seed, said[max(0, len(said)-300):])
	}
	fmt.Printf("%s: %s/%s/%s, %d (%.3f), %d, %.2f, %.0f, %.0f, %s", l.name, ms(r.Settle.Switching.P99), ms(r.Settle.All.P99), ms(r.Settle.WorstZone),
		r.Changes.Fallbacks, r.Fallback, r.Activity.Elections, r.Cost.Cores, r.Cost.MiB, r.Cost.Bytes/1e6, promises)
	defer fmt.Println()
	if !l.rival || !*rival {
		return verdict
	}
	if text, err = exec.Command(filepath.Join(dir, "etcd"), file).Output(); err == nil {
		err = json.Unmarshal(text, &r)
		fmt.Printf("; etcd %s/%s", ms(r.Settle.Switching.P99), ms(r.Settle.All.P99))
	}
	return errors.Join(verdict, err)
}

func ms(raw json.RawMessage) string {
	value, err := strconv.ParseFloat(string(raw), 64)
	if err != nil || value > 1e9 {
		return "never"
	}
	return strconv.FormatFloat(value, 'f', 1, 64)
}
