// Command bench times Larkspur on real processes, beside the rival built on etcd and any other
// checkouts. Every run of epochrelay is also checked for every promise. Run it from the top of the checkout.
package main

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

var (
	runs     = flag.Int("runs", 3, "runs of each line")
	duration = flag.Duration("duration", 9*time.Second, "length of each run, unless its line needs more")
	only     = flag.String("only", "", "the lines to run, separated by commas; all by default")
	ours     = flag.Bool("epochrelay", true, "run this checkout")
	rival    = flag.Bool("rival", true, "run etcd, on the lines that have a rival")
	pack     = flag.Int("pack", 250, "the most relays and sites in one process")
	plans    = flag.String("plans", "", "a folder that keeps the plans between benchmarks of one commit")
	source   = flag.String("source", "", "other checkouts to run in turn on the same seeds, on the lines that compare commits; separated by commas")
)

const this = "this"

// system is a program that is timed, and what its runs gave.
type system struct {
	name, program string
	etcd          bool
	results       map[string][]result
	// held is the highest rate that every run held, and failed the one above it that did not.
	held, failed int
}

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}

func run() error {
	chosen, err := choose(commas(*only))
	if err != nil {
		return err
	}
	if *duration <= quiet {
		return fmt.Errorf("-duration must be over %v", quiet)
	}
	dir, err := os.MkdirTemp("", "epochrelay-bench")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	systems, err := buildAll(dir, *rival && slices.ContainsFunc(chosen, func(l line) bool { return l.rival }))
	if err != nil {
		return err
	}
	sync, err := timeSync(dir)
	if err != nil {
		return err
	}
	for _, l := range chosen {
		err = errors.Join(err, l.repeat(dir, systems))
	}
	for _, s := range systems {
		for l, open := s.between(); open; l, open = s.between() {
			if !slices.Contains(chosen, l) {
				chosen = append(chosen, l)
			}
			err = errors.Join(err, l.repeat(dir, []*system{s}))
		}
		if l, found := s.half(); found {
			chosen = append(chosen, l)
			err = errors.Join(err, l.repeat(dir, []*system{s}))
		}
	}
	summarise(os.Stdout, chosen, systems, sync)
	return err
}

// repeat makes a line's runs on the systems that play it. One run that misses settles a rate.
func (l line) repeat(dir string, systems []*system) (failures error) {
	systems = slices.Clone(systems)
	for run := 1; run <= *runs; run++ {
		if systems = slices.DeleteFunc(systems, func(s *system) bool { return !s.plays(l) }); len(systems) == 0 {
			break
		}
		plan, err := l.plan(dir)
		if err == nil {
			err = l.measure(dir, plan, rand.Uint64N(1e6)+1, systems)
		}
		failures = errors.Join(failures, err)
		for _, s := range systems {
			s.noteRate(l, run)
		}
		// Whichever goes first finds the machine as the line before left it.
		slices.Reverse(systems)
	}
	return failures
}

// between returns the next rate to try, until the highest that the system holds is known to within a tenth.
func (s *system) between() (line, bool) {
	rate := int(math.Sqrt(float64(s.held) * float64(s.failed)))
	return climb(rate), s.held > 0 && 10*s.failed > 11*s.held && rate > s.held
}

// half returns the line at half of the highest rate, once that is found. No leader should be deposed there.
func (s *system) half() (line, bool) {
	return line{name: fmt.Sprint("half-rate-", s.held/2), network: fibre, rate: s.held / 2}, s.name == this && s.held > 0 && s.failed > 0
}

func commas(list string) []string {
	return strings.FieldsFunc(list, func(r rune) bool { return r == ',' })
}

func buildAll(dir string, withRival bool) (systems []*system, err error) {
	add := func(name, from string, etcd bool) {
		s := &system{name: name, program: filepath.Join(dir, fmt.Sprint("program-", len(systems))), etcd: etcd, results: map[string][]result{}}
		cmd := exec.Command("go", "build", "-o", s.program, ".")
		cmd.Dir, cmd.Env, cmd.Stderr = from, append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
		if failure := cmd.Run(); failure != nil {
			err = errors.Join(err, fmt.Errorf("building %s: %w", from, failure))
		}
		systems = append(systems, s)
	}
	if *ours {
		add(this, filepath.Join("cmd", "epochrelay"), false)
	}
	for _, checkout := range commas(*source) {
		add(filepath.Base(checkout), filepath.Join(checkout, "cmd", "epochrelay"), false)
	}
	if withRival {
		add("etcd", filepath.Join("bench", "etcd"), true)
	}
	return systems, err
}

func (s *system) older() bool { return !s.etcd && s.name != this }

// plays reports whether the system has a part in a line. It stops climbing at a rate that it does not hold.
func (s *system) plays(l line) bool {
	return (l.rival || !s.etcd) && (l.older || !s.older()) && (!l.climb || s.failed == 0 || l.rate < s.failed)
}
