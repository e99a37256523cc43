// Package archive asks the agents' records about the past, and has them record who worked a switch.
package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/dispatch"
	"github.com/epochrelay/epochrelay/internal/hosting/control/lookup"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// searchedAtOnce bounds the searches of one zone's record. Others wait their turn here, and not in its agents' sockets.
const searchedAtOnce = 6

// Client asks the agents' records about the past.
type Client struct {
	watcher *picture.Watcher
	names   *lookup.Names
	plan    *plan.Plan
	roster  *plan.Roster
	// histories has a place for each that is being read, and searching, by zone, for each search of its record.
	histories chan struct{}
	searching []chan struct{}
}

// New takes the roster by which the watcher's plan is numbered.
func New(w *picture.Watcher, roster *plan.Roster) *Client {
	d := &Client{watcher: w, names: w.Names, plan: w.Names.Plan, roster: roster, histories: make(chan struct{}, historiesAtOnce)}
	for range w.Zones {
		d.searching = append(d.searching, make(chan struct{}, searchedAtOnce))
	}
	return d
}

// FindRecorded returns the nodes of the relay that has a name and then of those that had it before.
func (d *Client) FindRecorded(name string) (relays []node.ID, err error) {
	relay, err := d.names.FindRelay(name)
	if err == nil {
		relays = append(relays, relay)
	}
	for _, gone := range slices.Backward(d.roster.Gone(d.plan)) {
		if gone.Name == name {
			relays, err = append(relays, node.Relay(gone.Zone, gone.Number)), nil
		}
	}
	return relays, err
}

// RecordedOfAny is Recorded for the one of some relays that had their name at the time: the last to have been recorded by then.
func (d *Client) RecordedOfAny(ctx context.Context, relays []node.ID, at time.Time) (query.Stay, error) {
	var stays []query.Stay
	var unrecorded error
	for _, relay := range relays {
		stay, err := d.Recorded(ctx, relay, at)
		switch refusal, refused := errors.AsType[*reply.Refusal](err); {
		case refused && refusal.Code == reply.NotRecorded:
			unrecorded = err
		case err != nil || stay.Doubt == "":
			return stay, err
		default:
			stays = append(stays, stay)
		}
	}
	if stays == nil {
		return query.Stay{}, unrecorded
	}
	return slices.MaxFunc(stays, func(a, b query.Stay) int { return a.Since.Compare(b.Since) }), nil
}

// Recorded says which group a relay was on at a time, from the records that its agents keep.
func (d *Client) Recorded(ctx context.Context, relay node.ID, at time.Time) (query.Stay, error) {
	z := d.watcher.Zones[relay.Zone()]
	select {
	case d.searching[relay.Zone()] <- struct{}{}:
		defer func() { <-d.searching[relay.Zone()] }()
	case <-ctx.Done():
		return query.Stay{}, reply.Refuse(reply.Unreachable, "the agents of %s are busy with other searches of the record", z.Plan.Name)
	}
	missing := d.watcher.Absent(z)
	stay, err := query.Gather(relay, at, d.tour(ctx, z.IDs, &missing))
	if errors.Is(err, query.ErrUnknown) {
		stay, err = d.recordedEarlier(ctx, query.Sought{Name: d.recordedName(relay), Relay: relay}, at, &missing)
	}
	if z.Plan.Retired && stay.Doubt != "" {
		stay.AddDoubt("its feeder has been removed, perhaps before that time")
	} else if stay.Doubt != "" && z.Plan.Relays[relay.Index()].Vacant() {
		stay.AddDoubt("it has been removed, perhaps before that time")
	}
	if stay.Unswitched && hasRefusedSwitch(z) {
		stay.AddDoubt(query.SwitchesUnrecorded)
	}
	gap := fmt.Sprintf("the records of %v could not be read, and may say otherwise", missing)
	switch {
	case errors.Is(err, query.ErrUnknown) && len(missing) > 0:
		return stay, reply.Refuse(reply.Unreachable, "nothing was found, but %s", gap)
	case errors.Is(err, query.ErrUnknown):
		return stay, reply.Refuse(reply.NotRecorded, "%v", err)
	case errors.Is(err, record.ErrAltered):
		return stay, reply.Refuse(reply.Unreachable, "%v", err)
	case len(missing) > 0:
		stay.AddDoubt(gap)
	}
	return stay, err
}

func (d *Client) recordedName(relay node.ID) string {
	for _, gone := range d.roster.Gone(d.plan) {
		if node.Relay(gone.Zone, gone.Number) == relay {
			return gone.Name
		}
	}
	return d.plan.Zones[relay.Zone()].Relays[relay.Index()].Name
}

// tour takes a search to some agents, but for those that are missing. It adds any that does not answer to those.
func (d *Client) tour(ctx context.Context, agents []node.ID, missing *[]node.ID) query.Tour {
	return func(search []byte) ([]byte, error) {
		for _, agent := range agents {
			if slices.Contains(*missing, agent) {
				continue
			}
			if advanced := d.search(ctx, agent, search); len(advanced) > 0 {
				search = advanced
			} else {
				*missing = append(*missing, agent)
			}
		}
		return search, nil
	}
}

// recordedEarlier searches the records that were set aside. The zone's own agents mostly have them,
// so the others are asked only if those leave doubt.
func (d *Client) recordedEarlier(ctx context.Context, relay query.Sought, at time.Time, missing *[]node.ID) (query.Stay, error) {
	own, others := d.keepers(relay.Relay.Zone())
	stay, err := d.askKeepers(ctx, own, relay, at, missing)
	if vouched := err == nil && stay.Doubt == ""; vouched || len(others) == 0 {
		return stay, err
	}
	unread := slices.Clone(*missing)
	stay, err = d.askKeepers(ctx, slices.Concat(own, others), relay, at, &unread)
	// Most have nothing on this feeder, so one that is down casts no doubt on what another vouches for.
	if err != nil || stay.Doubt != "" {
		*missing = unread
	}
	return stay, err
}

// keepers lists the agents that last said that they have an earlier deployment's record: one zone's, and the rest.
func (d *Client) keepers(zone int) (own, others []node.ID) {
	d.watcher.Lock()
	defer d.watcher.Unlock()
	for _, z := range d.watcher.Zones {
		for i, a := range z.Agents {
			switch unheard := a.Heard.IsZero() && d.watcher.JustStarted(); {
			case z.Plan.Index == zone && (a.Troubles.KeepsEarlier || a.Heard.IsZero()):
				own = append(own, z.IDs[i])
			case a.Troubles.KeepsEarlier || unheard:
				others = append(others, z.IDs[i])
			}
		}
	}
	return own, others
}

func (d *Client) askKeepers(ctx context.Context, agents []node.ID, relay query.Sought, at time.Time, missing *[]node.ID) (query.Stay, error) {
	origins, failed := make([][]query.Origin, len(agents)), make([]bool, len(agents))
	dispatch.InTurns(len(agents), func(i int) {
		silent := d.watcher.Absent(d.watcher.Zones[agents[i].Zone()])
		found, err := query.Origins(relay, d.tour(ctx, agents[i:i+1], &silent))
		origins[i], failed[i] = found, err != nil || slices.Contains(silent, agents[i])
	})
	holders, tours := map[query.Origin][]node.ID{}, map[query.Origin]query.Tour{}
	for i, agent := range agents {
		if failed[i] && !slices.Contains(*missing, agent) {
			*missing = append(*missing, agent)
		}
		for _, origin := range origins[i] {
			holders[origin] = append(holders[origin], agent)
			tours[origin] = d.tour(ctx, holders[origin], missing)
		}
	}
	return query.GatherEarlier(relay, at, tours)
}

// search has one agent advance a search. It leaves the others their share of the time.
func (d *Client) search(ctx context.Context, agent node.ID, search []byte) (advanced []byte) {
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/3)
		defer cancel()
	}
	advanced, _ = d.watcher.Question(ctx, agent, &wire.Question{Number: d.watcher.Next(), Text: search})
	return advanced
}
