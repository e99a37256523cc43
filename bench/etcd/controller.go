package main

import (
	"context"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// assignment is a zone's lowest groups for its sites' wishes.
type assignment struct {
	zone   *plan.Zone
	table  *plan.Table
	caps   plan.Envelope
	groups []plan.Group
}

func newAssignment(zone *plan.Zone, wishes map[int]plan.Level) *assignment {
	a := &assignment{zone: zone, table: zone.NewTable()}
	for _, site := range zone.Sites {
		a.caps = append(a.caps, wishes[site.Index])
	}
	a.update()
	return a
}

func (a *assignment) update() {
	a.table.Evaluate(a.caps)
	a.groups = make([]plan.Group, len(a.zone.Relays))
	a.table.Assign(a.groups)
}

// set changes a site's wish, and returns its place in the zone, or -1 if it has none.
func (a *assignment) set(site int, wish plan.Level) int {
	i := slices.IndexFunc(a.zone.Sites, func(s plan.Site) bool { return s.Index == site })
	if i >= 0 && a.caps[i] != wish {
		a.caps[i] = wish
		a.update()
	}
	return i
}

// feeder is the controller's state for one zone.
type feeder struct {
	*assignment
	order     order
	confirmed []plan.Group
	dirty     bool
}

// release lets each relay go whose neighbours are out of its way.
func (f *feeder) release() {
	released := f.order.released
	for r, target := range f.groups {
		free := target != released[r]
		for i := 0; free && i < len(f.zone.Pairs); i++ {
			switch p := &f.zone.Pairs[i]; {
			case p.Ordered && p.Primary == r && target > released[r]:
				free = min(f.confirmed[p.Backup], released[p.Backup]) >= f.table.Least(i, target)
			case p.Ordered && p.Backup == r && target < released[r]:
				free = target >= f.table.Least(i, max(f.confirmed[p.Primary], released[p.Primary]))
			}
		}
		if free {
			released[r], f.dirty = target, true
		}
	}
}

// control runs one substation. It keeps one write in flight and merges what comes meanwhile.
func control(ctx context.Context, client *client, station int, assignments []*assignment) {
	var feeders []*feeder
	for _, a := range assignments {
		feeders = append(feeders, &feeder{
			assignment: a, confirmed: slices.Clone(a.groups),
			order: order{released: slices.Clone(a.groups), includes: make([]uint64, len(a.caps))},
		})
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
				ops = append(ops, put(orderKey(f.zone.Index), &f.order))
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
			if r.from.Zone() == f.zone.Index {
				f.confirmed[r.from.Index()] = plan.Group(r.value)
			}
		} else if i := f.set(r.from.Index(), plan.Level(r.value)); i >= 0 {
			f.order.includes[i], f.dirty = r.seq, true
		}
	}
}
