package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
	"github.com/epochrelay/epochrelay/loopback"
)

const (
	centres, mostYards = 3, 240
	// The API is on the first centre, and every device on one host after the machines'.
	apiAt, deviceHost, firstDevicePort = "1:6470", "250", 10000
)

// deployment is the processes and the devices of one run.
type deployment struct {
	options
	dir       string
	block     *loopback.Block
	plan      *plan.Plan
	devices   map[string]*emulate.Bench
	processes [kinds][]*exec.Cmd
	api       *api.Client
	// elections counts those that the API had seen by the end of the last step.
	elections uint64
}

func (d *deployment) start(ctx context.Context) (err error) {
	if d.programs, err = filepath.Abs(d.programs); err != nil {
		return err
	}
	if d.dir, err = os.MkdirTemp("", "epochrelay-orders"); err != nil {
		return err
	}
	if d.block, err = loopback.Claim(); err != nil {
		return err
	}
	if err := d.deploy(ctx); err != nil {
		return err
	}
	if err := d.emulate(); err != nil {
		return err
	}
	for m := range centres + d.yards {
		data := filepath.Join(d.dir, "data", machine(m))
		if err := d.launch(kindOf(m), m, "epochrelay-serve.service", "epochrelay-node", "serve", d.folder(m), "--data", data, "--socket", d.socket(m)); err != nil {
			return err
		}
	}
	token, err := os.ReadFile(d.tokenFile())
	if err != nil {
		return err
	}
	if d.api, err = api.NewClient(d.address(), strings.TrimSpace(string(token)), ""); err != nil {
		return err
	}
	return d.launch(theAPI, 0, "epochrelay-api@.service", "epochrelay", "api", filepath.Join(d.folder(0), "o0.json"), "--data", filepath.Join(d.dir, "data", "api"))
}

func machine(m int) string { return fmt.Sprint("m", m) }

func (d *deployment) folder(m int) string {
	return filepath.Join(d.dir, "site", "machines", machine(m))
}
func (d *deployment) socket(m int) string { return filepath.Join(d.dir, machine(m)+".socket") }
func (d *deployment) tokenFile() string   { return filepath.Join(d.folder(0), "operate.token") }
func (d *deployment) address() string     { return "http://" + d.block.Prefix + apiAt }

func (d *deployment) command(ctx context.Context, args ...string) error {
	output, err := exec.CommandContext(ctx, filepath.Join(d.programs, "epochrelay"), args...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s: %w: %s", args[0], err, output[max(0, len(output)-1000):])
	}
	return nil
}

func (d *deployment) ctl(ctx context.Context, args ...string) error {
	return d.command(ctx, d.ctlArgs(args...)...)
}

func (d *deployment) ctlArgs(args ...string) []string {
	return append([]string{"ctl", "--api", d.address(), "--token-file", d.tokenFile()}, args...)
}

const gridText = `[grid]
feeders = %d
relays = %d
seed = %d
sites = 0
profile = "mixed"
fire_risk = 1.0
islands = 0.0
ties = false
`

func (d *deployment) deploy(ctx context.Context) error {
	grid, inventory := filepath.Join(d.dir, "grid.toml"), filepath.Join(d.dir, "inventory.toml")
	planned := filepath.Join(cmp.Or(d.keep, d.dir), fmt.Sprint("plan-", d.feeders, "-", d.relays, "-", d.seed), "plan.jsonl.gz")
	if err := os.WriteFile(grid, fmt.Appendf(nil, gridText, d.feeders, d.feeders*d.relays, d.seed), 0o600); err != nil {
		return err
	}
	_, err := os.Stat(planned)
	if errors.Is(err, fs.ErrNotExist) {
		err = d.command(ctx, "plan", grid, "--out", filepath.Dir(planned))
	}
	if err != nil {
		return err
	}
	if d.plan, err = plan.Load(planned); err != nil {
		return err
	}
	if err := os.WriteFile(inventory, d.inventory(), 0o600); err != nil {
		return err
	}
	return d.command(ctx, "deploy", planned, "--grid", grid, "--inventory", inventory, "--out", filepath.Join(d.dir, "site"))
}

const inventoryText = `version = 1
[api]
listen = %q
[profile.emulator]
protocol = "dnp3"
select = "analog-output:0"
active = "counter:0"
pickup = ["binary:0"]
local = "binary:1"
pulse = "binary-output:0"
`

func (d *deployment) inventory() []byte {
	text := fmt.Appendf(nil, inventoryText, d.block.Prefix+apiAt)
	for m := range centres + d.yards {
		text = fmt.Appendf(text, "[[machine]]\nname = %q\nhost = \"%s%d\"\nruns = [%q]\n", machine(m), d.block.Prefix, 1+m, kindNames[kindOf(m)])
	}
	port := firstDevicePort
	for _, zone := range d.plan.Zones {
		for r := range zone.Relays {
			if relay := &zone.Relays[r]; !relay.IsFuse() {
				text = fmt.Appendf(text, "[[device]]\nnode = %q\nprofile = \"emulator\"\naddress = \"%s:%d\"\n", relay.Name, d.block.Prefix+deviceHost, port)
				port++
			}
		}
	}
	return text
}

var environment = regexp.MustCompile(`(?m)^Environment=(.*)$`)

// launch starts a program with the environment that its unit would give it.
func (d *deployment) launch(k kind, m int, unit, program string, args ...string) error {
	text, err := os.ReadFile(filepath.Join(d.folder(m), "systemd", unit))
	if err != nil {
		return err
	}
	log, err := os.Create(filepath.Join(d.dir, machine(m)+"."+args[0]+".log"))
	if err != nil {
		return err
	}
	defer func() { _ = log.Close() }()
	cmd := exec.Command(filepath.Join(d.programs, program), args...)
	cmd.Env, cmd.Stderr, cmd.SysProcAttr = os.Environ(), log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	for _, line := range environment.FindAllSubmatch(text, -1) {
		cmd.Env = append(cmd.Env, strings.Fields(string(line[1]))...)
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	d.processes[k] = append(d.processes[k], cmd)
	return nil
}

func (d *deployment) close() {
	for _, group := range d.processes {
		for _, cmd := range group {
			_, _ = cmd.Process.Kill(), cmd.Wait()
		}
	}
	for _, device := range d.devices {
		device.Close()
	}
	if d.block != nil {
		d.block.Close()
	}
	_ = os.RemoveAll(d.dir)
}
