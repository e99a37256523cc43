package main

import (
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/bench/pool"
	"github.com/epochrelay/epochrelay/bench/rival"
	"github.com/epochrelay/epochrelay/internal/testbed/check"
)

// line is one benchmark: a utility on a network, under a load. Unless it says so, each node has a process.
type line struct {
	name    string
	utility utility
	network network
	// rate is the churn, in changes a second; more holds any other events.
	rate int
	more string
	// kills gives the instants, in a run of some length, at which every leader is killed.
	kills func(random *rand.Rand, length time.Duration) []time.Duration
	// servers gives the events that strike whole servers.
	servers func(*rand.Rand) []string
	// calmFrom, if set, is when a surge should have left no trace.
	calmFrom time.Duration
	length   time.Duration
	// write is how long relays take to switch, if they are slow.
	write time.Duration
	// devices names the protocols by which they are reached, if any.
	devices string
	// served has a process for each machine, as `epochrelay-node serve` does.
	served, crowded bool
	// shows are the measures that it is there for. The first is its headline.
	shows []pool.Name
	// rivalled says that the rival plays it too.
	rivalled bool
	// short marks the lines of the short form.
	short bool
}

// utility is a kind of grid and plan. Those of one name share their plans.
type utility struct {
	name, keys string
	feeders    int
	everyGroup bool
}

var (
	mixed = utility{name: "mixed", feeders: 120, keys: `, profile = "mixed"`}
	// Under a utility's own plan hardly any site moves a relay, so storms are timed with every group.
	plain    = utility{name: "plain", feeders: 120, everyGroup: true}
	every    = utility{name: "every", feeders: 120, keys: `, profile = "mixed"`, everyGroup: true}
	emulated = utility{name: "every", feeders: 120, keys: `, profile = "mixed", obey = "10ms"`, everyGroup: true}
	slow     = utility{name: "slow", feeders: 120, keys: `, profile = "mixed", write_bound = "1100ms"`}
	small    = utility{name: "small", feeders: 12, keys: `, profile = "mixed", fire_risk = 1.0, obey = "10ms"`}
)

// scheme is every line's. Its ordered pairs give relays the most to wait for.
const scheme = "leases"

// planning gives the keys with which it is planned.
func (u utility) planning() string {
	keys := fmt.Sprintf("scheme = %q", scheme)
	if u.everyGroup {
		keys += ", every_group = true"
	}
	return keys
}

// gridSeeds are those of the grids that a line's runs take in turn.
var gridSeeds = [...]int{7, 4177, 6422}

// network is every link, one way.
type network struct {
	delay, jitter time.Duration
	loss          float64
}

var (
	fibre = network{2 * time.Millisecond, time.Millisecond, 0}
	lte   = network{20 * time.Millisecond, 40 * time.Millisecond, 0.01}
	radio = network{200 * time.Millisecond, 250 * time.Millisecond, 0}
)

// In these events, LOAD stands for the time until a second before the end, and FEEDERS for their number.
const (
	fewFaults    = `{kind = "short_circuit", rate = 3, for = "LOAD"}`
	manyFaults   = fewFaults + `, {kind = "short_circuit", rate = 18, during_switch = true, for = "LOAD"}`
	massTrips    = `{kind = "mass_trip", fraction = 0.85, at = "1s", for = "2s", every = "3s"}`
	restorations = `{kind = "restoration", rate = 8, for = "LOAD"}`
	slowLeaders  = `{kind = "slow_disk", target = "leader", count = FEEDERS, delay = "100ms", at = "RANDOM"}`
)

// orders has every fire-risk feeder ordered to fast trip or back at 1 s, and after each gap.
func orders(gap time.Duration) string {
	return fmt.Sprintf(`{kind = "mode", at = "1s", for = "%v", every = "%v"}`, gap, 2*gap)
}

const orderGap = 2 * time.Second

// killsWithin has one kill in a window about each time of an order. Each falls in another part of its window, so that a few runs cover it.
func killsWithin(from, to time.Duration) func(*rand.Rand, time.Duration) []time.Duration {
	return func(random *rand.Rand, length time.Duration) (instants []time.Duration) {
		parts := random.Perm(int(length / orderGap))
		for i, part := range parts {
			share := (float64(part) + random.Float64()) / float64(len(parts))
			instants = append(instants, time.Second+time.Duration(i)*orderGap+from+time.Duration(share*float64(to-from)))
		}
		return instants
	}
}

var (
	storms      = []pool.Name{pool.Name(check.Switching), pool.Name(check.All), pool.Name(check.Save)}
	feeders     = []pool.Name{pool.Name(check.Feeder)}
	permits     = []pool.Name{pool.Name(check.Permit)}
	killedStorm = []pool.Name{pool.Met(check.Switching), pool.Met(check.All)}
)

const second = time.Second

var lines = append([]line{
	{name: "storm", utility: every, network: fibre, rate: 50, more: manyFaults, length: 55 * second, shows: storms, rivalled: true},
	{name: "roomy-storm", utility: plain, network: fibre, rate: 200, more: fewFaults, length: 45 * second, shows: storms, rivalled: true, short: true},
	{name: "feeder", utility: mixed, network: fibre, rate: 50, more: orders(orderGap), length: 10 * second, shows: feeders, rivalled: true, short: true},
	{name: "feeder-kill", utility: mixed, network: fibre, rate: 50, more: orders(orderGap), length: 14 * second, rivalled: true, short: true,
		kills: killsWithin(-10*time.Millisecond, 60*time.Millisecond), shows: []pool.Name{pool.Met(check.Feeder)}},
	{name: "storm-kill", utility: plain, network: fibre, rate: 500, length: 18 * second, kills: killsWithin(0, second/2), shows: killedStorm, rivalled: true, short: true},
	{name: "slow-leader", utility: plain, network: fibre, rate: 500, more: slowLeaders, length: 18 * second, shows: storms, rivalled: true, short: true},
	{name: "mass-trip", utility: plain, network: fibre, more: massTrips, length: 7 * second, shows: storms[:2], rivalled: true, short: true},
	{name: "restoration", utility: mixed, network: fibre, rate: 50, more: restorations, length: 12 * second, shows: permits, rivalled: true, short: true},
	{name: "crowded", utility: mixed, rate: 500, more: orders(orderGap), length: 12 * second, crowded: true, shows: feeders, rivalled: true, short: true},
	// Where links or relays take this long, processes add little to the times, and much to the benchmark's.
	{name: "storm-lte", utility: plain, served: true, network: lte, rate: 200, more: fewFaults, length: 45 * second, shows: storms, rivalled: true},
	{name: "feeder-lte", utility: mixed, served: true, network: lte, rate: 50, more: orders(orderGap), length: 10 * second, shows: feeders, rivalled: true},
	{name: "restoration-lte", utility: mixed, served: true, network: lte, rate: 50, more: restorations, length: 12 * second, shows: permits, rivalled: true},
	{name: "feeder-radio", utility: mixed, served: true, network: radio, rate: 50, more: orders(10 * second), length: 20 * second, shows: feeders, rivalled: true},
	// The checker counts every slow write as blocked.
	{name: "slow-relays", utility: slow, served: true, network: fibre, rate: 50, more: orders(9 * second), write: second, length: 18 * second, rivalled: true,
		shows: []pool.Name{pool.WithBlocked(check.Feeder)}},
	{name: "devices", utility: emulated, network: fibre, rate: 200, more: fewFaults, devices: "mms,dnp3", length: 16 * second, shows: storms[:2], rivalled: true},
	flood(32000),
	// With no delay to play and deployed drivers, these nodes do little of the test bed's work.
	{name: costIdle, utility: small, devices: "dnp3", length: 6 * second},
	{name: costPolled, utility: small, devices: "modbus", length: 6 * second},
	{name: costEpochs, utility: small, devices: "dnp3", rate: 50, length: 6 * second},
	{name: costMoves, utility: small, devices: "dnp3", more: orders(second), length: 6 * second},
}, serverLines...)

const costIdle, costPolled, costEpochs, costMoves = "cost-idle", "cost-polled", "cost-epochs", "cost-moves"

// flood is served, since a process for each node would fill the machine with wake-ups first.
func flood(rate int) line {
	return line{name: fmt.Sprint("flood-", rate), utility: plain, network: fibre, rate: rate, served: true, length: 5 * second, shows: storms, rivalled: true}
}

// tenTimes is too large for most machines, and has no frozen plan. So it is played only when it is named.
var tenTimes = line{name: "ten-times", utility: utility{name: "mixed", feeders: 1200, keys: mixed.keys}, network: fibre,
	rate: 5000, more: orders(orderGap), served: true, length: 12 * second, shows: slices.Concat(feeders, storms[1:], []pool.Name{pool.Met(check.Feeder)})}

// choose returns the lines with these names, or all. Any flood can be named.
func choose(names []string, short bool) (chosen []line, err error) {
	if len(names) == 0 {
		chosen = slices.DeleteFunc(slices.Clone(lines), func(l line) bool { return short && !l.short })
	}
	for _, name := range names {
		if i := slices.IndexFunc(lines, func(l line) bool { return l.name == name }); i >= 0 {
			chosen = append(chosen, lines[i])
		} else if name == tenTimes.name {
			chosen = append(chosen, tenTimes)
		} else if rate, _ := strconv.Atoi(strings.TrimPrefix(name, "flood-")); rate > 0 {
			chosen = append(chosen, flood(rate))
		} else {
			return nil, fmt.Errorf("-only: %q is neither flood-N, %v nor one of %v", name, tenTimes, lines)
		}
	}
	for i := 0; short && i < len(chosen); i++ {
		if chosen[i].network.delay < radio.delay && chosen[i].write == 0 {
			chosen[i].length = min(chosen[i].length, shortLength)
		}
	}
	return chosen, nil
}

const shortLength = 14 * second

// needsMachine reports whether the line is there for what virtual time lacks: cores that run short, or device protocols.
func (l line) needsMachine() bool { return l.crowded || l.devices != "" }

var eventRate = regexp.MustCompile(`rate = [0-9.]+`)

// sized returns the line with another number of feeders, and its rates in proportion. With 0 it stays as it is.
func (l line) sized(feeders int) line {
	if feeders == 0 {
		return l
	}
	share := float64(feeders) / float64(l.utility.feeders)
	l.utility.feeders, l.rate = feeders, int(math.Ceil(share*float64(l.rate)))
	l.more = eventRate.ReplaceAllStringFunc(l.more, func(key string) string {
		rate, _ := strconv.ParseFloat(strings.TrimPrefix(key, "rate = "), 64)
		return fmt.Sprint("rate = ", share*rate)
	})
	return l
}

func (l line) String() string { return l.name }

// tuning is the rival's.
func (l line) tuning() rival.Tuning {
	if l.kills != nil || l.servers != nil || l.more == slowLeaders {
		return rival.Quick
	}
	calm := rival.Calm
	calm.Election += 20 * l.network.delay
	return calm
}

// scenario returns the file of one run. It has no newer key than it needs, so that older checkouts can play it.
// An empty plan leaves the planning to whoever plays it.
func (l line) scenario(seed uint64, grid int, plan string) string {
	random, events, keys := rand.New(rand.NewPCG(seed, 0)), []string{l.more}, l.utility.keys
	if l.rate > 0 {
		events = append(events, fmt.Sprintf(`{kind = "churn", rate = %d, skew = 1.1, for = "%v"}`, l.rate, l.length))
	}
	if l.write > 0 {
		events = append(events, fmt.Sprintf(`{kind = "bad_writes", mode = "slow", delay = "%v", count = %d}`, l.write, l.utility.feeders*40))
	}
	if l.kills != nil {
		for _, at := range l.kills(random, l.length) {
			events = append(events, fmt.Sprintf(`{kind = "kill", target = "leader", count = %d, at = "%v", for = "500ms"}`, l.utility.feeders, at))
		}
	}
	if l.servers != nil {
		events = append(events, l.servers(random)...)
	}
	if plan == "" {
		keys += ", " + l.utility.planning()
	} else {
		keys += fmt.Sprintf(", plan = %q", plan)
	}
	size := l.utility.feeders
	fill := strings.NewReplacer("FEEDERS", fmt.Sprint(size), "LOAD", (l.length - second).String(), "RANDOM", time.Duration(random.Int64N(int64(second))).String())
	return fmt.Sprintf(`name = %q
seed = %d
duration = "%s"
event = [%s]
grid = {feeders = %d, relays = %d, sites = %d, seed = %d%s}
network = {delay = "%s", jitter = "%s", loss = %.2f}
`, l.name, seed, l.length, fill.Replace(strings.TrimPrefix(strings.Join(events, ", "), ", ")),
		size, size*40, size*65/6, grid, keys, l.network.delay, l.network.jitter, l.network.loss)
}
