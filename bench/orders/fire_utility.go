package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/generate"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	fewestDevices, mostDevices = 4, 8
	// The first yards are valleys. Each has one device in fifty, from all over the utility, and one is out of reach each day.
	valleys, oneIn = 4, 50
	east, west     = 0, 1
)

var centreNames = [centres]string{"east", "west", "witness"}

// writeGrid gives feeders different sizes by leaving the last laterals of each without a relay of their own.
func (s *fireSeason) writeGrid(file string) (name string, err error) {
	shape := generate.Shape{Feeders: s.feeders, Relays: s.feeders * mostDevices, Seed: uint64(s.seed), Mixed: true, FireRisk: new(1.0), Islands: new(0.0)}
	if s.grid, err = generate.Utility(shape); err != nil {
		return "", err
	}
	dropped := make([]int, s.feeders)
	for r := len(s.grid.Relays) - 1; r >= 0; r-- {
		feeder, onTie := s.grid.Relays[r].Feeder, s.grid.Lines[s.grid.Relays[r].Line].Open
		if !onTie && dropped[feeder] < feeder%(mostDevices-fewestDevices+1) {
			dropped[feeder]++
			s.grid.Relays = slices.Delete(s.grid.Relays, r, r+1)
		}
	}
	return fmt.Sprint("fire-", s.feeders, "-", s.seed), s.grid.WriteFile(file)
}

// machines has the yards dial out, as from behind a carrier's NAT.
func (s *fireSeason) machines() (each []string, err error) {
	if err := errors.Join(s.cast(), s.network.open(s.deployment, centres)); err != nil {
		return nil, err
	}
	for m, name := range centreNames {
		each = append(each, fmt.Sprintf("host = %q\nlisten = %q\ncentre = %q\nruns = [\"agents\"]\n", s.front(m), s.host(m), name))
	}
	for v, nodes := range s.drawValleys() {
		list, _ := json.Marshal(nodes) // strings cannot fail
		each = append(each, fmt.Sprintf("listen = %q\nnodes = %s\n", s.host(centres+v), list))
	}
	for m := len(each); m < centres+s.yards; m++ {
		each = append(each, fmt.Sprintf("listen = %q\nruns = [\"field\"]\n", s.host(m)))
	}
	return each, nil
}

// cast chooses the tie that is used, and a substation elsewhere to amend.
func (s *fireSeason) cast() error {
	s.random = rand.New(rand.NewPCG(uint64(s.seed), 0))
	tie := slices.IndexFunc(s.grid.Transfers, func(t grid.Transfer) bool {
		_, gives := s.plan.Zones[t.From].ModeNamed(t.Name + "+" + plan.FastTrip)
		_, takes := s.plan.Zones[t.To].ModeNamed(t.Name + "+" + plan.FastTrip)
		return gives && takes
	})
	others := slices.DeleteFunc(s.grid.Parts(), func(p *grid.Part) bool { return slices.Contains(p.Transfers, tie) })
	if tie < 0 || len(others) == 0 {
		return errors.New("the season needs a tie that works in fast trip, and a substation apart from it: give more -feeders, or another -seed")
	}
	s.tie, s.amended = s.grid.Transfers[tie], others[0].Feeders
	return nil
}

// isCast reports whether a feeder has the tie or is amended. Either needs all of its devices in reach.
func (s *fireSeason) isCast(feeder int) bool {
	return feeder == s.tie.From || feeder == s.tie.To || slices.Contains(s.amended, feeder)
}

func (s *fireSeason) drawValleys() (nodes [valleys][]string) {
	var free []node.ID
	names := map[node.ID]string{}
	for _, zone := range s.plan.Zones {
		for r := 0; r < len(zone.Relays) && !s.isCast(zone.Index); r++ {
			id := node.Relay(zone.Index, r)
			free, names[id] = append(free, id), zone.Relays[r].Name
		}
	}
	each := (len(s.grid.Relays) + oneIn - 1) / oneIn
	for i, pick := range s.random.Perm(len(free))[:min(len(free), valleys*each)] {
		v, id := i%valleys, free[pick]
		nodes[v], s.valleys[v] = append(nodes[v], id.String()), append(s.valleys[v], names[id])
	}
	return nodes
}

// drawList takes so many of the feeders that have a fast trip, and among them those that are cast.
func (s *fireSeason) drawList(size int) []string {
	var first, others []string
	for _, feeder := range s.random.Perm(s.feeders) {
		switch zone := s.plan.Zones[feeder]; {
		case !hasFastTrip(zone):
		case s.isCast(feeder):
			first = append(first, zone.Name)
		default:
			others = append(others, zone.Name)
		}
	}
	return append(first, others[:min(len(others), max(0, size-len(first)))]...)
}
