// Command etcd has the parts of the benchmark's two rivals that need etcd.
//
// As a worker of the test bed it is a member of the direct rival: see bench/rival, and member.go.
//
// Given a scenario, it is the whole of the plain rival, which uses etcd as its manual suggests: sites put their status, a
// controller releases the same waves through the log, and relays watch. Where that does less, it is in its favour: it has no
// leases, permits or faults, relays and sites share a process and connections, and clients learn of a new leader for free.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/bench/pool"
	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
	"github.com/epochrelay/epochrelay/internal/testbed/worker"
)

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "etcd rival:", err)
		os.Exit(1)
	}
}

func run() error {
	member := flag.String("member", "", "run as one etcd member (internal)")
	flag.Parse()
	if *member != "" {
		return serve(*member)
	}
	if flag.Arg(0) == "worker" {
		return worker.MainOf(startHost)
	}
	if flag.NArg() != 1 {
		return errors.New("give one scenario, as a file or by name")
	}
	s, err := scenario.Load(flag.Arg(0))
	if err != nil {
		return err
	}
	g, p, err := s.Build()
	if err != nil {
		return err
	}
	debug.SetGCPercent(400)
	c, err := startCluster(s.Network)
	if err != nil {
		return err
	}
	defer c.stop()
	result, err := play(timeline.New(s, g, p), c)
	if err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(result)
}

// play runs every substation's changes, open-loop, and kills the leader when the scenario does.
func play(t *timeline.Timeline, c *cluster) (map[pool.Name]pool.Series, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	if err := c.followLeader(ctx); err != nil {
		return nil, err
	}
	var stations []*substation
	for _, station := range t.Stations {
		s, err := newSubstation(ctx, c, station, t.Stream(station))
		if err != nil {
			return nil, err
		}
		stations = append(stations, s)
	}
	time.Sleep(3 * time.Second) // for connections and watches
	start := time.Now()
	var playing sync.WaitGroup
	for _, s := range stations {
		playing.Go(func() { s.play(ctx, start) })
	}
	outages, err := c.killLeaders(t.Scenario, start)
	playing.Wait()
	time.Sleep(time.Until(start.Add(t.Scenario.Duration + 2*time.Second)))
	tally := pool.NewTally(map[int][]pool.Outage{})
	for _, s := range stations {
		for _, j := range s.judges {
			tally.Outages[j.oracle.Zone.Index] = outages
			j.tally(tally, start)
		}
	}
	return tally.Series, err
}
