package main

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// substation is one substation's sites and relays.
type substation struct {
	station *timeline.Station
	stream  *timeline.Stream
	client  *client
	wishes  map[int]plan.Level
	judges  []*judge
}

// newSubstation starts the relays and the controller, all already on the first assignment.
func newSubstation(ctx context.Context, c *cluster, station *timeline.Station, stream *timeline.Stream) (*substation, error) {
	s := &substation{station: station, stream: stream, wishes: map[int]plan.Level{}}
	for _, action := range stream.Initial {
		if action.Site != nil {
			s.wish(action.Site)
		}
	}
	var err error
	if s.client, err = c.connect(ctx); err != nil {
		return nil, err
	}
	var controlled []*assignment
	for _, z := range station.Part.Feeders {
		zone := station.Plan.Zones[z]
		client, err := c.connectToAny(ctx)
		if err != nil {
			return nil, err
		}
		j := newJudge(newAssignment(zone, s.wishes))
		for r := range zone.Relays {
			go s.relay(ctx, client, j, r, j.oracle.groups[r])
		}
		s.judges, controlled = append(s.judges, j), append(controlled, newAssignment(zone, s.wishes))
	}
	client, err := c.connect(ctx)
	if err != nil {
		return nil, err
	}
	go control(ctx, client, station.Index, controlled)
	return s, nil
}

func (s *substation) wish(change *timeline.SiteChange) plan.Level {
	s.wishes[change.Site] = s.station.Plan.Sites[change.Site].Wish(s.wishes[change.Site], change.Status)
	return s.wishes[change.Site]
}

func (s *substation) send(ctx context.Context, r *report) {
	go s.client.write(ctx, put(reportsKey(s.station.Index)+r.from.String(), r))
}

func (s *substation) play(ctx context.Context, start time.Time) {
	for seq := uint64(1); s.stream.Due() != node.Never; seq++ {
		action := s.stream.Take()
		if action.Site == nil {
			continue
		}
		at := start.Add(action.At)
		sleepUntil(at)
		wish := s.wish(action.Site)
		for _, j := range s.judges {
			j.changed(at, action.Site.Site, seq, wish)
		}
		s.send(ctx, &report{node.Site(action.Site.Site), seq, uint8(wish)})
	}
}

func (s *substation) relay(ctx context.Context, client *clientv3.Client, j *judge, r int, group plan.Group) {
	zone := j.oracle.zone.Index
	var held uint64
	for response := range client.Watch(ctx, orderKey(zone), clientv3.WithRev(1)) {
		for _, event := range response.Events {
			o := new(order)
			if codec.Decode(event.Kv.Value, o) != nil || o.number <= held {
				continue
			}
			if held = o.number; o.released[r] != group {
				group = o.released[r]
				s.send(ctx, &report{node.Relay(zone, r), held, uint8(group)})
			}
			j.reached(time.Now(), r, o)
		}
	}
}
