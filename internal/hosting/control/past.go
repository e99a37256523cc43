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

// Recorded says which group a relay was on at a time, from the records that its agents keep.
func (d *Desk) Recorded(ctx context.Context, relay node.ID, at time.Time) (record.Stay, error) {
	z := d.zones[relay.Zone()]
	var missing []node.ID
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
		stay.Doubt = gap
	}
	return stay, err
}

// search has one agent advance a search. It leaves the others their share of the time.
func (d *Desk) search(ctx context.Context, agent node.ID, search []byte) (advanced []byte) {
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/3)
		defer cancel()
	}
	question := &wire.Question{Number: d.number.Add(1), Text: search}
	ask(ctx, d, question, func(answer *wire.Answer) bool {
		if answer.Number == question.Number {
			advanced = slices.Clone(answer.Text)
		}
		return answer.Number == question.Number
	}, agent)
	return advanced
}
