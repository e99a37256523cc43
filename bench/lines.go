package main

import (
	"fmt"
	"slices"
	"time"
)

// line is one benchmark: Larkspur on a network, under a load.
type line struct {
	name    string
	network network
	// rate is the churn, in changes a second; more holds any other events.
	rate int
	more string
	// pack is how many relays and sites share a process; 0 leaves it to the flag.
	pack int
	// rival runs it on etcd as well.
	rival bool
	// climb marks the lines, in rising order, that look for the highest rate.
	climb bool
	// sim names a shipped scenario, to be timed in virtual time instead.
	sim string
}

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

const (
	// quiet is how long before the end the load stops, so that every sample can end.
	quiet = 3 * time.Second

	killLeaders = `{kind = "kill", target = "leader", count = 120, at = "3s", for = "2s", every = "5s"}`
	massTrip    = `{kind = "mass_trip", fraction = 0.45, at = "2s", for = "6s"}`
)

var lines = []line{
	{name: "storm", network: fibre, rate: 50, rival: true},
	{name: "loopback", rate: 50, rival: true},
	{name: "rate-500", network: fibre, rate: 500, rival: true, climb: true},
	{name: "rate-1000", network: fibre, rate: 1000, rival: true, climb: true},
	{name: "rate-2000", network: fibre, rate: 2000, rival: true, climb: true},
	{name: "rate-4000", network: fibre, rate: 4000, rival: true, climb: true},
	{name: "rate-8000", network: fibre, rate: 8000, rival: true, climb: true},
	{name: "rate-16000", network: fibre, rate: 16000, rival: true, climb: true},
	{name: "rate-32000", network: fibre, rate: 32000, rival: true, climb: true},
	{name: "rate-64000", network: fibre, rate: 64000, rival: true, climb: true},
	{name: "leader-kill", network: fibre, rate: 500, more: killLeaders, rival: true},
	{name: "mass-trip", network: fibre, more: massTrip},
	{name: "lte", network: lte, rate: 50},
	{name: "radio", network: radio, rate: 50},
	{name: "idle", network: fibre},
	{name: "idle-packed", network: fibre, pack: 1000},
	{name: "sim-storm", sim: "storm"},
}

// choose returns the lines with these names, or all.
func choose(names []string) (chosen []line, err error) {
	var known []string
	for _, l := range lines {
		if known = append(known, l.name); len(names) == 0 || slices.Contains(names, l.name) {
			chosen = append(chosen, l)
		}
	}
	for _, name := range names {
		if !slices.Contains(known, name) {
			return nil, fmt.Errorf("-only: %q is not one of %v", name, known)
		}
	}
	return chosen, nil
}

// scenario returns the line's scenario file.
func (l line) scenario(seed uint64, duration time.Duration) string {
	events := l.more
	if l.rate > 0 {
		events = fmt.Sprintf(`{kind = "churn", rate = %d, skew = 1.1, for = "%s"}, %s`, l.rate, duration-quiet, l.more)
	}
	return fmt.Sprintf(`name = %q
seed = %d
duration = "%s"
event = [%s]
grid = {feeders = 120, relays = 4800, sites = 1300, seed = 7}
network = {delay = "%s", jitter = "%s", loss = %.2f}
`, l.name, seed, duration, events, l.network.delay, l.network.jitter, l.network.loss)
}
