package main

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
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
	clock := newAlarm()
	defer func() { _ = clock.Close() }()
	for seq := uint64(1); s.stream.Due() != node.Never; seq++ {
		var news *report
		action := s.stream.Take()
		switch {
		case action.Site != nil:
			news = &report{node.Site(action.Site.Site), seq, uint8(s.wish(action.Site))}
		case action.Order != nil:
			mode, _ := s.station.Plan.Zones[action.Order.Zone].ModeNamed(action.Order.Mode)
			news = &report{node.Operator(action.Order.Zone), seq, uint8(mode)}
		default:
			continue
		}
		at := start.Add(action.At)
		clock.sleepUntil(at)
		for _, j := range s.judges {
			j.changed(at, news)
		}
		s.send(ctx, news)
	}
}

// relay drives a device as slow as the test bed's. Orders that come during a write are merged.
func (s *substation) relay(ctx context.Context, client *clientv3.Client, j *judge, r int, group plan.Group) {
	zone, held := j.oracle.Zone.Index, new(order)
	watch := client.Watch(ctx, orderKey(zone), clientv3.WithRev(1))
	for response := range watch {
		for len(watch) > 0 {
			response.Events = append(response.Events, (<-watch).Events...)
		}
		for _, event := range response.Events {
			if o := new(order); codec.Decode(event.Kv.Value, o) == nil && o.number > held.number {
				held = o
			}
		}
		switch {
		case held.number == 0:
		case held.released[r] == group:
			j.reached(time.Now(), r, held)
		default:
			group = held.released[r]
			// This sleep's lateness stands for the device's answer.
			applied := time.Now().Add(model.WriteTime)
			time.Sleep(model.WriteTime)
			j.reached(applied, r, held)
			s.send(ctx, &report{node.Relay(zone, r), held.number, uint8(group)})
		}
	}
}
