package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// line is one benchmark: Larkspur on a network, under a load.
type line struct {
	name    string
	network network
	// rate is the churn, in changes a second; more holds any other events.
	rate int
	more string
	// mixed takes the mixed utility, and emulated reaches every device through its protocol.
	mixed, emulated bool
	// everyGroup plans with every group, since under the mixed utility's own plan hardly any site moves a relay.
	everyGroup bool
	// least is the shortest run that means anything.
	least time.Duration
	about subject
	// rival runs it on etcd as well, and older on the other checkouts.
	rival, older bool
	// climb marks the lines, in rising order, that look for the highest rate.
	climb bool
	// sim names a shipped scenario, to be played in virtual time instead.
	sim string
}

// subject says which figures a line is there for.
type subject int

const (
	relays subject = iota
	wholeFeeders
	permits
	cost
	speed
)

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

// quiet is how long before the end the load stops, so that every sample can end.
const quiet = 3 * time.Second

// In these events, LOAD stands for the time until then.
const (
	faults = `{kind = "short_circuit", rate = 3, for = "LOAD"}, {kind = "short_circuit", rate = 18, during_switch = true, for = "LOAD"}`

	killLeaders = `{kind = "kill", target = "leader", count = 120, at = "3s", for = "2s", every = "5s"}`
	massTrip    = `{kind = "mass_trip", fraction = 0.85, at = "2s", for = "6s"}`
	fastTrip    = `{kind = "mode", at = "1s", for = "3s", every = "6s"}`
	// midChange follows each of fastTrip's orders, there and back.
	midChange    = `, {kind = "kill", target = "leader", count = 120, at = "1020ms", for = "1s", every = "3s"}`
	restorations = `{kind = "restoration", rate = 8, for = "LOAD"}`
)

// stormLength gives a storm a hundred moves or more.
const stormLength = 20 * time.Second

var lines = []line{
	{name: "storm", network: fibre, rate: 50, more: faults, least: stormLength, rival: true, older: true},
	{name: "mixed-storm", mixed: true, network: fibre, rate: 50, more: faults},
	{name: "mixed-storm-moves", mixed: true, everyGroup: true, network: fibre, rate: 50, more: faults, least: stormLength},
	{name: "devices", mixed: true, everyGroup: true, network: fibre, rate: 50, more: faults, least: stormLength, emulated: true},
	{name: "feeder", mixed: true, network: fibre, rate: 50, more: fastTrip, about: wholeFeeders, rival: true},
	{name: "feeder-kill", mixed: true, network: fibre, rate: 50, more: fastTrip + midChange, about: wholeFeeders},
	{name: "feeder-lte", mixed: true, network: lte, rate: 50, more: fastTrip, about: wholeFeeders},
	{name: "feeder-radio", mixed: true, network: radio, rate: 50, more: `{kind = "mode", at = "1s", for = "14s"}`, about: wholeFeeders, least: 30 * time.Second},
	{name: "restoration", mixed: true, network: fibre, rate: 50, more: restorations, about: permits},
	{name: "restoration-lte", mixed: true, network: lte, rate: 50, more: restorations, about: permits},
	{name: "leader-kill", network: fibre, rate: 500, more: killLeaders, rival: true},
	{name: "mass-trip", network: fibre, more: massTrip, older: true},
	{name: "busy", network: fibre, rate: 500, older: true},
	{name: "idle", network: fibre, about: cost},
	{name: "sim-idle", sim: "idle", about: cost},
	{name: "sim-lte", sim: "lte", about: cost},
	{name: "sim-storm", sim: "storm", about: speed, older: true},
	climb(8000), climb(16000), climb(32000), climb(64000), climb(128000),
}

func climb(rate int) line {
	return line{name: fmt.Sprint("rate-", rate), network: fibre, rate: rate, rival: true, climb: true}
}

// choose returns the lines with these names, or all. Any rate can be named.
func choose(names []string) (chosen []line, err error) {
	if len(names) == 0 {
		return lines, nil
	}
	for _, name := range names {
		if i := slices.IndexFunc(lines, func(l line) bool { return l.name == name }); i >= 0 {
			chosen = append(chosen, lines[i])
		} else if rate, _ := strconv.Atoi(strings.TrimPrefix(name, "rate-")); rate > 0 {
			chosen = append(chosen, climb(rate))
		} else {
			return nil, fmt.Errorf("-only: %q is neither rate-N nor one of %v", name, lines)
		}
	}
	return chosen, nil
}

func (l line) String() string { return l.name }

// scenario returns the line's scenario file. It has no newer key than it needs, so that older checkouts can play it.
// An empty plan leaves the planning to whoever plays it.
func (l line) scenario(seed uint64, duration time.Duration, plan string) string {
	events, grid := l.more, ""
	if l.rate > 0 {
		events = fmt.Sprintf(`{kind = "churn", rate = %d, skew = 1.1, for = "LOAD"}, %s`, l.rate, l.more)
	}
	if l.mixed {
		grid = `, profile = "mixed"`
	}
	if l.emulated {
		grid += `, obey = "10ms"`
	}
	if plan != "" {
		grid += fmt.Sprintf(", plan = %q", plan)
	}
	duration = max(duration, l.least)
	return fmt.Sprintf(`name = %q
seed = %d
duration = "%s"
event = [%s]
grid = {feeders = 120, relays = 4800, sites = 1300, seed = 7%s}
network = {delay = "%s", jitter = "%s", loss = %.2f}
`, l.name, seed, duration, strings.ReplaceAll(events, "LOAD", (duration-quiet).String()), grid, l.network.delay, l.network.jitter, l.network.loss)
}
