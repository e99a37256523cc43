package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
)

// shell runs a line in the unpacked archive, with its programs on the path. Its children end with it.
func (u *upgrade) shell(line string) *program {
	cmd := exec.CommandContext(u.t.Context(), "bash", "-ec", line)
	cmd.Dir, cmd.SysProcAttr = u.dir, &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGTERM}
	cmd.Env = []string{
		"PATH=" + u.dir + ":" + os.Getenv("PATH"), "E=examples/five-machines",
		"EPOCHRELAY_API=http://" + u.hosts + "1:6470", "EPOCHRELAY_TOKEN_FILE=site/machines/control/operate.token",
	}
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	p := startCommand(u.t, cmd)
	u.t.Cleanup(func() { _ = p.Wait() })
	return p
}

// TestTheReleaseRunsTheFiveMachineExample follows docs/deploy.md with nothing but the archive.
func TestTheReleaseRunsTheFiveMachineExample(t *testing.T) {
	sweeptest.Long(t)
	t.Parallel()
	u, dist := &upgrade{t: t, dir: t.TempDir(), hosts: hosttest.Subnet(t)}, t.TempDir()
	startCommand(t, exec.CommandContext(t.Context(), "../../scripts/release", dist, runtime.GOARCH)).exits(0)
	startCommand(t, exec.CommandContext(t.Context(), "tar", "-xzf", dist+"/epochrelay-linux-"+runtime.GOARCH+".tar.gz", "--strip-components=1", "-C", u.dir)).exits(0)
	require.FileExists(t, u.path("docs/reference/commands.md"))
	inventory := u.path("examples/five-machines/inventory.toml")
	u.edit(inventory, "127.0.1.", u.hosts)
	u.edit(inventory, "127.0.0.1:", u.hosts+"4:")
	u.edit(inventory, "[api]", "[api]\nlisten = '"+u.hosts+"1:6470'")

	u.shell("epochrelay plan $E/grid.toml --out plan").exits(0)
	flows := u.shell("epochrelay deploy plan/plan.jsonl.gz --grid $E/grid.toml --inventory $E/inventory.toml --out site --firewall").exits(0)
	require.Contains(t, flows, fmt.Sprintf("\nyard,%[1]s4,7001,depot,%[1]s2,7001,udp\n", u.hosts))
	require.Equal(t, 2*(3+6+4), strings.Count(flows, ",udp\n"), "among agents, between them and the field, and with the API")
	for _, machine := range []string{"control", "depot", "substation", "yard", "farm"} {
		u.shell("exec $E/start.sh site/machines/" + machine + " state")
	}
	require.Contains(t, u.shell("$E/begin.sh site/machines/control state").exits(0), "F1.R2 is commissioned")
	u.shell("for t in F1-to-F2 F2-to-F1; do epochrelay ctl withdraw $t --wait 30s; done").exits(0)
	u.shell("for s in F1.wind1 F1.solar2 F1.solar3 F2.solar1 F2.solar2 F2.battery3; do epochrelay ctl report $s off --wait 30s; done").exits(0)
	leased := func(z shownZone) bool { return z.leases(1) }
	u.await("F1", leased)

	yard := func(order string, status int) string {
		return u.shell("epochrelay-node " + order + " --socket state/yard.socket").exits(status)
	}
	const commission = "epochrelay commission site/machines/yard/r0.1.json --bypassed --data state/r0.1"
	require.Contains(t, u.shell(commission).exits(2), "with that gateway stopped")
	require.Contains(t, u.shell("epochrelay-node agent site/machines/depot/a0.0.json --data alone").exits(2), "run them with serve")
	require.Contains(t, yard("stop r9.9", 2), "no such node")
	yard("stop r0.1", 0)
	u.shell("epochrelay-node reload state/yard.socket").exits(0)
	require.Contains(t, yard("status", 3), "r0.1\tstopped\nr0.2\trunning\n")
	bench := u.shell(commission)
	bench.await("Cut the relay's power")
	u.shell("echo restart 100ms >state/r0.1.knobs").exits(0)
	bench.exits(0)
	yard("start r0.1", 0)

	for _, step := range []string{"announce site yard", "switch site", "retire site"} {
		u.shell("epochrelay keys " + step + "; for s in state/*.socket; do epochrelay-node reload $s; done").exits(0)
	}
	u.await("F1", leased)
	yard("restart 'r1.*'", 0)
	yard("status", 0)
	require.Equal(t, 1, strings.Count(u.read(u.path("state/yard.log")), `"msg":"started","node":"r0.2"`), "a neighbour was restarted")
}

func TestServeTellsSystemdAndOutlivesANodeThatCannotStart(t *testing.T) {
	t.Parallel()
	u := unpack(t, "f9ef0a8", hosttest.Subnet(t))
	systemd, err := net.ListenPacket("unixgram", "@epochrelay-test/"+u.hosts)
	require.NoError(t, err)
	defer func() { require.NoError(t, systemd.Close()) }()
	require.NoError(t, systemd.SetDeadline(time.Now().Add(time.Minute)))
	told := func() string {
		state := make([]byte, 100)
		size, _, err := systemd.ReadFrom(state)
		require.NoError(t, err)
		return string(state[:size])
	}
	require.NoError(t, os.WriteFile(u.path("site/machines/farm/s0.json"), []byte("{"), 0o600))
	self, err := os.Executable()
	require.NoError(t, err)
	require.NoError(t, os.Symlink(self, u.path("epochrelay")))

	serve := u.shell("NOTIFY_SOCKET=" + systemd.LocalAddr().String() + " WATCHDOG_USEC=300000 exec epochrelay serve site/machines/farm --data disks")
	require.Equal(t, []string{"READY=1", "WATCHDOG=1", "WATCHDOG=1"}, []string{told(), told(), told()})
	serve.await(`"msg":"the node cannot start","node":"s0"`)
	serve.await(`"msg":"started","node":"s1"`)
	require.NoError(t, serve.Process.Signal(syscall.SIGHUP))
	serve.await(`"msg":"reloaded","node":"s1"`)
	require.NoError(t, serve.Process.Signal(syscall.SIGTERM))
	serve.exits(0)
	require.Contains(t, u.command("serve ./nowhere --data ./disks").exits(2), "nowhere: no such file")
}
