package main

import (
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/bench/where"
	"github.com/epochrelay/epochrelay/internal/commands/cli"
	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
	"github.com/epochrelay/epochrelay/internal/testbed/world"
)

// play makes one of a line's runs on a system.
func (b *bench) play(l line, s *system, run int, r *result) error {
	started, dir := time.Now(), filepath.Join(b.keep, "run")
	if err := errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)); err != nil {
		return err
	}
	r.Seed, r.Grid = b.seed+uint64(crc32.ChecksumIEEE([]byte(l.name))%900)+uint64(run), gridSeeds[run%len(gridSeeds)]
	file, out := filepath.Join(dir, "scenario.toml"), filepath.Join(dir, "out")
	t, err := b.prepare(l, r, file)
	if err == nil && s.older {
		l.utility.everyGroup = l.utility.everyGroup && !s.first
		err = os.WriteFile(file, []byte(l.scenario(r.Seed, r.Grid, "")), 0o600)
	}
	if err == nil && s.rival {
		err = l.tuning().Save(s.program)
	}
	if err != nil {
		return err
	}
	var flags []string
	switch {
	case l.served && s.older:
		flags = append(flags, "--pack=1000") // the nearest that every release has
	case l.served:
		flags = append(flags, "--serve")
	}
	if onServers := b.servers > 0 && l.served && !l.crowded; onServers && s.name == ours {
		flags = append(flags, fmt.Sprint("--servers=", b.servers))
	}
	if l.devices != "" {
		flags = append(flags, "--devices="+l.devices)
	}
	switch {
	case b.sim && l.served && s.name == ours:
		err = command(s.program, "sim", file, "--out", out, "--compare=false", "--serve")
	case b.sim:
		err = command(s.program, "sim", file, "--out", out, "--compare=false")
	case l.crowded:
		err = crowd(s.program, t, file, out, flags)
	default:
		run := append([]string{s.program, "run", file, "--out", out}, flags...)
		if b.where {
			run = slices.Concat(where.Record, []string{where.ProfileFile(dir, "local")}, run)
		}
		err = command(run[0], run[1:]...)
	}
	if err == nil {
		err = r.read(l, out, s.rival)
	}
	if err == nil && !b.sim && !s.first {
		err = r.readUsage(out)
	}
	if err == nil && !l.crowded {
		err = b.explain(l, s.name, r, out, dir)
	}
	if err != nil {
		return err
	}
	if s.name == ours && l.shows != nil {
		r.Floors = l.floors(t, &b.machine)
	}
	fmt.Fprintf(os.Stderr, "%s on %s, seed %d, %.0f s: %s\n", l.name, s.name, r.Seed, time.Since(started).Seconds(), l.progress(r))
	return os.RemoveAll(dir)
}

// prepare writes a run's scenario, and its plan unless that has been done.
func (b *bench) prepare(l line, r *result, file string) (*timeline.Timeline, error) {
	planned := filepath.Join(b.keep, l.utility.planName(r.Grid))
	if err := thaw(planned); err != nil {
		return nil, err
	}
	_, missing := os.Stat(planned)
	build := func(plan string) (*timeline.Timeline, error) {
		if err := os.WriteFile(file, []byte(l.scenario(r.Seed, r.Grid, plan)), 0o600); err != nil {
			return nil, err
		}
		s, err := scenario.Load(file)
		if err != nil {
			return nil, err
		}
		g, p, err := s.Build()
		if err != nil {
			return nil, err
		}
		return timeline.New(s, g, p), nil
	}
	if missing != nil {
		t, err := build("")
		if err == nil {
			err = t.Plan.Save(planned)
		}
		if err != nil {
			return nil, err
		}
	}
	return build(planned)
}

// command runs a program. A broken promise is no failure, since the report has it. An error has the end of the output.
func command(program string, args ...string) error {
	cmd := exec.Command(program, args...)
	said, err := cmd.CombinedOutput()
	if err != nil && cmd.ProcessState.ExitCode() != cli.ExitBroken {
		return fmt.Errorf("%w: %s", err, said[max(0, len(said)-400):])
	}
	return nil
}

// crowd plays a scenario with each core as a machine. Each substation's relays, sites and grid have one, and the agents share the rest.
func crowd(program string, t *timeline.Timeline, file, out string, flags []string) error {
	field, cores := len(t.Stations), runtime.NumCPU()
	if cores < field+3 {
		return fmt.Errorf("it needs %d cores, and this machine has %d", field+3, cores)
	}
	nodes := make([][]string, cores)
	for i, station := range t.Stations {
		for _, id := range world.Nodes(station) {
			core := i
			if id.Role() == node.RoleAgent {
				core = field + (3*i+id.Index())%(cores-field)
			}
			nodes[core] = append(nodes[core], fmt.Sprintf("%q", id))
		}
	}
	inventory := "version = 1\n"
	for core := range cores {
		inventory += fmt.Sprintf("[[machine]]\nname = \"m%d\"\nhost = \"127.33.0.%d\"\nnodes = [%s]\n", core, core+1, strings.Join(nodes[core], ", "))
	}
	in := func(name string) string { return filepath.Join(filepath.Dir(out), name) }
	if err := os.WriteFile(in("machines.toml"), []byte(inventory), files.Public); err != nil {
		return err
	}
	if err := command(program, append([]string{"spread", "prepare", file, "--inventory", in("machines.toml"), "--out", in("prepared")}, flags...)...); err != nil {
		return err
	}
	var machines errgroup.Group
	for core := range cores {
		name := fmt.Sprint("m", core)
		machines.Go(func() error {
			return command("taskset", "-c", fmt.Sprint(core), program, "spread", "play", in("prepared"), "--machine", name, "--out", in("shares/"+name), "--data", in("disks/"+name))
		})
	}
	if err := machines.Wait(); err != nil {
		return err
	}
	return command(program, "spread", "merge", in("prepared"), in("shares"), "--out", out)
}
