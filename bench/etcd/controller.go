package main

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/epochrelay/epochrelay/bench/rival"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// assignment is a zone's lowest groups for its sites' wishes.
type assignment struct {
	*rival.Feeder
	ladders rival.Assignment
	caps    plan.Envelope
	// mode is the one that is ordered, and groups are then its defaults.
	mode   int
	groups []plan.Group
}

func newAssignment(zone *plan.Zone, wishes map[int]plan.Level) *assignment {
	a := &assignment{Feeder: rival.NewFeeder(zone)}
	for _, site := range zone.Sites {
		a.caps = append(a.caps, wishes[site.Index])
	}
	a.update()
	return a
}

func (a *assignment) update() {
	a.ladders.Set(a.Zone, a.caps)
	if a.groups = a.ladders.Groups; a.mode > 0 {
		a.groups = a.Ends(a.mode)
	}
}

// set takes a site's wish or an order, and returns its sender's place in the zone, or -1 if it has none.
// The zone's operator goes by its number, and comes after the sites.
func (a *assignment) set(r *report) int {
	if r.from == node.Operator(a.Zone.Index) {
		a.mode = int(r.value)
		a.update()
		return len(a.caps)
	}
	i := slices.IndexFunc(a.Zone.Sites, func(s plan.Site) bool { return node.Site(s.Index) == r.from })
	if wish := plan.Level(r.value); i >= 0 && a.caps[i] != wish {
		a.caps[i] = wish
		a.update()
	}
	return i
}

// feeder is the controller's state for one zone.
type feeder struct {
	*assignment
	order order
	dirty bool
	// in is the mode whose moves the relays are making, or have made.
	in int
}

func (f *feeder) release() {
	if f.in == 0 || f.Unmoved() {
		f.in = f.mode
	}
	f.Release(f.in, f.in > 0 && f.in == f.mode, f.ladders.Table, f.ladders.Groups, func(r int) {
		f.order.released[r], f.dirty = f.Relays[r].Released, true
	})
}

// control runs one substation. It keeps one write in flight and merges what comes meanwhile.
func control(ctx context.Context, client *client, station int, assignments []*assignment) {
	var feeders []*feeder
	for _, a := range assignments {
		for r, group := range a.groups {
			a.Relays[r].Confirm(group)
		}
		feeders = append(feeders, &feeder{assignment: a, order: order{released: slices.Clone(a.groups), includes: make([]uint64, len(a.caps)+1)}})
	}
	newest := map[node.ID]uint64{}
	reports := client.watchAll(ctx, reportsKey(station))
	written, writing := make(chan struct{}, 1), false
	for {
		select {
		case <-written:
			writing = false
		case <-ctx.Done():
			return
		case response := <-reports:
			for _, event := range response.Events {
				if r := new(report); codec.Decode(event.Kv.Value, r) == nil && r.seq > newest[r.from] {
					newest[r.from] = r.seq
					take(feeders, r)
				}
			}
		}
		var ops []clientv3.Op
		for _, f := range feeders {
			if f.release(); f.dirty && !writing {
				f.order.number++
				f.order.target, f.dirty = f.groups, false
				ops = append(ops, put(orderKey(f.Zone.Index), &f.order))
			}
		}
		if len(ops) > 0 {
			writing = true
			go func() {
				client.write(ctx, ops...)
				written <- struct{}{}
			}()
		}
	}
}

func take(feeders []*feeder, r *report) {
	for _, f := range feeders {
		if r.from.Role() == node.RoleRelay {
			if r.from.Zone() == f.Zone.Index && f.order.released[r.from.Index()] == plan.Group(r.value) {
				f.Relays[r.from.Index()].Confirm(plan.Group(r.value))
			}
		} else if i := f.set(r); i >= 0 {
			f.order.includes[i], f.dirty = r.seq, true
		}
	}
}
