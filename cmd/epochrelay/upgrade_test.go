package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/deployed"
	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
)

// upgrade is a whole deployment as an earlier version left it, unpacked from testdata. Its keys guard nothing else.
type upgrade struct {
	t          *testing.T
	dir, hosts string
	running    map[string]*program
}

// sampleHosts is the block of addresses in which the samples were made.
const sampleHosts = "127.201.7."

// unpack moves the deployment to a block of addresses.
func unpack(t *testing.T, version, hosts string) *upgrade {
	u := &upgrade{t, t.TempDir(), hosts, map[string]*program{}}
	said, err := exec.CommandContext(t.Context(), "tar", "-xzf", "testdata/"+version+".tar.gz", "--no-same-owner", "-C", u.dir).CombinedOutput()
	require.NoError(t, err, "%s", said)
	for _, path := range append(u.glob("site/machines/*/*.json"), u.path("inventory.toml")) {
		u.edit(path, sampleHosts, u.hosts)
	}
	return u
}

func (u *upgrade) path(name string) string { return filepath.Join(u.dir, name) }

func (u *upgrade) glob(pattern string) []string {
	found, _ := filepath.Glob(u.path(pattern))
	return found
}

func (u *upgrade) read(path string) string {
	text, err := os.ReadFile(path)
	require.NoError(u.t, err)
	return string(text)
}

func (u *upgrade) edit(path, old, fresh string) {
	require.NoError(u.t, os.WriteFile(path, []byte(strings.ReplaceAll(u.read(path), old, fresh)), 0o600))
}

// command takes a line in which ./ is the folder, and $API the flags that reach its API.
func (u *upgrade) command(line string) *program {
	line = strings.ReplaceAll(line, "$API", "--api http://"+u.hosts+"1:6470 --token-file ./site/machines/control/operate.token")
	return start(u.t, strings.Fields(strings.ReplaceAll(line, "./", u.dir+"/"))...)
}

func (u *upgrade) stop(pattern string) {
	for name, p := range u.running {
		if matches, _ := filepath.Match(pattern, name); matches {
			require.NoError(u.t, p.Process.Signal(syscall.SIGTERM))
			_ = p.Wait()
			delete(u.running, name)
		}
	}
}

func (u *upgrade) restart(pattern string) {
	u.stop(pattern)
	for name, config := range deployed.Configs(u.path("site"), "*", pattern) {
		u.running[name] = u.command(deployed.Verb(name) + " --data ./disks/" + name + " " + config)
	}
}

// serve takes the manual's step to a process for each machine.
func (u *upgrade) serve(planned string) {
	placed := u.glob("site/machines/*/*.json")
	u.edit(u.path("inventory.toml"), "version = 1", "version = 1\nprocesses = 'machine'")
	said := u.command("deploy ./" + planned + "/plan.jsonl.gz --out ./site --grid ./grid.toml --inventory ./inventory.toml").exits(0)
	require.Contains(u.t, said, "there is now a process for each machine")
	require.Equal(u.t, placed, u.glob("site/machines/*/*.json"))
	u.stop("[arso]*")
	for _, folder := range u.glob("site/machines/*") {
		u.running["machine-"+filepath.Base(folder)] = u.command("serve --data ./disks " + folder)
	}
	u.restart("o0")
}

// load puts each relay's emulator on the settings in its gateway's folder, and returns where to turn its knobs.
func (u *upgrade) load() map[string]*os.File {
	u.stop("device-r*")
	knobs := map[string]*os.File{}
	for name, config := range deployed.Configs(u.path("site"), "yard", "r*") {
		in, out, err := os.Pipe()
		require.NoError(u.t, err)
		u.t.Cleanup(func() { _, _ = in.Close(), out.Close() })
		u.running["device-"+name], knobs[name] = startReading(u.t, in, "emulate", "relay", "--config", config), out
	}
	return knobs
}

type shownZone struct {
	Epoch  uint64
	Mode   string
	Holds  json.RawMessage `json:"hold_list"`
	Relays []struct {
		Group, Default int
		Local          bool
		Commissioning  string
		Why            struct{ Code string }
	}
}

func (z shownZone) leases(relay int) bool {
	return z.Relays[relay].Group != 0 && z.Relays[relay].Group < z.Relays[relay].Default
}

func (u *upgrade) await(zone string, holds func(shownZone) bool) (z shownZone) {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(200 * time.Millisecond) {
		p := u.command("ctl $API show zone " + zone)
		if z = (shownZone{}); p.Wait() == nil && strings.Contains(p.output(), `"state": "live"`) && json.Unmarshal([]byte(p.output()), &z) == nil && holds(z) {
			return z
		}
		require.True(u.t, time.Now().Before(deadline), p.output())
	}
}

// requireKept waits for F1's head to rest on its default for a reason, and checks the log, the holds and the record.
func (u *upgrade) requireKept(why string, after uint64) (epoch uint64) {
	f1 := u.await("F1", func(z shownZone) bool { return z.Relays[0].Why.Code == why && z.Relays[0].Group == z.Relays[0].Default })
	require.Greater(u.t, f1.Epoch, after)
	require.Less(u.t, f1.Epoch, after+1000, "the log goes on, and is not begun again")
	require.JSONEq(u.t, `[{"id": "26a414c0", "site": "F2.solar2", "by": "", "reason": ""}, {"id": "26a414c0", "relay": "F1.R4", "by": "", "reason": ""}]`, string(f1.Holds))
	u.await("F2", func(z shownZone) bool { return z.Relays[0].Why.Code == "held" })
	u.requireRecord("F1.R1", "answers")
	return f1.Epoch
}

// requireRecord requires the two answers in a folder, which the earlier version gave. Each is named for its time.
func (u *upgrade) requireRecord(relay, folder string) {
	answers := u.glob(folder + "/*")
	require.Len(u.t, answers, 2)
	for _, answer := range answers {
		var then, now map[string]any
		require.NoError(u.t, json.Unmarshal([]byte(u.read(answer)), &then))
		require.NoError(u.t, json.Unmarshal([]byte(u.command("ctl $API record "+relay+" "+filepath.Base(answer)).exits(0)), &now))
		require.Equal(u.t, true, now["unsigned"])
		delete(now, "unsigned") // answers have gained these two keys
		delete(now, "ordered_mode")
		if then["mode"] == "fast-trip" {
			then["doubt"] = "an earlier release recorded that mode, and did not say whether a relay was bypassed"
		}
		require.Equal(u.t, then, now)
		feeder, _, _ := strings.Cut(relay, ".")
		rows := strings.Split(u.command("ctl $API history --csv --zone "+feeder+" --from "+filepath.Base(answer)).exits(0), "\n")
		require.Regexp(u.t, `,unknown,unknown,+"the record is not signed`, rows[1])
	}
}

// TestADeploymentOfTheFirstReleaseIsUpgraded follows the changelog. The sample is the five-machine example with two
// inverters, stopped with relays on lease, F1 at epoch 24, and holds on F1.R4, F2 and F2.solar2.
func TestADeploymentOfTheFirstReleaseIsUpgraded(t *testing.T) {
	sweeptest.Long(t)
	t.Parallel()
	u := unpack(t, "af57824", hosttest.Subnet(t))
	defer u.stop("*")
	for _, port := range []string{"6601", "6603"} {
		u.running["device-"+port] = u.command("emulate inverter --modbus " + u.hosts + "9:" + port)
	}
	u.load()
	u.restart("[arso]*")
	epoch := u.requireKept("old_plan", 24)

	const where = " --grid ./grid.toml --inventory ./inventory.toml"
	key := u.read(u.path("site/keys/r0.0.key"))
	u.command("deploy ./plan/plan.jsonl.gz --out ./site" + where).exits(0)
	require.Equal(t, key, u.read(u.path("site/machines/yard/r0.0.key")))
	u.restart("[arso]*")
	epoch = u.requireKept("old_plan", epoch)

	u.edit(u.path("grid.toml"), "gateway = 'watchdog'", "type = 'default'")
	u.edit(u.path("inventory.toml"), `watchdog = "holding:1"`, "pulse = 'coil:0'\nlocal = 'discrete:1'\ndirect = true\narm = 'coil:100'\nwas_leased = 'discrete:34'")
	u.command("verify ./grid.toml --groups ./plan/groups.csv").exits(1)
	u.command("plan ./grid.toml --out ./next --after ./plan/plan.jsonl.gz --after-grid ./grid.toml").exits(0)
	steps := u.command("rollout begin ./site --from ./plan/plan.jsonl.gz --to ./next/plan.jsonl.gz" + where).exits(0)
	require.Contains(t, steps, "F1.R1 can trip on cold load", "what is wrong with the running plan is named, and does not bar leaving it")
	var knobs map[string]*os.File
	var loaded string
	for line := range strings.Lines(steps) {
		var number int
		var step string
		if _, err := fmt.Sscanf(line, "%d. %s", &number, &step); err != nil {
			continue
		}
		u.command("rollout step $API --wait 1m ./site " + strconv.Itoa(number) + loaded).exits(0)
		loaded = ""
		if step == "load-relays," {
			loaded = " --loaded r*" // its profile reads no stamp, so the operator answers for each
		}
		for name := range u.running {
			if !strings.HasPrefix(name, "device") && len(u.glob("site/machines/*/"+name+".json")) == 0 {
				u.stop(name)
			}
		}
		if step == "change-sites," {
			knobs = u.load()
			u.restart("[rso]*")
		}
	}
	u.restart("a*")
	u.requireKept("not_commissioned", epoch)

	u.stop("r0.[012]")
	benches := map[string]*program{}
	for _, name := range []string{"r0.0", "r0.1", "r0.2"} {
		benches[name] = u.command("commission $API --bypassed --data ./disks/" + name + " ./site/machines/yard/" + name + ".json")
	}
	for _, name := range []string{"r0.0", "r0.1", "r0.2"} { // the order in which their timers run out
		benches[name].await("Cut the relay's power")
		_, err := fmt.Fprintln(knobs[name], "restart 100ms")
		require.NoError(t, err)
	}
	for _, bench := range benches {
		bench.exits(0)
	}
	u.restart("r0.[012]")
	u.requireAdapting()

	u.serve("next")
	u.await("F2", func(z shownZone) bool { return z.Relays[0].Why.Code == "held" })
	u.requireAdapting() // so the passes still count
	u.requireRecord("F1.R1", "answers")
}

func (u *upgrade) requireAdapting() {
	for _, order := range []string{"withdraw F1-to-F2", "withdraw F2-to-F1", "report F1.wind1 off", "report F1.solar3 off", "report F2.battery3 off"} {
		u.command("ctl $API " + order + patiently()).exits(0)
	}
	u.await("F1", func(z shownZone) bool { return z.leases(0) })
}
