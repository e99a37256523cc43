package commands_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/commands"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/service"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

// installation is one zone of real processes, set up by the documented commands. Its relay
// may be on group 1 only while its site is in the lower of two bands.
type installation struct {
	t            *testing.T
	program, dir string
	subnet       string
	devices      string
	relay        *emulate.Relay
	inverter     *emulate.Inverter
	fallbacks    atomic.Int32
	running      map[node.ID]*exec.Cmd
}

func install(t *testing.T) *installation {
	in := &installation{t: t, dir: t.TempDir(), subnet: fmt.Sprintf("127.%d.%d.", 1+rand.IntN(254), rand.IntN(256)), running: map[node.ID]*exec.Cmd{}}
	in.program = in.path("epochrelay")
	built, err := exec.Command("go", "build", "-o", in.program, "../../cmd/epochrelay").CombinedOutput()
	require.NoError(t, err, "%s", built)

	sites := []plan.Site{{Name: "barn", Control: plan.Permit, Bands: []uint16{500, 1000}, Zones: []int{0}}}
	p := &plan.Plan{Version: plan.Version, Sites: sites, Zones: []*plan.Zone{{
		Name: "north", Agents: 3, Sites: sites,
		Bounds: []plan.Bound{{Terms: []plan.Term{{Amps: []int32{1, 2}}}}},
		Relays: []plan.Relay{{
			Name: "head", Gateway: "watchdog", Hold: plan.LongestHold, Stagger: time.Second,
			Ladder: make([]protection.Settings, 2), Valid: []plan.Conditions{{{AtMost: 1}}, nil},
		}},
	}}}
	require.NoError(t, p.Seal())
	require.NoError(t, p.Save(in.path(plan.FileName)))

	in.relay = emulate.NewRelay(emulate.RelaySpec{Groups: 2, Default: 2, Watchdog: true, Elements: &emulate.Bench{
		Switched: func(group plan.Group, _ node.Cause) { in.fallbacks.Add(int32(group - 1)) },
	}})
	in.inverter = emulate.NewInverter(emulate.InverterSpec{})
	listen := func(serve func(io.ReadWriter) error) string {
		port, err := emulate.Listen("127.0.0.1:0", serve)
		require.NoError(t, err)
		t.Cleanup(port.Close)
		return port.Address()
	}
	in.devices = fmt.Sprintf(`device = [{node = "head", profile = "relay", address = %q}, {node = "barn", profile = "solar", address = %q}]
profile.relay = {protocol = "modbus", select = "holding:0", active = "input:0", pickup = ["discrete:0"], watchdog = "holding:1", timeout_ms = 5000}
profile.solar = {protocol = "sunspec", switch_ms = 50, timeout_ms = 5000}
`, listen(in.relay.ServeModbus), listen(in.inverter.ServeModbus))
	return in
}

func (in *installation) path(name string) string { return filepath.Join(in.dir, name) }

func (in *installation) command(args ...string) {
	var said bytes.Buffer
	require.Zero(in.t, commands.Main(args, &said, &said), "%s", &said)
}

var installed = []node.ID{node.Agent(0, 0), node.Agent(0, 1), node.Agent(0, 2), node.Relay(0, 0), node.Site(0)}

// deploy puts each node on a machine named after it, with the first at a given host.
func (in *installation) deploy(firstHost int) {
	text := "version = 1\n" + in.devices
	for i, id := range installed {
		text += fmt.Sprintf("[[machine]]\nname = \"m-%s\"\nhost = \"%s%d\"\nnodes = [\"%[1]s\"]\n", id, in.subnet, []int{firstHost, 2, 3, 4, 5}[i])
	}
	require.NoError(in.t, os.WriteFile(in.path("inventory.toml"), []byte(text), 0o600))
	in.command("deploy", in.path(plan.FileName), "--inventory", in.path("inventory.toml"), "--out", in.path("out"))
}

func (in *installation) config(id node.ID) string {
	return filepath.Join(in.path("out"), "machines", "m-"+id.String(), service.FileName(id))
}

func (in *installation) start(id node.ID) {
	cmd := exec.Command(in.program, deploy.Command(id.Role()), in.config(id))
	if id.Role() == node.RoleAgent {
		cmd.Args = append(cmd.Args, "--data", in.t.TempDir())
	}
	log, err := os.Create(in.path(id.String() + ".log"))
	require.NoError(in.t, err)
	cmd.Stderr, cmd.SysProcAttr = log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(in.t, cmd.Start())
	require.NoError(in.t, log.Close())
	in.running[id] = cmd
	in.t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
}

func (in *installation) kill(id node.ID) {
	require.NoError(in.t, in.running[id].Process.Kill())
	delete(in.running, id)
}

func (in *installation) logged(id node.ID, message string) int {
	text, _ := os.ReadFile(in.path(id.String() + ".log"))
	return strings.Count(string(text), `"msg":"`+message+`"`)
}

func (in *installation) await(what string, holds func() bool) {
	require.Eventually(in.t, holds, 30*time.Second, 5*time.Millisecond, what)
}

func (in *installation) reload(nodes []node.ID) {
	for _, id := range nodes {
		cmd := in.running[id]
		before := in.logged(id, "reloaded")
		require.NoError(in.t, cmd.Process.Signal(syscall.SIGHUP))
		in.await("it reloads", func() bool { return in.logged(id, "reloaded") > before })
	}
}

// follows takes the site up to an output and back, which needs the whole zone to work.
func (in *installation) follows() {
	in.inverter.Offer(plan.Status{Connected: true, Output: 900})
	in.await("the site is permitted", func() bool { return in.inverter.State().Output.Output == 900 })
	in.inverter.Offer(plan.Status{Connected: true, Output: 100})
	in.await("the relay speeds up", func() bool { return in.relay.Group() == 1 })
}

func TestADeploymentRotatesKeysAndReplacesAMachine(t *testing.T) {
	t.Parallel()
	in := install(t)
	in.deploy(1)
	for _, id := range installed {
		in.start(id)
	}
	in.follows()

	before := in.fallbacks.Load()
	in.command("keys", "announce", in.path("out"), "*")
	in.reload(installed)
	// The agents use their new keys, and the others their old, for longer than a lease.
	in.command("keys", "switch", in.path("out"))
	in.reload(installed[:3])
	time.Sleep(plan.LongestHold + 100*time.Millisecond)
	require.Equal(t, before, in.fallbacks.Load(), "the relay left its group during the rotation")
	in.follows()
	in.reload(installed[3:])
	in.command("keys", "retire", in.path("out"))
	in.reload(installed)

	// The old machine is given up for dead, but runs on with its revoked key.
	first := installed[0]
	delete(in.running, first)
	require.NoError(t, os.Remove(in.path(first.String()+".log")))
	in.deploy(9)
	in.command("keys", "revoke", in.path("out"), "m-"+first.String())
	in.reload(installed[1:])
	in.start(first)
	in.await("the new agent recovers", func() bool { return in.logged(first, "recovered") > 0 })
	in.kill(installed[1])
	in.follows()

	var said bytes.Buffer
	require.Equal(t, 2, commands.Main([]string{"relay", in.config(first)}, &said, &said))
	require.Equal(t, 2, commands.Main([]string{"agent", in.config(first), "--control", "unordered"}, &said, &said))
	require.Contains(t, said.String(), "which is no relay")
	require.Contains(t, said.String(), "unknown flag")
	for id, cmd := range in.running {
		require.NoError(t, cmd.Process.Signal(syscall.SIGTERM))
		require.NoError(t, cmd.Wait(), id)
	}
}
