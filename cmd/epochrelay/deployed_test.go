package main

import (
	"bytes"
	"encoding/json"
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

	"github.com/epochrelay/epochrelay/deployed"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
)

const fiveMachines = "../../examples/five-machines"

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

func deployExample(t *testing.T, served bool) *deployment {
	return deployFrom(t, served, fiveMachines, hosttest.Subnet(t), "[aso]")
}

// deployFrom takes the example's folder, its hosts' subnet, and a pattern for the roles that get a process of their own.
func deployFrom(t *testing.T, served bool, example, hosts, roles string) *deployment {
	d := &deployment{
		t: t, served: served, dir: t.TempDir(), running: map[string]*exec.Cmd{}, delays: map[[2]string]time.Duration{},
		client: http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 32}, Timeout: time.Minute},
	}
	d.url = "http://" + hosts + "1:6470"
	text, err := os.ReadFile(filepath.Join(example, "inventory.toml"))
	require.NoError(t, err)
	if !served {
		text = append([]byte("processes = 'node'\n"), text...)
	}
	inventory := write(t, "inventory.toml", strings.NewReplacer("127.0.1.", hosts, "\n[api]", "\n[api]\nlisten = '"+hosts+"1:6470'").Replace(string(text)))
	grid, site := filepath.Join(example, "grid.toml"), filepath.Join(d.dir, "site")
	start(t, "plan", grid, "--out", filepath.Join(d.dir, "plan")).exits(0)
	start(t, "deploy", filepath.Join(d.dir, "plan", "plan.jsonl.gz"), "--grid", grid, "--inventory", inventory, "--out", site).exits(0)
	text, err = os.ReadFile(filepath.Join(site, "machines", "control", "operate.token"))
	require.NoError(t, err)
	d.token = strings.TrimSpace(string(text))
	d.configs = deployed.Configs(site, "*", roles+"*")
	for name, path := range d.configs {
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
	require.NoError(d.t, deployed.Rewire(path, func(peer deployed.Peer, _ bool) error {
		to, err := net.ResolveUDPAddr("udp", peer.Text("address"))
		require.NoError(d.t, err)
		socket, err := net.ListenUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
		require.NoError(d.t, err)
		d.t.Cleanup(func() { _ = socket.Close() })
		go d.forward(socket, to, [2]string{name, peer.Text("node")})
		peer["address"] = socket.LocalAddr().String()
		return nil
	}))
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
	cmd := ownCommand(d.t, deployed.Verb(name), d.configs[name], "--data", filepath.Join(d.dir, name))
	if d.processOf(name) != name {
		cmd = ownCommand(d.t, "serve", filepath.Dir(d.configs[name]), "--data", d.dir)
	}
	_, err := deployed.Start(cmd, d.log(name))
	require.NoError(d.t, err)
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
