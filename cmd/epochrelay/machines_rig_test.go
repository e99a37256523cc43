package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/deployed"
	"github.com/epochrelay/epochrelay/internal/hosting/control/fleet"
)

const estateMachines = `api = [{machine = "cc1"}, {machine = "cc2"}]
machine = [
	{name = "cc1", host = "192.0.2.1", runs = ["agents"], centre = "north"},
	{name = "cc2", host = "192.0.2.2", runs = ["agents"], centre = "south"},
	{name = "cc3", host = "192.0.2.3", runs = ["agents"]},
	{name = "yard", host = "192.0.2.4", runs = ["field"]},
	{name = "farm", host = "192.0.2.5", nodes = ["s0"]},
	{name = "pole", nodes = ["r0.1"]},
]
`

// everyMachine is in the order of their addresses.
var everyMachine = []string{"cc1", "cc2", "cc3", "yard", "farm", "pole"}

// estate is a deployment of one feeder, in which each machine has a network namespace on one switch. ctl asks the API of cc1.
type estate struct {
	*cellular
	storm *program
}

func newEstate(t *testing.T, layout string) estate {
	e := estate{cellular: &cellular{
		t: t, dir: t.TempDir(), served: layout == "--serve", running: map[string][]*program{}, networks: map[string]namespace{}, builds: map[string]string{},
	}}
	hub := newNamespace(t)
	hub.build("ip link add name hub type bridge; ip link set hub up")
	for i, machine := range everyMachine {
		e.networks[machine] = newNamespace(t)
		hub.build(fmt.Sprintf("ip link add name %[1]s mtu 1280 type veth peer name cable mtu 1280 netns %s; ip link set %[1]s master hub up", machine, e.networks[machine].pid))
		// A kernel would otherwise take up to a minute to miss a neighbour.
		e.networks[machine].shell(fmt.Sprintf(`ip link set cable up; ip address add 192.0.2.%d/24 dev cable
			cd /proc/sys/net/ipv4/neigh/cable; echo 2000 >base_reachable_time_ms; echo 1 >delay_first_probe_time`, i+1))
	}
	e.launch(estateMachines, everyMachine...)
	e.eventually("the API", func() bool { return e.ctl("utility").Wait() == nil })
	e.ctl("begin", "--all", "--wait", "30s").exits(0)
	e.awaitHealth()
	self, err := os.Executable()
	require.NoError(t, err)
	e.storm = e.keep(e.networks["cc1"].command("sh", "-c",
		`while :; do for order in "report $2 1" "mode fast-trip F1" "report $2 0" "mode normal F1"; do "$0" ctl --token-file "$1" $order --wait 1s; sleep 0.1; done; done`,
		self, filepath.Join(e.folder("cc1"), "operate.token"), e.plan.Sites[0].Name))
	return e
}

// machines is ctl's answer. It waits while the API takes up new tokens.
func (e estate) machines() (all fleet.Machines) {
	e.eventually("ctl machines", func() bool {
		p := e.ctl("machines")
		return p.Wait() == nil && json.Unmarshal([]byte(p.output()), &all) == nil
	})
	return all
}

func (e estate) awaitHealth() {
	e.t.Helper()
	e.eventually("every machine to be well", func() bool {
		return len(e.machines().Attention) == 0 && e.ctl("can-stop", "cc3").Wait() == nil && e.ctl("can-stop", "cc1").Wait() == nil
	})
}

func (e estate) signal(signal syscall.Signal, machines ...string) {
	for _, machine := range machines {
		for _, p := range e.running[machine] {
			require.NoError(e.t, p.Process.Signal(signal))
		}
	}
}

// rekey takes a step of epochrelay keys, and reloads every machine but one.
func (e estate) rekey(but, step string, nodes ...string) {
	start(e.t, append([]string{"keys", step, filepath.Join(e.dir, "site")}, nodes...)...).exits(0)
	for _, machine := range slices.DeleteFunc(slices.Clone(everyMachine), func(machine string) bool { return machine == but }) {
		for _, p := range e.running[machine] {
			before := strings.Count(p.output(), `"reloaded"`)
			require.NoError(e.t, p.Process.Signal(syscall.SIGHUP))
			e.eventually("a reload", func() bool { return strings.Count(p.output(), `"reloaded"`) > before })
		}
	}
}

// limitFiles has a machine's writes fail past a size, as on a full disk.
func (e estate) limitFiles(machine string, size uint64) {
	for _, p := range e.running[machine] {
		require.NoError(e.t, deployed.LimitFiles(p.Process, size))
	}
}

// install restarts a machine on a build of the node's program, or with none on this one.
func (e estate) install(machine, build string) {
	e.kill(machine)
	e.builds[machine] = build
	e.start(machine)
}

// buildWith builds the node's program with one change to a source file.
func buildWith(t *testing.T, file, old, changed string) string {
	file, err := filepath.Abs(file)
	require.NoError(t, err)
	source, err := os.ReadFile(file)
	require.NoError(t, err)
	require.Contains(t, string(source), old)
	overlay := fmt.Sprintf(`{"Replace": {%q: %q}}`, file, write(t, "changed.go", strings.Replace(string(source), old, changed, 1)))
	build := filepath.Join(t.TempDir(), "epochrelay-node")
	startCommand(t, exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-overlay", write(t, "overlay.json", overlay), "-o", build, "../epochrelay-node")).exits(0)
	return build
}
