package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var linearRounds = flag.Int("linear.rounds", 1, "how many `times` TestReadsAndOrdersAreLinearizable goes through its failures")

// access is a reading of a register, or an order that sets it.
type access struct {
	write bool
	value float64
}

// registers is a history, by register. An order that failed has no end.
type registers struct {
	mu      sync.Mutex
	started time.Time
	ops     map[string][]porcupine.Operation
}

const endless = math.MaxInt64

func (h *registers) now() int64 { return int64(time.Since(h.started)) }

func (h *registers) add(register string, called, returned int64, a access, ok bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	op := porcupine.Operation{Input: a, Call: called, Return: returned, Output: returned}
	if !ok {
		op.Return = endless
	}
	h.ops[register] = append(h.ops[register], op)
}

// judge checks one register. An order that failed may take effect later, but never after one that
// was given since and confirmed.
func judge(register string, ops []porcupine.Operation) porcupine.CheckResult {
	ops = slices.Clone(ops)
	for i, failed := range slices.Clone(ops) {
		for _, later := range ops {
			if failed.Return == endless && later.Input.(access).write && later.Return == later.Output && later.Call > failed.Output.(int64) {
				ops[i].Return = min(ops[i].Return, later.Return)
			}
		}
	}
	// One that no reading can have seen is taken never to have had any, which spares the checker.
	all := slices.Clone(ops)
	ops = slices.DeleteFunc(ops, func(op porcupine.Operation) bool {
		return op.Return != op.Output && !slices.ContainsFunc(all, func(read porcupine.Operation) bool {
			return read.Input == access{false, op.Input.(access).value} && read.Return > op.Call && read.Call < op.Return
		})
	})
	return porcupine.CheckOperationsTimeout(porcupine.Model{
		Init: func() any { return 0.0 },
		Step: func(state, input, _ any) (bool, any) {
			was, a := state.(float64), input.(access)
			if strings.HasPrefix(register, "epoch") { // it only rises, and also does so by itself
				return a.write || a.value >= was, max(was, a.value)
			}
			return a.write || a.value == was, a.value
		},
	}, ops, time.Minute)
}

// answer has the parts of every answer that the history needs.
type answer struct {
	Name, State          string
	Epoch, Holds, Output float64
	Held, Leads, Stale   bool
	Node                 string
	Term                 uint64
	Zone                 string
	Epochs, Zones        []answer
	Agents, Relays       []answer
	Sites                []answer
}

func (d *deployment) call(method, path, body string) (a answer, ok bool) {
	request, err := http.NewRequestWithContext(d.t.Context(), method, d.url+"/v1/"+path, strings.NewReader(body))
	assert.NoError(d.t, err)
	request.Header.Set("Authorization", "Bearer "+d.token)
	response, err := d.client.Do(request)
	if err != nil {
		return a, false
	}
	defer func() { _ = response.Body.Close() }()
	return a, json.NewDecoder(response.Body).Decode(&a) == nil && response.StatusCode == http.StatusOK
}

func number(b bool) float64 { return map[bool]float64{true: 1}[b] }

const linearSite, linearRelay = "F1.wind1", "F1.R2"

// clients returns what each client does again and again. Two give each kind of order.
func (h *registers) clients(d *deployment) []func() {
	order := func(method, path, body string, value float64, registers ...string) {
		called := h.now()
		a, ok := d.call(method, path+"?wait=700ms", body)
		returned := h.now()
		for _, register := range registers {
			h.add(register, called, returned, access{true, value}, ok)
		}
		for _, e := range a.Epochs {
			h.add("epoch of "+e.Zone, called, returned, access{true, e.Epoch}, true)
		}
	}
	hold := func(path string) func() {
		return func() {
			held := rand.IntN(2)
			order([]string{"DELETE", "PUT"}[held], path+"/hold", "", float64(held), path)
		}
	}
	report := func() {
		output := float64(1+rand.IntN(1000)) / 1000
		order("PUT", "sites/"+linearSite+"/status", fmt.Sprintf(`{"connected": true, "output": %v}`, output), output, "site in its zone", "site at its node")
	}
	read := func(path string, values func(answer) map[string]float64) func() {
		return func() {
			called := h.now()
			if a, ok := d.call("GET", path, ""); ok {
				returned := h.now()
				for register, value := range values(a) {
					h.add(register, called, returned, access{false, value}, true)
				}
			}
		}
	}
	named := func(list []answer, name string) answer {
		return list[slices.IndexFunc(list, func(a answer) bool { return a.Name == name })]
	}
	zone := read("zones/F1", func(z answer) map[string]float64 {
		if z.State != "live" {
			return nil
		}
		return map[string]float64{
			"epoch of F1": z.Epoch, "zones/F1": number(z.Held), "relays/" + linearRelay: number(named(z.Relays, linearRelay).Held),
			"site in its zone": named(z.Sites, linearSite).Output,
		}
	})
	utility := read("utility", func(u answer) map[string]float64 {
		values := map[string]float64{}
		for _, z := range u.Zones {
			if z.State == "live" {
				if values["epoch of "+z.Name] = z.Epoch; z.Name == "F2" {
					values["zones/F2"] = z.Holds
				}
			}
		}
		return values
	})
	site := read("sites/"+linearSite+"?wait=700ms", func(s answer) map[string]float64 { return map[string]float64{"site at its node": s.Output} })
	orders := []func(){hold("zones/F1"), hold("zones/F2"), hold("relays/" + linearRelay), report}
	return slices.Concat(orders, orders, []func(){zone, zone, zone, zone, utility, utility, site})
}

func (d *deployment) leader() (leader string, followers []string) {
	for deadline := time.Now().Add(time.Minute); leader == ""; time.Sleep(20 * time.Millisecond) {
		require.True(d.t, time.Now().Before(deadline), "the zone has no leader")
		z, _ := d.call("GET", "zones/F1", "")
		followers = nil
		for _, agent := range z.Agents {
			if agent.Leads {
				leader = agent.Node
			} else {
				followers = append(followers, agent.Node)
			}
		}
	}
	return leader, followers
}

// fail goes through each failure once, for about a second.
func (d *deployment) fail() {
	wait := func() { time.Sleep(600*time.Millisecond + rand.N(800*time.Millisecond)) }
	pause := func(nodes ...string) {
		d.signal(syscall.SIGSTOP, nodes...)
		wait()
		d.signal(syscall.SIGCONT, nodes...)
	}
	for _, failure := range []func(leader string, followers []string){
		func(leader string, followers []string) { pause(append(followers, leader)...) },
		func(leader string, _ []string) { pause(leader) },
		func(string, []string) { pause("o0") },
		func(leader string, followers []string) { // the API hears only a leader that has been deposed
			d.delay(never, []string{leader, "o0"}, followers)
			wait()
		},
		func(leader string, followers []string) { // and one that wakes up deposed
			d.delay(never, []string{leader, "o0"}, followers)
			pause(leader)
			wait()
		},
		func(leader string, followers []string) { // orders and answers outlive their leader
			d.delay(400*time.Millisecond, []string{"o0"}, []string{leader})
			d.delay(never, []string{leader}, followers)
			wait()
		},
		func(leader string, _ []string) {
			d.signal(syscall.SIGKILL, leader)
			wait()
			d.start(leader)
		},
	} {
		failure(d.leader())
		d.heal()
		time.Sleep(400 * time.Millisecond)
	}
}

// A reading that is called live has all that was confirmed before it began, and each order takes
// effect once, while leaders are paused, cut off, deposed and killed.
func TestReadsAndOrdersAreLinearizable(t *testing.T) {
	d := deployExample(t)
	h := &registers{started: time.Now(), ops: map[string][]porcupine.Operation{}}
	var clients sync.WaitGroup
	over := make(chan struct{})
	stop := sync.OnceFunc(func() {
		close(over)
		clients.Wait()
	})
	defer stop()
	d.leader()
	before, _ := d.call("GET", "zones/F1", "")
	for _, act := range h.clients(d) {
		clients.Go(func() {
			for {
				select {
				case <-over:
					return
				case <-time.After(rand.N(40 * time.Millisecond)):
					act()
				}
			}
		})
	}
	for range *linearRounds {
		d.fail()
	}
	d.leader()
	stop()
	after, _ := d.call("GET", "zones/F1", "")
	require.GreaterOrEqual(t, after.Term, before.Term+3, "leaders were deposed")

	require.Len(t, h.ops, 7)
	for _, register := range slices.Sorted(maps.Keys(h.ops)) {
		ops, counts := h.ops[register], map[string]int{}
		var lastRead int
		for i, op := range ops {
			switch {
			case !op.Input.(access).write:
				counts["readings"], lastRead = counts["readings"]+1, i
			case op.Return == endless:
				counts["failed orders"]++
			default:
				counts["orders"]++
			}
		}
		verdict := judge(register, ops)
		t.Logf("%-16s %-8v %v", register, verdict, counts)
		assert.Equal(t, porcupine.Ok, verdict, register)
		require.Greater(t, min(counts["readings"], counts["orders"]), 10, register)

		ops[lastRead].Input = access{value: -1}
		require.Equal(t, porcupine.Illegal, judge(register, ops), "a forged reading of %s", register)
	}
}
