package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/deployed"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// namespace is a network of the test's own, which lasts as long as the test.
type namespace struct {
	t   *testing.T
	pid string
}

func newNamespace(t *testing.T) namespace {
	for _, program := range []string{"ip", "nft", "nsenter", "curl"} {
		if _, err := exec.LookPath(program); err != nil {
			t.Skipf("it needs %s, for network namespaces with NAT", program)
		}
	}
	keeper := exec.CommandContext(t.Context(), "sleep", "1h")
	keeper.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Pdeathsig: syscall.SIGKILL}
	if err := keeper.Start(); err != nil {
		t.Skip("it needs network namespaces of its own:", err)
	}
	t.Cleanup(func() { _ = keeper.Wait() })
	n := namespace{t, strconv.Itoa(keeper.Process.Pid)}
	n.build("ip link set lo up")
	return n
}

func (n namespace) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(n.t.Context(), "nsenter", append([]string{"--target", n.pid, "--net"}, args...)...)
	// In the test's own group, the kernel would thaw a frozen process when the test's shell exits.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return cmd
}

// build is shell for what a kernel may lack.
func (n namespace) build(script string) {
	if output, err := n.command("sh", "-ec", script).CombinedOutput(); err != nil {
		n.t.Skipf("it needs veth and NAT in a network namespace: %v: %s", err, output)
	}
}

func (n namespace) shell(script string) string {
	output, err := n.command("sh", "-ec", script).CombinedOutput()
	require.NoError(n.t, err, "%s", output)
	return string(output)
}

const (
	cellularGrid = "[grid]\nfeeders = 1\nrelays = 6\nsites = 1\nseed = 7\nprofile = 'mixed'\nfire_risk = 1\nislands = 0\nties = false\n"
	// The pole's relay and the farm's site are behind the modem.
	cellularMachines = `api = [{machine = "cc1"}, {machine = "cc2", listen = "127.0.0.1:6471"}]
machine = [
	{name = "cc1", host = "192.0.2.1", runs = ["agents"]},
	{name = "cc2", host = "192.0.2.2", runs = ["agents"]},
	{name = "cc3", host = "192.0.2.3", runs = ["agents"]},
	{name = "yard", host = "192.0.2.4", runs = ["field"]},
	{name = "pole", nodes = ["r0.1"], metered = %t},
	{name = "farm", nodes = ["s0"], first_port = 8000},
]
`
	relayProfile = `[profile.relay]
protocol = "dnp3"
select = "analog-output:0"
active = "counter:0"
pickup = ["binary:0"]
local = "binary:1"
pulse = "binary-output:0"
direct = true
`
	secondAPI = "http://127.0.0.1:6471"
	// The modem gives each peer another port, lets in only answers, and counts the pole's bytes both ways.
	modemRules = `table ip modem {
	counter pole {}
	chain leave { type nat hook postrouting priority srcnat; oifname wan masquerade fully-random; }
	chain enter { type filter hook input priority filter; drop; }
	chain pass { type filter hook forward priority filter; iifname wan ct state != established drop; meta l4proto udp ct original proto-src 7001 counter name pole; }
	chain radio { type filter hook prerouting priority raw; }
}`
)

// cellular is a deployment of one feeder, with two machines behind real NAT on a link whose MTU is 1,280.
type cellular struct {
	t                    *testing.T
	dir                  string
	plan                 *plan.Plan
	served               bool
	centre, modem, field namespace
	networks             map[string]namespace
	// builds has the program of each machine that does not run the test's own.
	builds  map[string]string
	running map[string][]*program
	// panel turns the knobs of the pole's relay.
	panel *os.File
}

func newCellular(t *testing.T, layout string, metered bool, mappingLasts time.Duration) *cellular {
	c := &cellular{
		t: t, dir: t.TempDir(), served: layout == "--serve", running: map[string][]*program{},
		centre: newNamespace(t), modem: newNamespace(t), field: newNamespace(t),
	}
	c.wire(mappingLasts)
	c.networks = map[string]namespace{"pole": c.field, "farm": c.field}
	c.launch(fmt.Sprintf(cellularMachines, metered), "pole", "farm", "yard", "cc1", "cc2", "cc3")
	c.awaitAPIs()
	c.ctl("begin", "--all", "--wait", "30s").exits(0)
	return c
}

// launch deploys on an inventory's machines, and starts them and their relays.
func (c *cellular) launch(inventory string, machines ...string) {
	c.deploy(inventory)
	for _, machine := range []string{"yard", "pole"} {
		for _, config := range c.configs(machine, "r") {
			c.emulate(machine, config)
		}
	}
	c.start(machines...)
}

func (c *cellular) wire(mappingLasts time.Duration) {
	c.modem.build(fmt.Sprintf(`ip link add name wan mtu 1280 type veth peer name air mtu 1280 netns %s
		ip link add name lan mtu 1280 type veth peer name cable mtu 1280 netns %s
		ip link set wan up; ip link set lan up; ip address add 203.0.113.1/24 dev lan
		nft '%s'
		cd /proc/sys/net; echo 1 >ipv4/ip_forward
		echo %.0f | tee netfilter/nf_conntrack_udp_timeout netfilter/nf_conntrack_udp_timeout_stream`, c.centre.pid, c.field.pid, modemRules, mappingLasts.Seconds()))
	c.centre.shell("ip link set air up; ip address add 198.51.100.1/24 dev air; for n in 1 2 3 4; do ip address add 192.0.2.$n dev lo; done")
	c.field.shell("ip link set cable up; ip address add 203.0.113.2/24 dev cable; ip route add default via 203.0.113.1")
	c.giveAddress("198.51.100.50")
}

func (c *cellular) giveAddress(address string) {
	c.modem.shell("ip address flush dev wan; ip address add " + address + "/24 dev wan; ip route add default via 198.51.100.1")
}

func (c *cellular) deploy(machines string) {
	t, grid, planFile := c.t, write(c.t, "grid.toml", cellularGrid), filepath.Join(c.dir, plan.FileName)
	start(t, "plan", grid, "--out", c.dir).exits(0)
	var err error
	c.plan, err = plan.Load(planFile)
	require.NoError(t, err)
	text := fmt.Sprintf("version = 1\nprocesses = %q\n", map[bool]string{true: "machine", false: "node"}[c.served]) + machines + relayProfile
	for r, relay := range c.plan.Zones[0].Relays {
		if !relay.IsFuse() {
			text += fmt.Sprintf("[[device]]\nnode = %q\nprofile = 'relay'\naddress = '127.0.0.1:%d'\n", relay.Name, 6000+r)
		}
	}
	start(t, "deploy", planFile, "--grid", grid, "--inventory", write(t, "inventory.toml", text), "--out", filepath.Join(c.dir, "site")).exits(0)
}

func (c *cellular) folder(machine string) string {
	return filepath.Join(c.dir, "site", "machines", machine)
}

func (c *cellular) configs(machine, roles string) map[string]string {
	return deployed.Configs(filepath.Join(c.dir, "site"), machine, "["+roles+"]*")
}

func (c *cellular) command(machine string, args ...string) *exec.Cmd {
	self, err := os.Executable()
	require.NoError(c.t, err)
	return cmp.Or(c.networks[machine], c.centre).command(append([]string{cmp.Or(c.builds[machine], self)}, args...)...)
}

// keep starts a command that runs until it is killed.
func (c *cellular) keep(cmd *exec.Cmd) *program {
	p := startCommand(c.t, cmd)
	c.t.Cleanup(func() { _ = p.Wait() })
	return p
}

func (c *cellular) emulate(machine, config string) {
	knobs, panel, err := os.Pipe()
	require.NoError(c.t, err)
	c.t.Cleanup(func() { _, _ = knobs.Close(), panel.Close() })
	cmd := c.command(machine, "emulate", "relay", "--config", config)
	cmd.Stdin = knobs
	c.keep(cmd).await("listening")
	if machine == "pole" {
		c.panel = panel
	}
}

func (c *cellular) start(machines ...string) {
	for _, machine := range machines {
		run := func(args ...string) {
			c.running[machine] = append(c.running[machine], c.keep(c.command(machine, args...)))
		}
		alone, data := "arso", filepath.Join(c.dir, machine)
		if c.served {
			alone = "o"
			run("serve", c.folder(machine), "--data", data)
		}
		for name, config := range c.configs(machine, alone) {
			run(deployed.Verb(name), config, "--data", filepath.Join(data, name))
		}
	}
}

func (c *cellular) kill(machines ...string) {
	for _, machine := range machines {
		for _, p := range c.running[machine] {
			require.NoError(c.t, p.Process.Kill())
			_ = p.Wait()
		}
		delete(c.running, machine)
	}
}

func (c *cellular) ctl(args ...string) *program {
	return startCommand(c.t, c.command("cc1", append([]string{"ctl", "--token-file", filepath.Join(c.folder("cc1"), "operate.token")}, args...)...))
}

func (c *cellular) read(answer any, args ...string) {
	require.NoError(c.t, json.Unmarshal([]byte(c.ctl(args...).exits(0)), answer))
}

func (c *cellular) eventually(what string, holds func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !holds(); time.Sleep(100 * time.Millisecond) {
		require.True(c.t, time.Now().Before(deadline), "waiting for %s", what)
	}
}

func (c *cellular) awaitAPIs() {
	c.eventually("both APIs", func() bool {
		return c.ctl("utility").Wait() == nil && c.ctl("utility", "--api", secondAPI).Wait() == nil
	})
}

// followed counts the times that a machine's nodes have found the pole at a new address, since they started.
func (c *cellular) followed(machine string) (times int) {
	for _, p := range c.running[machine] {
		times += strings.Count(p.output(), `"machine":"pole"`)
	}
	return times
}

// meter is what the pole has sent and received, with IP and UDP headers.
func (c *cellular) meter() int {
	bytes, err := strconv.Atoi(regexp.MustCompile(`bytes (\d+)`).FindStringSubmatch(c.modem.shell("nft list counter ip modem pole"))[1])
	require.NoError(c.t, err)
	return bytes
}
