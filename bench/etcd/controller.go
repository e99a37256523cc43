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
	zone  *plan.Zone
	table *plan.Table
	caps  plan.Envelope
	// mode is the one that is ordered, and groups are then its defaults.
	mode   int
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
	if a.mode > 0 {
		for r, path := range a.zone.Paths(&a.zone.Modes[a.mode-1]) {
			a.groups[r] = path[len(path)-1]
		}
	}
}

// set takes a site's wish or an order, and returns its sender's place in the zone, or -1 if it has none.
// The zone's operator goes by its number, and comes after the sites.
func (a *assignment) set(r *report) int {
	if r.from == node.Operator(a.zone.Index) {
		a.mode = int(r.value)
		a.update()
		return len(a.caps)
	}
	i := slices.IndexFunc(a.zone.Sites, func(s plan.Site) bool { return node.Site(s.Index) == r.from })
	if wish := plan.Level(r.value); i >= 0 && a.caps[i] != wish {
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
	// in is the mode whose moves the relays are making, or have made.
	in int
}

// release follows epochrelay's sequence: up the ladders to normal's defaults, then a mode's moves, and the same way back.
func (f *feeder) release() {
	if f.mode == 0 && f.in == 0 {
		f.releaseLadders(f.groups)
		return
	}
	var defaults []plan.Group
	for r := range f.zone.Relays {
		defaults = append(defaults, f.zone.Relays[r].Default())
	}
	if slices.Equal(f.confirmed, defaults) && slices.Equal(f.order.released, defaults) {
		f.in = f.mode
	}
	switch {
	case f.in > 0:
		f.releaseMoves(&f.zone.Modes[f.in-1], f.in == f.mode)
	case f.mode > 0:
		f.releaseLadders(defaults)
	default:
		f.releaseLadders(f.groups)
	}
}

// releaseMoves lets each move be made that waits for no other, or on the way back be undone if none rests on it.
func (f *feeder) releaseMoves(m *plan.Mode, entering bool) {
	paths, released := f.zone.Paths(m), f.order.released
	made := func(move plan.Move, groups []plan.Group) bool {
		return slices.Index(paths[move.Relay], groups[move.Relay]) >= slices.Index(paths[move.Relay], move.To)
	}
	for i, move := range m.Moves {
		from, to := paths[move.Relay][slices.Index(paths[move.Relay], move.To)-1], move.To
		waits := slices.ContainsFunc(move.After, func(j int) bool { return !made(m.Moves[j], f.confirmed) || !made(m.Moves[j], released) })
		if !entering {
			from, to = to, from
			waits = slices.ContainsFunc(m.Moves, func(o plan.Move) bool {
				return slices.Contains(o.After, i) && (made(o, f.confirmed) || made(o, released))
			})
		}
		if !waits && released[move.Relay] == from && f.confirmed[move.Relay] == from {
			released[move.Relay], f.dirty = to, true
		}
	}
}

// releaseLadders lets each relay go whose neighbours are out of its way.
func (f *feeder) releaseLadders(targets []plan.Group) {
	released := f.order.released
	for r, target := range targets {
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
			order: order{released: slices.Clone(a.groups), includes: make([]uint64, len(a.caps)+1)},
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
		} else if i := f.set(r); i >= 0 {
			f.order.includes[i], f.dirty = r.seq, true
		}
	}
}
