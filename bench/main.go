// Command bench times Larkspur on real processes, beside the rival built on etcd and any other
// checkouts. Every run of epochrelay is also checked for P1 to P6. Run it from the top of the checkout.
package main

import (
	"errors"
	"flag"
	"fmt"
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
	duration = flag.Duration("duration", 30*time.Second, "length of each run")
	only     = flag.String("only", "", "the lines to run, separated by commas; all by default")
	ours     = flag.Bool("epochrelay", true, "run this checkout")
	rival    = flag.Bool("rival", true, "run etcd, on the lines that have a rival")
	pack     = flag.Int("pack", 1, "the most relays and sites in one process")
	source   = flag.String("source", "", "other checkouts to run in turn on the same seeds, separated by commas")
)

// system is a program that is timed, and what its runs gave.
type system struct {
	name, program string
	etcd          bool
	results       map[string][]result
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
		playing := slices.DeleteFunc(slices.Clone(systems), func(s *system) bool { return !s.plays(l) })
		for range *runs {
			err = errors.Join(err, l.measure(dir, rand.Uint64N(1e6)+1, playing))
			// Whichever goes first finds the machine as the line before left it.
			slices.Reverse(playing)
		}
	}
	summarise(os.Stdout, chosen, systems, sync)
	return err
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
		add("this", filepath.Join("cmd", "epochrelay"), false)
	}
	for _, checkout := range commas(*source) {
		add(filepath.Base(checkout), filepath.Join(checkout, "cmd", "epochrelay"), false)
	}
	if withRival {
		add("etcd", filepath.Join("bench", "etcd"), true)
	}
	return systems, err
}

// plays reports whether the system has a part in a line. It stops climbing at a rate that it does not hold.
func (s *system) plays(l line) bool {
	_, failed := s.highestRate()
	return (l.rival || !s.etcd) && (!l.climb || !failed)
}
