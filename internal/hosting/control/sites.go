package control

import (
	"context"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Standing is a site's or a transfer's own word on how it stands.
type Standing struct {
	Name string  `json:"name"`
	Node node.ID `json:"node"`
	// Known is false until the node has been given a status since its start.
	Known     bool    `json:"known"`
	Connected bool    `json:"connected"`
	Output    float64 `json:"output"`
	// Saved says that each of its zones has certified the status, in Epochs.
	Saved  bool    `json:"saved"`
	Epochs []Epoch `json:"epochs"`
	// Limit is the most that it may give now, as a share of nameplate; at 0 it stays disconnected.
	Limit float64 `json:"limit"`
	// Permitted says that the status is a connected one, and that the limit covers it.
	Permitted bool `json:"permitted"`
}

// Epoch is an epoch of a zone.
type Epoch struct {
	Zone  string `json:"zone"`
	Epoch uint64 `json:"epoch"`
}

func (d *Desk) standing(site *plan.Site, told *wire.Told) Standing {
	s := Standing{
		Name: site.Name, Node: node.Site(site.Index), Known: told.Seq > 0, Connected: told.Status.Connected, Output: share(told.Status.Output),
		Epochs: []Epoch{}, Limit: top(site, told.Limit), Permitted: told.Status.Connected && told.Limit >= told.Wish,
	}
	for i, epoch := range told.Epochs {
		if epoch > 0 && s.Known {
			s.Epochs = append(s.Epochs, Epoch{d.Plan.Zones[site.Zones[i]].Name, epoch})
		}
	}
	s.Saved = len(s.Epochs) == len(site.Zones)
	return s
}

// tell gives a site a status, or with nil only asks, until its standing is enough or time is up.
func (d *Desk) tell(ctx context.Context, index int, status *plan.Status, enough func(Standing) bool) (Standing, error) {
	site := &d.Plan.Sites[index]
	if len(site.Zones) == 0 {
		return Standing{}, Refuse(NotGoverned, "%s moves no zone's currents, so it has no node", site.Name)
	}
	var standing Standing
	err := Refuse(Unreachable, "the node of %s (%s) does not answer", site.Name, node.Site(index))
	message := &wire.Tell{Number: d.number.Add(1), Status: status}
	ask(ctx, d, message, func(told *wire.Told) bool {
		if told.Number != message.Number || len(told.Epochs) != len(site.Zones) {
			return false
		}
		switch standing, err = d.standing(site, told), nil; {
		case status != nil && !told.Remote:
			err = Refuse(HasDevice, "%s takes its status from its own equipment", site.Name)
		case status != nil && told.Status != *status:
			err = Refuse(Superseded, "a later request has given %s another status", site.Name)
		}
		return err != nil || enough(standing)
	}, node.Site(index))
	return standing, err
}

// Standing asks a site or a transfer how it stands.
func (d *Desk) Standing(ctx context.Context, site int) (Standing, error) {
	return d.tell(ctx, site, nil, func(Standing) bool { return true })
}

// Report gives a site its status, and waits until every one of its zones has saved it.
func (d *Desk) Report(ctx context.Context, site int, status plan.Status) (Standing, error) {
	s, err := d.tell(ctx, site, &status, func(s Standing) bool { return s.Saved })
	if err == nil && !s.Saved {
		err = Refuse(NotSaved, "%s has the status, but not all of its zones have saved it yet", s.Name)
	}
	return s, err
}

// Permit is Report that also waits until the site may give what it wishes. If time runs out first,
// the wish stands. While a zone is down, a site is permitted as its promise ends, with nothing saved.
func (d *Desk) Permit(ctx context.Context, site int, status plan.Status) (Standing, error) {
	if !status.Connected {
		return d.Report(ctx, site, status)
	}
	s, err := d.tell(ctx, site, &status, func(s Standing) bool { return s.Saved && s.Permitted })
	if err == nil && !s.Permitted {
		err = Refuse(NotPermitted, "%s has no permit yet, and its wish stands; its limit is %g", s.Name, s.Limit)
	}
	return s, err
}

// Transfer asks for a transfer's permit, if no other transfer is under way on either feeder.
// It asks the other ties themselves, so the interlock outlives the desk.
func (d *Desk) Transfer(ctx context.Context, site int) (Standing, error) {
	planned, first := &d.Plan.Sites[site], len(d.Grid.Sites)
	if planned.Refused != "" {
		return Standing{}, Refuse(TransferRefused, "the plan refuses %s: %s", planned.Name, planned.Refused)
	}
	feeders := []int{d.Grid.Transfers[site-first].From, d.Grid.Transfers[site-first].To}
	if !d.claim(feeders, true) {
		return Standing{}, Refuse(TransferConflict, "another request for a transfer is under way on a feeder of %s", planned.Name)
	}
	defer d.claim(feeders, false)
	for i := range d.Grid.Transfers {
		t, other := &d.Grid.Transfers[i], &d.Plan.Sites[first+i]
		if other == planned || other.Refused != "" || !slices.Contains(feeders, t.From) && !slices.Contains(feeders, t.To) {
			continue
		}
		switch s, err := d.Standing(ctx, other.Index); {
		case err != nil:
			return Standing{}, Refuse(TransferUnknown, "%s shares a feeder with %s, whose node does not answer", planned.Name, other.Name)
		case !s.Known:
			return Standing{}, Refuse(TransferUnknown, "%s shares a feeder with %s, whose position has not been reported since its node started; "+
				"withdraw that one if it is in its normal position", planned.Name, other.Name)
		case s.Connected:
			return Standing{}, Refuse(TransferConflict, "%s shares a feeder with %s, which is asked for or in force", planned.Name, other.Name)
		}
	}
	return d.Permit(ctx, site, plan.Status{Connected: true, Output: plan.FullOutput})
}

// Withdraw says that a transfer's switches are in their normal position, and gives up its permit.
func (d *Desk) Withdraw(ctx context.Context, site int) (Standing, error) {
	return d.Report(ctx, site, plan.Status{})
}

// claim takes or frees all of some feeders, and reports whether it could.
func (d *Desk) claim(feeders []int, claimed bool) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if slices.ContainsFunc(feeders, func(f int) bool { return d.zones[f].claimed == claimed }) {
		return false
	}
	for _, f := range feeders {
		d.zones[f].claimed = claimed
	}
	return true
}
