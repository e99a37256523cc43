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

	"github.com/epochrelay/epochrelay/deployed"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
	"github.com/epochrelay/epochrelay/loopback"
)

const (
	centres, mostYards = 3, 240
	// Each API is on a centre, and every device on one host after the machines'.
	apiPort, deviceHost, firstDevicePort = 6470, "250", 10000
)

// deployment is the processes and the devices of one run.
type deployment struct {
	options
	dir      string
	block    *loopback.Block
	plan     *plan.Plan
	planFile string
	devices  map[string]*emulate.Bench
	// serversGiveWay lowers their priority. Otherwise full cores starve the emulated network, which then loses far more than it should.
	serversGiveWay bool
	// deviceLog is where the emulators say what they do. stays has what is in the first logged bytes of it.
	deviceLog *os.File
	stays     deviceLogs
	logged    int64
	processes map[process]*exec.Cmd
	// spent is the processor time of those that have been killed.
	spent [kinds]float64
	apis  int
	// desk has the addresses of the APIs that the operator uses, with commas between.
	desk string
	api  *api.Client
	// elections counts those that the servers had logged by the end of the last step.
	elections int
}

// process is a machine's, by its subcommand.
type process struct {
	machine int
	verb    string
}

func (p process) kind() kind {
	switch p.verb {
	case "serve":
		return kindOf(p.machine)
	case regionVerb:
		return emulators
	}
	return theAPI
}

// utility is what a run deploys.
type utility interface {
	// writeGrid returns a name for the grid's plan.
	writeGrid(file string) (name string, err error)
	// machines gives each one's keys in the inventory, but for its name. The plan has been made by then.
	machines() ([]string, error)
	// field gives the inventory's last keys for its one profile, and its devices.
	field() ([]byte, error)
	// emulate starts the devices.
	emulate() error
}

func (d *deployment) start(ctx context.Context, u utility, apis int) (err error) {
	d.apis, d.processes = apis, map[process]*exec.Cmd{}
	if d.programs, err = filepath.Abs(d.programs); err != nil {
		return err
	}
	if d.dir, err = os.MkdirTemp("", "epochrelay-orders"); err != nil {
		return err
	}
	if d.block, err = loopback.Claim(); err != nil {
		return err
	}
	if err := d.deploy(ctx, u); err != nil {
		return err
	}
	d.stays = deviceLogs{}
	if d.deviceLog, err = os.OpenFile(filepath.Join(d.dir, "emulators.log"), os.O_RDWR|os.O_CREATE|os.O_APPEND, 0o600); err != nil {
		return err
	}
	if err := u.emulate(); err != nil {
		return err
	}
	for m := range centres + d.yards {
		if err := d.boot(m); err != nil {
			return err
		}
	}
	var each []string
	for m := range apis {
		each = append(each, d.addressOf(m))
	}
	return d.sitAt(each...)
}

// sitAt chooses the APIs that the operator uses.
func (d *deployment) sitAt(addresses ...string) (err error) {
	d.desk = strings.Join(addresses, ",")
	d.api, err = d.client(d.desk)
	return err
}

func (d *deployment) client(addresses string) (*api.Client, error) {
	token, err := api.ReadToken(d.tokenFile())
	if err != nil {
		return nil, err
	}
	return api.NewClient(addresses, token, "")
}

// boot starts a machine's processes.
func (d *deployment) boot(m int) error {
	data := filepath.Join(d.dir, "data", machine(m))
	err := d.launch(m, "epochrelay-serve.service", "epochrelay-node", "serve", d.folder(m), "--data", data, "--socket", d.socket(m))
	if err != nil || m >= d.apis {
		return err
	}
	return d.startAPI(m)
}

func (d *deployment) startAPI(m int) error {
	name := fmt.Sprint("o", m)
	return d.launch(m, "epochrelay-api@.service", "epochrelay", "api", filepath.Join(d.folder(m), name+".json"), "--data", filepath.Join(d.dir, "data", name))
}

func machine(m int) string { return fmt.Sprint("m", m) }

func (d *deployment) site() string          { return filepath.Join(d.dir, "site") }
func (d *deployment) gridFile() string      { return filepath.Join(d.dir, "grid.toml") }
func (d *deployment) inventoryFile() string { return filepath.Join(d.dir, "inventory.toml") }
func (d *deployment) folder(m int) string   { return filepath.Join(d.site(), "machines", machine(m)) }
func (d *deployment) socket(m int) string   { return filepath.Join(d.dir, machine(m)+".socket") }
func (d *deployment) tokenFile() string     { return filepath.Join(d.folder(0), "operate.token") }
func (d *deployment) host(m int) string     { return fmt.Sprint(d.block.Prefix, 1+m) }

func (d *deployment) addressOf(m int) string { return fmt.Sprint("http://", d.host(m), ":", apiPort) }

// output runs epochrelay, and returns what it prints even if it fails.
func (d *deployment) output(ctx context.Context, args ...string) ([]byte, error) {
	return deployed.Output(d.program(ctx, "epochrelay", args...))
}

func (d *deployment) program(ctx context.Context, name string, args ...string) *exec.Cmd {
	return deployed.Command(ctx, filepath.Join(d.programs, name), args...)
}

func (d *deployment) command(ctx context.Context, args ...string) error {
	_, err := d.output(ctx, args...)
	return err
}

func (d *deployment) ctl(ctx context.Context, args ...string) error {
	return d.command(ctx, d.ctlArgs(args...)...)
}

// insist repeats a command until it succeeds, as an operator would.
func (d *deployment) insist(ctx context.Context, args ...string) error {
	return persist(ctx, func() error { return d.ctl(ctx, args...) })
}

func (d *deployment) ctlArgs(args ...string) []string {
	return append([]string{"ctl", "--api", d.desk, "--token-file", d.tokenFile()}, args...)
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

func (d *deployment) writeGrid(file string) (string, error) {
	text := fmt.Appendf(nil, gridText, d.feeders, d.feeders*d.relays, d.seed)
	return fmt.Sprint("plan-", d.feeders, "-", d.relays, "-", d.seed), os.WriteFile(file, text, 0o600)
}

func (d *deployment) machines() (each []string, _ error) {
	for m := range centres + d.yards {
		each = append(each, fmt.Sprintf("host = %q\nruns = [%q]\n", d.host(m), kindNames[kindOf(m)]))
	}
	return each, nil
}

func (d *deployment) deploy(ctx context.Context, u utility) error {
	name, err := u.writeGrid(d.gridFile())
	if err != nil {
		return err
	}
	d.planFile = filepath.Join(cmp.Or(d.keep, d.dir), name, "plan.jsonl.gz")
	_, err = os.Stat(d.planFile)
	if errors.Is(err, fs.ErrNotExist) {
		err = d.command(ctx, "plan", d.gridFile(), "--out", filepath.Dir(d.planFile))
	}
	if err != nil {
		return err
	}
	if d.plan, err = plan.Load(d.planFile); err != nil {
		return err
	}
	machines, err := u.machines()
	if err != nil {
		return err
	}
	devices, err := u.field()
	if err != nil {
		return err
	}
	if err := os.WriteFile(d.inventoryFile(), d.inventory(machines, devices), 0o600); err != nil {
		return err
	}
	return d.writeSite(ctx)
}

func (d *deployment) writeSite(ctx context.Context) error {
	return d.command(ctx, "deploy", d.planFile, "--grid", d.gridFile(), "--inventory", d.inventoryFile(), "--out", d.site())
}

const inventoryText = `version = 1
[profile.emulator]
protocol = "dnp3"
direct = true
select = "analog-output:0"
active = "counter:0"
pickup = ["binary:0"]
local = "binary:1"
pulse = "binary-output:0"
`

func (d *deployment) inventory(machines []string, devices []byte) []byte {
	text := append([]byte(inventoryText), devices...)
	for m := range d.apis {
		text = fmt.Appendf(text, "[[api]]\nmachine = %q\nlisten = \"%s:%d\"\n", machine(m), d.host(m), apiPort)
	}
	for m, keys := range machines {
		text = fmt.Appendf(text, "[[machine]]\nname = %q\n%s", machine(m), keys)
	}
	return text
}

const stampKey = "stamp = \"analog:2\"\n"

func (d *deployment) field() (text []byte, _ error) {
	if d.fire { // its amendments load relays
		text = []byte(stampKey)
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
	return text, nil
}

var environment = regexp.MustCompile(`(?m)^Environment=(.*)$`)

// launch starts a program with the environment that its unit would give it.
func (d *deployment) launch(m int, unit, program string, args ...string) error {
	text, err := os.ReadFile(filepath.Join(d.folder(m), "systemd", unit))
	if err != nil {
		return err
	}
	cmd := d.program(context.Background(), program, args...)
	if d.serversGiveWay {
		cmd = deployed.Command(context.Background(), "nice", cmd.Args...)
	}
	cmd.Env = os.Environ()
	p := process{m, args[0]}
	for _, line := range environment.FindAllSubmatch(text, -1) {
		cmd.Env = append(cmd.Env, strings.Fields(string(line[1]))...)
	}
	if _, err := deployed.Start(cmd, d.logOf(p)); err != nil {
		return err
	}
	d.processes[p] = cmd
	return nil
}

func (d *deployment) logOf(p process) string {
	return filepath.Join(d.dir, machine(p.machine)+"."+p.verb+".log")
}

func (d *deployment) kill(p process) {
	cmd := d.processes[p]
	d.spent[p.kind()] += cpuOf(cmd.Process.Pid)
	_, _ = cmd.Process.Kill(), cmd.Wait()
	delete(d.processes, p)
}

func (d *deployment) close() {
	for p := range d.processes {
		d.kill(p)
	}
	for _, device := range d.devices {
		device.Close()
	}
	if d.block != nil {
		d.block.Close()
	}
	_ = d.deviceLog.Close()
	if !d.leave {
		_ = os.RemoveAll(d.dir)
	}
}
