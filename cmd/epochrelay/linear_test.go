package main

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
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
	reports atomic.Int64
	// wanted is how many there are.
	wanted int
	// calm is set once the failures are over. Orders then wait for their outcome, and none overtakes another.
	calm atomic.Bool
}

const endless = math.MaxInt64

func (h *registers) now() int64 { return int64(time.Since(h.started)) }

// nextOutput is seldom repeated, so that a reading shows which order it saw.
func (h *registers) nextOutput() float64 { return float64(1+h.reports.Add(1)*617%1000) / 1000 }

func (h *registers) wait() string {
	if h.calm.Load() {
		return "?wait=30s"
	}
	return "?wait=700ms"
}

func (h *registers) add(register string, called, returned int64, a access, ok bool) {
	h.mu.Lock()
	defer h.mu.Unlock()
	op := porcupine.Operation{Input: a, Call: called, Return: returned, Output: returned}
	if !ok {
		op.Return = endless
	}
	h.ops[register] = append(h.ops[register], op)
}

// count returns how many of a register's accesses are readings, orders that were confirmed, and orders that failed.
func count(ops []porcupine.Operation) (readings, orders, failed int) {
	for _, op := range ops {
		switch {
		case !op.Input.(access).write:
			readings++
		case op.Return == endless:
			failed++
		default:
			orders++
		}
	}
	return readings, orders, failed
}

// ample reports whether each register has over ten readings, and over ten orders that were confirmed.
func (h *registers) ample() bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, ops := range h.ops {
		if readings, orders, _ := count(ops); min(readings, orders) <= 10 {
			return false
		}
	}
	return len(h.ops) == h.wanted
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
	// Of two like accesses, one that begins and ends no later can always go first. Requiring that
	// spares the checker every other order of them, which would take it minutes.
	slices.SortFunc(ops, func(a, b porcupine.Operation) int { return cmp.Compare(a.Call, b.Call) })
	for i, op := range ops {
		after := i - 1
		for after >= 0 && (ops[after].Input != op.Input || ops[after].Return > op.Return) {
			after--
		}
		ops[i].Output = turn{i, after}
	}
	type state struct {
		value float64
		taken *big.Int
	}
	return porcupine.CheckOperationsTimeout(porcupine.Model{
		Init:  func() any { return state{0, new(big.Int)} },
		Equal: func(a, b any) bool { return a.(state).value == b.(state).value },
		Step: func(before, input, output any) (bool, any) {
			was, a, turn := before.(state), input.(access), output.(turn)
			if turn.after >= 0 && was.taken.Bit(turn.after) == 0 {
				return false, was
			}
			taken := new(big.Int).SetBit(was.taken, turn.own, 1)
			if strings.HasPrefix(register, "epoch") { // it only rises, and also does so by itself
				return a.write || a.value >= was.value, state{max(was.value, a.value), taken}
			}
			return a.write || a.value == was.value, state{a.value, taken}
		},
	}, ops, time.Minute)
}

// turn numbers an access, and the one that goes before it, or is -1.
type turn struct{ own, after int }

// answer has the parts of every answer that the history needs.
type answer struct {
	Name, State          string
	Epoch, Holds, Output float64
	Held, Leads, Stale   bool
	Out                  bool
	Ready                int `json:"agents_ready"`
	Node                 string
	Term                 uint64
	Zone                 string
	OrderedMode          string `json:"ordered_mode"`
	Epochs, Zones        []answer
	Agents, Relays       []answer
	Sites                []answer
}

// call gives an order as a script does: it repeats it with the ticket of the refusal.
func (d *deployment) call(method, path, body string) (a answer, ok bool) {
	if d.desks != nil {
		return d.desks.call(method, path, body)
	}
	a, status, ticket := d.send(method, path, body, "")
	if method != http.MethodGet && status == http.StatusConflict {
		a, status, _ = d.send(method, path, body, ticket)
	}
	return a, status == http.StatusOK
}

func (d *deployment) send(method, path, body, ticket string) (a answer, status int, next string) {
	request, err := http.NewRequestWithContext(d.t.Context(), method, d.url+"/v1/"+path, strings.NewReader(body))
	assert.NoError(d.t, err)
	request.Header.Set("Authorization", "Bearer "+d.token)
	request.Header.Set("Epochrelay-Ticket", ticket)
	response, err := d.client.Do(request)
	if err != nil {
		return a, 0, ""
	}
	defer func() { _ = response.Body.Close() }()
	if json.NewDecoder(response.Body).Decode(&a) != nil {
		return a, 0, ""
	}
	return a, response.StatusCode, response.Header.Get("Epochrelay-Ticket")
}

func number(b bool) float64 { return map[bool]float64{true: 1}[b] }

const linearSite, linearRelay = "F1.wind1", "F1.R2"

// clients returns what each client does again and again. Two give each kind of order.
func (h *registers) clients(d *deployment) []func(*rand.Rand) {
	order := func(method, path, body string, value float64, registers ...string) bool {
		called := h.now()
		path, id, _ := strings.Cut(path, "?")
		a, ok := d.call(method, path+"?"+id+"&"+strings.TrimPrefix(h.wait(), "?"), body)
		returned := h.now()
		for _, register := range registers {
			h.add(register, called, returned, access{true, value}, ok)
		}
		for _, e := range a.Epochs {
			h.add("epoch of "+e.Zone, called, returned, access{true, e.Epoch}, true)
		}
		return ok
	}
	// A thing's clients share one hold. Its id is spent by a release, so they take the next once none of them has an order open.
	hold := func(path string) func(*rand.Rand) {
		var open sync.RWMutex
		job := 0
		give := func(held int) bool {
			return order([]string{"DELETE", "PUT"}[held], fmt.Sprint(path, "/hold?id=", job), "", float64(held), path)
		}
		return func(random *rand.Rand) {
			held := random.IntN(2)
			open.RLock()
			give(held)
			open.RUnlock()
			if held == 0 {
				open.Lock()
				defer open.Unlock()
				if give(0) {
					job++
				}
			}
		}
	}
	report := func(*rand.Rand) {
		output := h.nextOutput()
		order("PUT", "sites/"+linearSite+"/status", fmt.Sprintf(`{"connected": true, "output": %v}`, output), output, "site in its zone", "site at its node")
	}
	read := func(path string, values func(answer) map[string]float64) func(*rand.Rand) {
		return func(*rand.Rand) {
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
	orders := []func(*rand.Rand){hold("zones/F1"), hold("zones/F2"), hold("relays/" + linearRelay), report}
	var rivals []func(*rand.Rand)
	for _, order := range orders {
		rivals = append(rivals, func(random *rand.Rand) {
			if !h.calm.Load() {
				order(random)
			}
		})
	}
	return slices.Concat(orders, rivals, []func(*rand.Rand){zone, zone, zone, zone, utility, utility, site})
}

// leader waits for F1 to be live under a leader.
func (d *deployment) leader() (leader string, followers []string, term uint64) {
	d.await("a leader", func() bool {
		z, _ := d.call("GET", "zones/F1", "")
		leader, followers, term = "", nil, z.Term
		for _, agent := range z.Agents {
			if agent.Leads {
				leader = agent.Node
			} else {
				followers = append(followers, agent.Node)
			}
		}
		return leader != "" && z.State == "live"
	})
	return leader, followers, term
}

// fail goes through each failure once, for about a second. A leader that is cut off stays so until it is deposed.
func (d *deployment) fail(random *rand.Rand) {
	var (
		leader    string
		followers []string
		term      uint64
	)
	wait := func() { time.Sleep(600*time.Millisecond + time.Duration(random.Int64N(int64(800*time.Millisecond)))) }
	depose := func() {
		wait()
		d.await("a successor", func() bool { return d.elected(followers, term) })
	}
	pause := func(nodes ...string) {
		d.signal(syscall.SIGSTOP, nodes...)
		wait()
		d.signal(syscall.SIGCONT, nodes...)
	}
	for _, failure := range []func(){
		func() { pause(append(followers, leader)...) },
		func() { pause(leader) },
		func() { pause("o0") },
		func() { // the API hears only a leader that has been deposed
			d.delay(never, []string{leader, "o0"}, followers)
			depose()
		},
		func() { // and one that wakes up deposed
			d.delay(never, []string{leader, "o0"}, followers)
			pause(leader)
			depose()
		},
		func() { // orders and answers outlive their leader
			d.delay(400*time.Millisecond, []string{"o0"}, []string{leader})
			d.delay(never, []string{leader}, followers)
			depose()
		},
		func() {
			d.signal(syscall.SIGKILL, leader)
			_ = d.process(leader).Wait()
			wait()
			d.start(leader)
		},
	} {
		leader, followers, term = d.leader()
		failure()
		d.heal()
		time.Sleep(400 * time.Millisecond)
	}
}

// A reading that is called live has all that was confirmed before it began, and each order takes
// effect once, while leaders are paused, cut off, deposed and killed.
func TestReadsAndOrdersAreLinearizable(t *testing.T) {
	sweeptest.Long(t)
	for layout, served := range map[string]bool{"each": false, "served": true} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			d, h := deployExample(t, served), newRegisters(7)
			requireLinearizable(t, d, h, h.clients(d), d.fail)
		})
	}
}

func newRegisters(wanted int) *registers {
	return &registers{started: time.Now(), ops: map[string][]porcupine.Operation{}, wanted: wanted}
}

func requireLinearizable(t *testing.T, d *deployment, h *registers, acts []func(*rand.Rand), fail func(*rand.Rand)) {
	var clients sync.WaitGroup
	over := make(chan struct{})
	stop := sync.OnceFunc(func() {
		close(over)
		clients.Wait()
	})
	defer stop()
	_, _, before := d.leader()
	for i, act := range acts {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(1, uint64(i)))
			for {
				select {
				case <-over:
					return
				case <-time.After(time.Duration(random.Int64N(int64(40 * time.Millisecond)))):
					act(random)
				}
			}
		})
	}
	random := rand.New(rand.NewPCG(2, 0))
	for range *linearRounds {
		fail(random)
	}
	_, _, after := d.leader()
	if !hosttest.RealClock() { // a busy machine gets less done amid the failures
		h.calm.Store(true)
		d.await("enough readings and orders", h.ample)
	}
	stop()
	require.GreaterOrEqual(t, after, before+3, "leaders were deposed")

	for _, register := range slices.Sorted(maps.Keys(h.ops)) {
		ops := h.ops[register]
		readings, orders, failed := count(ops)
		verdict := judge(register, ops)
		t.Logf("%-16s %-8v %d readings, %d orders, %d that failed", register, verdict, readings, orders, failed)
		assert.Equal(t, porcupine.Ok, verdict, register)

		for i, op := range slices.Backward(ops) {
			if !op.Input.(access).write {
				ops[i].Input = access{value: -1}
				break
			}
		}
		require.Equal(t, porcupine.Illegal, judge(register, ops), "a forged reading of %s", register)
	}
	require.True(t, h.ample(), "too few readings or orders")
}

// Orders that failed may have taken effect in any order, and an outage leaves dozens.
func TestTheJudgeIsNotSwampedByFailedOrders(t *testing.T) {
	history := func(last ...float64) []porcupine.Operation {
		h := &registers{ops: map[string][]porcupine.Operation{}}
		for i := range int64(60) {
			h.add("hold", 2*i, 2*i+1, access{true, float64(i % 2)}, false)
		}
		h.add("hold", 200, 201, access{false, 1}, true)
		h.add("hold", 202, 203, access{false, 0}, true)
		h.add("hold", 204, 205, access{true, 1}, true)
		for i, value := range last {
			h.add("hold", int64(206+2*i), int64(207+2*i), access{false, value}, true)
		}
		return h.ops["hold"]
	}
	require.Equal(t, porcupine.Ok, judge("hold", history(1, 1)))
	require.Equal(t, porcupine.Illegal, judge("hold", history(1, 0)), "none takes effect after a later order is confirmed")
}
