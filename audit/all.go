package main

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/epochrelay/epochrelay/audit/live"
)

//go:embed scenarios
var scenarios embed.FS

// controls gives the check that each deliberately wrong behaviour must fail.
var controls = map[string]string{
	"unordered": "P1 table", "lone-fallback": "P1 table", "per-change": "convergence", "always-default": "adapts",
	"early-close": "mode order",
}

// bench is a folder with the program and the scenarios in it.
type bench struct{ dir, program string }

func newBench(ctx context.Context, dir string) (*bench, error) {
	dir, err := filepath.Abs(dir)
	if err == nil {
		err = os.CopyFS(dir, scenarios)
	}
	if err != nil {
		return nil, fmt.Errorf("the audit needs a new folder: %w", err)
	}
	b := &bench{dir, filepath.Join(dir, "epochrelay")}
	build := exec.CommandContext(ctx, "go", "build", "-o", dir, "github.com/epochrelay/epochrelay/cmd/...")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		return nil, fmt.Errorf("building epochrelay: %w: %s", err, output)
	}
	return b, nil
}

// audit is a part in one layout.
func (b *bench) audit(part live.Part, serve bool) live.Audit {
	name := string(part)
	if serve {
		name += "-served"
	}
	return live.Audit{Program: b.program, Dir: filepath.Join(b.dir, name), Part: part, Serve: serve}
}

// play leaves a history in the named folder, whatever the program's own verdict on it.
func (b *bench) play(ctx context.Context, name, driver, scenario string, flags ...string) error {
	if filepath.Ext(scenario) == ".toml" {
		scenario = filepath.Join(b.dir, "scenarios", scenario)
	}
	cmd := exec.CommandContext(ctx, b.program, append([]string{driver, scenario, "--out", filepath.Join(b.dir, name)}, flags...)...)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	output, err := cmd.CombinedOutput()
	if err != nil && cmd.ProcessState.ExitCode() != 1 {
		return fmt.Errorf("%s: %w: %s", name, err, output)
	}
	return os.WriteFile(filepath.Join(b.dir, name+".log"), output, 0o644)
}

// catch plays a control, and requires that the audit notices.
func (b *bench) catch(ctx context.Context, driver, control string) error {
	name := driver + "-" + control
	scenario := "controls.toml"
	if control == "early-close" {
		scenario = "ties.toml"
	}
	if err := b.play(ctx, name, driver, scenario, "--control", control); err != nil {
		return err
	}
	sheet, err := judge(filepath.Join(b.dir, name))
	if err == nil && !slices.Contains(sheet.Failed(), controls[control]) {
		err = fmt.Errorf("%s: the control passes %q", name, controls[control])
	}
	return err
}

// all runs the small clusters side by side, and then the simulations.
func all(ctx context.Context, out io.Writer, dir string, seed uint64) error {
	b, err := newBench(ctx, dir)
	if err != nil {
		return err
	}
	fmt.Fprintln(out, "This takes about ten minutes.")
	var audits []live.Audit
	for _, part := range []live.Part{live.Failures, live.Operations, live.Modes, live.Switchgear, live.Amendments, live.Centres, live.Standbys} {
		audits = append(audits, b.audit(part, false), b.audit(part, true))
	}
	var names []string
	errs := make([]error, len(audits)+1)
	var alongside sync.WaitGroup
	for i, audit := range audits {
		names, audit.Seed = append(names, filepath.Base(audit.Dir)), seed
		alongside.Go(func() { errs[i] = audit.Run(ctx) })
	}
	alongside.Go(func() {
		errs[len(audits)] = b.play(ctx, "run-modes", "run", "modes.toml", "--devices", "dnp3,mms,modbus")
	})
	runErr := b.play(ctx, "run-failures", "run", "failures.toml")
	for control := range controls {
		runErr = errors.Join(runErr, b.catch(ctx, "run", control))
	}
	alongside.Wait()
	errs, names = append(errs, runErr), append(names, "run-failures", "run-modes")
	for _, scenario := range []string{"rollout.toml", "bypass.toml", "orders.toml", "fire-ties.toml", "slow-boot.toml", "chaos", "device-restarts", "partial-switch-partition", "restoration", "islands", "add-site"} {
		name := "sim-" + strings.TrimSuffix(scenario, ".toml")
		errs, names = append(errs, b.play(ctx, name, "sim", scenario)), append(names, name)
	}
	for blunder := range blunders {
		errs = append(errs, b.catchBlunder(ctx, blunder))
	}
	for _, name := range names {
		errs = append(errs, show(out, filepath.Join(b.dir, name)))
	}
	if err = errors.Join(errs...); err == nil {
		fmt.Fprintln(out, "\nEvery check held, and each control was caught.")
	}
	return err
}
