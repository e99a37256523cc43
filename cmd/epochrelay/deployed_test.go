package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
)

var (
	otherProgram = flag.String("linear.program", "", "deploy this `executable`, such as an earlier release")
	otherExample = flag.String("linear.example", "../../examples/five-machines", "the `folder` with that program's five-machine example")
)

// never is the delay of a link that is cut.
const never = time.Hour

// deployment is the five-machine example's agents, sites and API as processes. Each datagram goes
// through the test, which can delay or drop it.
type deployment struct {
	t          *testing.T
	dir        string
	url, token string
	client     http.Client
	configs    map[string]string
	// served says that a machine's nodes share a process. running goes by the name of the process.
	served  bool
	running map[string]*exec.Cmd
	mu      sync.Mutex
	delays  map[[2]string]time.Duration
	// desks is set if there are two APIs.
	desks *desks
}

func (d *deployment) command(args ...string) *exec.Cmd {
	self, err := os.Executable()
	require.NoError(d.t, err)
	cmd := exec.CommandContext(d.t.Context(), cmp.Or(*otherProgram, self), args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd
}

func deployExample(t *testing.T, served bool) *deployment {
	return deployFrom(t, served, *otherExample, hosttest.Subnet(t), "[aso]")
}

// deployFrom takes the example's folder, its hosts' subnet, and a pattern for the roles that get a process of their own.
func deployFrom(t *testing.T, served bool, example, hosts, roles string) *deployment {
	d := &deployment{
		t: t, served: served, dir: t.TempDir(), configs: map[string]string{}, running: map[string]*exec.Cmd{}, delays: map[[2]string]time.Duration{},
		client: http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 32}, Timeout: time.Minute},
	}
	d.url = "http://" + hosts + "1:6470"
	text, err := os.ReadFile(filepath.Join(example, "inventory.toml"))
	require.NoError(t, err)
	if !served && *otherProgram == "" {
		text = append([]byte("processes = 'node'\n"), text...)
	}
	inventory := write(t, "inventory.toml", strings.NewReplacer("127.0.1.", hosts, "\n[api]", "\n[api]\nlisten = '"+hosts+"1:6470'").Replace(string(text)))
	grid, site := filepath.Join(example, "grid.toml"), filepath.Join(d.dir, "site")
	for _, args := range [][]string{
		{"plan", grid, "--out", filepath.Join(d.dir, "plan")},
		{"deploy", filepath.Join(d.dir, "plan", "plan.jsonl.gz"), "--grid", grid, "--inventory", inventory, "--out", site},
	} {
		output, err := d.command(args...).CombinedOutput()
		require.NoError(t, err, "%s", output)
	}
	text, err = os.ReadFile(filepath.Join(site, "machines", "control", "operate.token"))
	require.NoError(t, err)
	d.token = strings.TrimSpace(string(text))
	configs, _ := filepath.Glob(filepath.Join(site, "machines", "*", roles+"[0-9]*.json"))
	for _, path := range configs {
		name := strings.TrimSuffix(filepath.Base(path), ".json")
		d.configs[name] = path
		d.interpose(name, path)
	}
	for name := range d.configs {
		if d.process(name) == nil {
			d.start(name)
		}
	}
	d.await("the API", func() bool {
		_, ok := d.call("GET", "utility", "")
		return ok
	})
	d.call("PUT", "begin?wait=30s", `{"all": true}`)
	return d
}

// interpose points a node at a socket of the test's for each of its peers.
func (d *deployment) interpose(name, path string) {
	text, err := os.ReadFile(path)
	require.NoError(d.t, err)
	var config map[string]json.RawMessage
	var peers []map[string]any
	require.NoError(d.t, json.Unmarshal(text, &config))
	require.NoError(d.t, json.Unmarshal(config["peers"], &peers))
	if config["apis"] != nil {
		var apis struct{ Peers []map[string]any }
		text, err := os.ReadFile(filepath.Join(filepath.Dir(path), "api.peers"))
		require.NoError(d.t, errors.Join(err, json.Unmarshal(text, &apis)))
		peers = append(peers, apis.Peers...)
		delete(config, "apis")
	}
	for _, peer := range peers {
		other := fmt.Sprint(peer["node"])
		to, err := net.ResolveUDPAddr("udp", fmt.Sprint(peer["address"]))
		require.NoError(d.t, err)
		socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(d.t, err)
		d.t.Cleanup(func() { _ = socket.Close() })
		peer["address"] = socket.LocalAddr().String()
		go d.forward(socket, to, [2]string{name, other})
	}
	config["peers"], err = json.Marshal(peers)
	require.NoError(d.t, err)
	text, err = json.Marshal(config)
	require.NoError(d.t, errors.Join(err, os.WriteFile(path, text, 0o600)))
}

func (d *deployment) forward(socket *net.UDPConn, to *net.UDPAddr, link [2]string) {
	for buffer := make([]byte, 2048); ; {
		n, err := socket.Read(buffer)
		if err != nil {
			return
		}
		d.mu.Lock()
		delay := d.delays[link]
		d.mu.Unlock()
		datagram := bytes.Clone(buffer[:n])
		if send := func() { _, _ = socket.WriteToUDP(datagram, to) }; delay == 0 {
			send()
		} else if delay < never {
			time.AfterFunc(delay, send)
		}
	}
}

// delay sets that of the links between two groups of nodes, both ways.
func (d *deployment) delay(delay time.Duration, these, those []string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, a := range these {
		for _, b := range those {
			d.delays[[2]string{a, b}], d.delays[[2]string{b, a}] = delay, delay
		}
	}
}

func (d *deployment) heal() {
	d.mu.Lock()
	defer d.mu.Unlock()
	clear(d.delays)
}

// processOf names the process of a node.
func (d *deployment) processOf(name string) string {
	if d.served && name[0] != 'o' {
		return filepath.Base(filepath.Dir(d.configs[name]))
	}
	return name
}

func (d *deployment) process(name string) *exec.Cmd { return d.running[d.processOf(name)] }

// start starts the process of a node.
func (d *deployment) start(name string) {
	cmd := d.command(map[byte]string{'a': "agent", 's': "site", 'r': "relay", 'o': "api"}[name[0]], d.configs[name], "--data", filepath.Join(d.dir, name))
	if d.processOf(name) != name {
		cmd = d.command("serve", filepath.Dir(d.configs[name]), "--data", d.dir)
	}
	log, err := os.OpenFile(d.log(name), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	require.NoError(d.t, err)
	cmd.Stderr = log
	require.NoError(d.t, errors.Join(cmd.Start(), log.Close()))
	d.running[d.processOf(name)] = cmd
	d.t.Cleanup(func() { _ = cmd.Wait() })
}

func (d *deployment) log(name string) string { return filepath.Join(d.dir, d.processOf(name)+".log") }

// elected reports whether any of some agents has logged its election in a later term.
func (d *deployment) elected(agents []string, after uint64) bool {
	for _, agent := range agents {
		text, err := os.ReadFile(d.log(agent))
		require.NoError(d.t, err)
		for line := range bytes.Lines(text) {
			var entry struct {
				Msg, Node string
				Term      uint64
			}
			if json.Unmarshal(line, &entry) == nil && entry.Msg == "elected" && entry.Node == agent && entry.Term > after {
				return true
			}
		}
	}
	return false
}

func (d *deployment) await(what string, holds func() bool) {
	d.t.Helper()
	for deadline := time.Now().Add(time.Minute); !holds(); time.Sleep(20 * time.Millisecond) {
		require.True(d.t, time.Now().Before(deadline), "waiting for %s", what)
	}
}

func (d *deployment) signal(signal syscall.Signal, names ...string) {
	for _, name := range names {
		require.NoError(d.t, d.process(name).Process.Signal(signal))
	}
}
