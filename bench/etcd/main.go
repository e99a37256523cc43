// Command etcd is the rival in the benchmarks: the same job done on a tuned etcd cluster.
// Sites put their status, a controller computes the same assignment, relays watch and write to the same
// devices, and the controller releases the same waves, a mode's too, as acknowledgements return.
//
// Where it does less, that is in its favour: it has no certificates, leases, permits or
// faults, relays and sites share connections, and clients learn of a new leader for free.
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

	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

func main() {
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "etcd rival:", err)
		os.Exit(1)
	}
}

func run() error {
	member := flag.String("member", "", "run as one etcd member (internal)")
	seed := flag.Uint64("seed", 0, "replaces the scenario's seed")
	flag.Parse()
	if *member != "" {
		return serve(*member)
	}
	if flag.NArg() != 1 {
		return errors.New("give one scenario, as a file or by name")
	}
	s, err := scenario.Load(flag.Arg(0))
	if err != nil {
		return err
	}
	if *seed != 0 {
		s.Seed = *seed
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
func play(t *timeline.Timeline, c *cluster) (*result, error) {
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
	start, firstTerm := time.Now(), c.reign.Load().term
	var playing sync.WaitGroup
	for _, s := range stations {
		playing.Go(func() { s.play(ctx, start) })
	}
	var killed error
	playing.Go(func() { killed = c.killLeaders(t.Scenario, start) })
	playing.Wait()
	time.Sleep(time.Until(start.Add(t.Scenario.Duration + 2*time.Second)))
	r := summarise(stations)
	r.Activity.Elections = c.reign.Load().term - firstTerm
	return r, killed
}
