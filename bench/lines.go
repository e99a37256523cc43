package main

import (
	"fmt"
	"time"
)

// line is one benchmark: Larkspur on a network, under a load.
type line struct {
	name    string
	network string
	// rate is the churn, in changes a second; more holds any other events.
	rate int
	more string
	// pack is how many relays and sites share a process; 0 leaves it to the flag.
	pack int
	// rival runs it on etcd as well.
	rival bool
}

const (
	fibre = `delay = "2ms"` + "\n" + `jitter = "1ms"`
	lte   = `delay = "20ms"` + "\n" + `jitter = "40ms"` + "\nloss = 0.01"
	radio = `delay = "200ms"` + "\n" + `jitter = "250ms"`

	killLeaders = `{kind = "kill", target = "leader", count = 120, at = "3s", for = "2s", every = "5s"}`
	massTrip    = `{kind = "mass_trip", fraction = 0.45, at = "2s", for = "6s"}`
)

var lines = []line{
	{name: "storm", network: fibre, rate: 50, rival: true},
	{name: "loopback", rate: 50, rival: true},
	{name: "rate-500", network: fibre, rate: 500, rival: true},
	{name: "rate-1000", network: fibre, rate: 1000, rival: true},
	{name: "rate-2000", network: fibre, rate: 2000, rival: true},
	{name: "rate-4000", network: fibre, rate: 4000, rival: true},
	{name: "rate-8000", network: fibre, rate: 8000, rival: true},
	{name: "rate-16000", network: fibre, rate: 16000, rival: true},
	{name: "rate-32000", network: fibre, rate: 32000, rival: true},
	{name: "rate-64000", network: fibre, rate: 64000, rival: true},
	{name: "leader-kill", network: fibre, rate: 500, more: killLeaders, rival: true},
	{name: "mass-trip", network: fibre, more: massTrip},
	{name: "lte", network: lte, rate: 50},
	{name: "radio", network: radio, rate: 50},
	{name: "idle", network: fibre},
	{name: "idle-packed", network: fibre, pack: 1000},
}

// scenario returns the line's scenario file. The load stops early, so that every sample can end.
func (l line) scenario(seed uint64, duration time.Duration) string {
	events := l.more
	if l.rate > 0 {
		events = fmt.Sprintf(`{kind = "churn", rate = %d, skew = 1.1, for = "%s"}, %s`, l.rate, duration-3*time.Second, l.more)
	}
	return fmt.Sprintf(`name = %q
seed = %d
duration = "%s"
event = [%s]
grid = {feeders = 120, relays = 4800, sites = 1300, seed = 7}

[network]
%s
`, l.name, seed, duration, events, l.network)
}
