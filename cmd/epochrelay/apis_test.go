package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

// desks are two clients, which take calls in turn. Each has both APIs, and prefers its own.
type desks struct {
	*deployment
	lists   [2]string
	clients [2]atomic.Pointer[api.Client]
	calls   atomic.Int64
	relays  map[node.ID]*emulate.Bench
}

// goHome has each client start from its own API again.
func (k *desks) goHome() {
	for i, list := range k.lists {
		client, err := api.NewClient(list, k.token, "")
		require.NoError(k.t, err)
		k.clients[i].Store(client)
	}
}

func (k *desks) call(method, path, body string) (a answer, ok bool) {
	var content any
	if body != "" {
		content = json.RawMessage(body)
	}
	text, err := k.clients[k.calls.Add(1)%2].Load().Do(k.t.Context(), method, "/v1/"+path, content)
	if err == nil {
		err = errors.Join(json.NewDecoder(text).Decode(&a), text.Close())
	}
	return a, err == nil
}

// deployTwoAPIs is deployExample with a second API, and with relays and a fast trip. more has pairs of an old text of the example and a new one.
func deployTwoAPIs(t *testing.T, served bool, more ...string) *desks {
	example, hosts := t.TempDir(), hosttest.Subnet(t)
	urls := [2]string{hosts + "1:6470", hosts + "2:6470"}
	edits := strings.NewReplacer(append(more, "127.0.0.1:", hosts+"4:", "seed = 7", "seed = 10\nprofile = 'mixed'\nfire_risk = 1\nislands = 0\nties = false",
		"[api]\nmachine = \"control\"", fmt.Sprintf("api = [{machine = 'control', listen = %q}, {machine = 'depot', listen = %q}]", urls[0], urls[1]))...)
	for _, name := range []string{"grid.toml", "inventory.toml"} {
		text, err := os.ReadFile(filepath.Join(fiveMachines, name))
		require.NoError(t, errors.Join(err, os.WriteFile(filepath.Join(example, name), []byte(edits.Replace(string(text))), 0o600)))
	}
	d := deployFrom(t, served, example, hosts, "[asor]")
	d.desks = &desks{deployment: d, relays: map[node.ID]*emulate.Bench{}}
	for _, file := range d.configs {
		c, err := nodeconfig.Load(file)
		require.NoError(t, err)
		if c.Relay != nil {
			relay := emulate.NewBench(emulate.SpecFor(*c.Relay), slog.New(slog.DiscardHandler))
			t.Cleanup(relay.Close)
			d.desks.relays[c.Node] = relay
			_, err := relay.Serve(c.Device.Protocol, c.Device.Address, "")
			require.NoError(t, err)
		}
	}
	for i := range urls {
		d.desks.lists[i] = "http://" + urls[i] + ",http://" + urls[1-i]
	}
	d.desks.goHome()
	d.await("every relay", func() bool {
		_, ok := d.call("PUT", "mode", `{"mode": "normal"}`)
		return ok
	})
	return d.desks
}

// modeClients are two that order F1's mode, and one that reads it.
func (h *registers) modeClients(d *deployment) []func(*rand.Rand) {
	order := func(random *rand.Rand) {
		called, fast := h.now(), random.IntN(2)
		_, ok := d.call("PUT", "zones/F1/mode"+h.wait(), fmt.Sprintf(`{"mode": %q}`, []string{plan.Normal, plan.FastTrip}[fast]))
		h.add("mode of F1", called, h.now(), access{true, float64(fast)}, ok)
		time.Sleep(time.Duration(random.Int64N(int64(200 * time.Millisecond))))
	}
	rival := func(random *rand.Rand) {
		if !h.calm.Load() {
			order(random)
		}
	}
	read := func(*rand.Rand) {
		called := h.now()
		if z, ok := d.call("GET", "zones/F1", ""); ok && z.State == "live" {
			h.add("mode of F1", called, h.now(), access{false, number(z.OrderedMode == plan.FastTrip)}, true)
		}
	}
	return []func(*rand.Rand){order, rival, read}
}

// ctl gives an order to one API first, and returns what it printed.
func (k *desks) ctl(first int, verb string, args []string) string {
	token := filepath.Join(filepath.Dir(k.configs["o0"]), "operate.token")
	output, err := ownCommand(k.t, append([]string{"ctl", "--api", k.lists[first], "--token-file", token, "--wait", "30s", verb}, args...)...).CombinedOutput()
	require.NoError(k.t, err, "%s", output)
	return string(output)
}

// loseEach kills, pauses and cuts off each API in turn, just after it has confirmed a hold.
func (k *desks) loseEach() {
	for i, name := range []string{"o0", "o1"} {
		killed, silent, cutOff := k.losses(name)
		for _, loss := range []loss{killed, silent, cutOff} {
			hold := []string{"relay", "F1.R3", "--id", name + loss.how}
			k.ctl(i, "hold", hold)
			loss.begin()
			lost := time.Now()
			require.NotContains(k.t, k.ctl(i, "release", hold), "no such hold")
			took := time.Since(lost)
			k.t.Logf("with %s %s, an order took %v", name, loss.how, took)
			if hosttest.RealClock() {
				require.Less(k.t, took, 2*time.Second)
			}
			loss.end()
			time.Sleep(500 * time.Millisecond)
			k.goHome()
		}
	}
	require.Contains(k.t, k.ctl(0, "release", []string{"relay", "F1.R3", "--id", "never-placed"}), "no such hold")
}

func TestTwoAPIsTakeCrossingOrdersWhileNodesAndAPIsFail(t *testing.T) {
	sweeptest.Long(t)
	inBothLayouts(t, "a process each", func(t *testing.T, layout string) {
		k, h := deployTwoAPIs(t, layout == "--serve"), newRegisters(8)
		d := k.deployment
		requireLinearizable(t, d, h, append(h.clients(d), h.modeClients(d)...), func(random *rand.Rand) {
			k.loseEach()
			d.fail(random)
			k.goHome()
		})
	})
}
