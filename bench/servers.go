package main

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/epochrelay/epochrelay/bench/pool"
	"github.com/epochrelay/epochrelay/internal/testbed/check"
)

// serverLines time a server's failure and an overload. No older checkout can play the first two.
var serverLines = []line{
	{name: "server-death", utility: mixed, served: true, network: fibre, rate: 50, more: orders(orderGap), length: 14 * second, rivalled: true,
		servers: deaths, shows: []pool.Name{pool.Met(check.Feeder), pool.WithBlocked(check.Feeder)}},
	// The run outlasts its leaders' way home.
	{name: "server-return", utility: mixed, served: true, network: fibre, rate: 50, more: orders(orderGap), length: 24 * second, rivalled: true,
		servers: returns, shows: feeders},
	{name: "overload", utility: plain, served: true, network: fibre, rate: 200, more: surge, length: 16 * second, rivalled: true,
		calmFrom: 11 * second, shows: []pool.Name{pool.Afterwards(check.Switching), pool.Afterwards(check.Save), pool.WithBlocked(check.Save)}},
}

// surge ends 5 s before the line must be calm.
const surge = `{kind = "churn", rate = 32000, skew = 1.1, at = "1s", for = "5s"}`

// deaths has each server lose its power in turn, about the time of every second order.
func deaths(random *rand.Rand) (events []string) {
	for i, server := range random.Perm(3) {
		at := 3*second + time.Duration(2*i)*orderGap - 10*time.Millisecond + time.Duration(random.Int64N(int64(70*time.Millisecond)))
		events = append(events, silentDeath(server, at, second)...)
	}
	return events
}

// returns has a server die before the first order, and start again just before the second.
func returns(random *rand.Rand) []string {
	return silentDeath(random.IntN(3), 0, 3*second-time.Duration(random.Int64N(int64(300*time.Millisecond))))
}

// silentDeath freezes a server, and kills it only just before it returns. Its kernel would otherwise refuse datagrams, as no dead machine does.
func silentDeath(server int, at, length time.Duration) []string {
	const killedFor = 100 * time.Millisecond
	event := func(kind string, at, length time.Duration) string {
		return fmt.Sprintf(`{kind = %q, target = "server", only = %d, at = "%v", for = "%v"}`, kind, server+1, at, length)
	}
	return []string{event("partition", at, length), event("pause", at, length), event("kill", at+length-killedFor, killedFor)}
}
