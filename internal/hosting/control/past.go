package control

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// searchedAtOnce bounds the searches of one zone's record. Others wait their turn here, and not in its agents' sockets.
const searchedAtOnce = 6

// Recorded says which group a relay was on at a time, from the records that its agents keep.
func (d *Client) Recorded(ctx context.Context, relay node.ID, at time.Time) (record.Stay, error) {
	z := d.zones[relay.Zone()]
	select {
	case z.searching <- struct{}{}:
		defer func() { <-z.searching }()
	case <-ctx.Done():
		return record.Stay{}, Refuse(Unreachable, "the agents of %s are busy with other searches of the record", z.plan.Name)
	}
	missing := d.absent(z)
	stay, err := record.Gather(relay, at, func(search []byte) ([]byte, error) {
		for _, agent := range z.ids {
			if slices.Contains(missing, agent) {
				continue
			}
			if advanced := d.search(ctx, agent, search); len(advanced) > 0 {
				search = advanced
			} else {
				missing = append(missing, agent)
			}
		}
		return search, nil
	})
	gap := fmt.Sprintf("the records of %v could not be read, and may say otherwise", missing)
	switch {
	case errors.Is(err, record.ErrUnknown) && len(missing) > 0:
		return stay, Refuse(Unreachable, "nothing was found, but %s", gap)
	case errors.Is(err, record.ErrUnknown):
		return stay, Refuse(NotRecorded, "%v", err)
	case len(missing) > 0:
		stay.AddDoubt(gap)
	}
	return stay, err
}

// absent lists the agents that have stopped answering, so that no search waits for them.
func (d *Client) absent(z *zone) (ids []node.ID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, a := range z.agents {
		if time.Since(d.started) > absentAfter && a.healthAt(time.Now()) == agentSilent {
			ids = append(ids, z.ids[i])
		}
	}
	return ids
}

// search has one agent advance a search. It leaves the others their share of the time.
func (d *Client) search(ctx context.Context, agent node.ID, search []byte) (advanced []byte) {
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/3)
		defer cancel()
	}
	question := &wire.Question{Number: d.next(), Text: search}
	ask(ctx, d, question, func(answer *wire.Answer) bool {
		if answer.Number == question.Number {
			advanced = slices.Clone(answer.Text)
		}
		return answer.Number == question.Number
	}, agent)
	return advanced
}
