// Package sites carries statuses to sites, and requests to transfers and islands, and says how each stands.
package sites

import (
	"context"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/archive"
	"github.com/epochrelay/epochrelay/internal/hosting/control/dispatch"
	"github.com/epochrelay/epochrelay/internal/hosting/control/lookup"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Client carries statuses to sites, and requests to transfers and islands.
type Client struct {
	watcher    *picture.Watcher
	dispatcher *dispatch.Client
	remarks    *archive.Remarks
	node       picture.Loop
	names      *lookup.Names
	plan       *plan.Plan
	date       func() time.Time

	reports reports
	newest  newest
	// feeders are by their zones' numbers. The watcher's lock guards them.
	feeders []feeder
}

// feeder is what is kept about the sites and switches of one zone.
type feeder struct {
	statuses statuses
	// claims counts the requests that are under way for one transfer, the claimant.
	claims   int
	claimant *plan.Site
}

// New returns one that has told no site anything yet. date gives the time of what people do.
func New(w *picture.Watcher, orders *dispatch.Client, r *archive.Remarks, date func() time.Time) *Client {
	return &Client{
		watcher: w, dispatcher: orders, remarks: r, date: date, node: w.Node, names: w.Names, plan: w.Names.Plan, feeders: make([]feeder, len(w.Zones)),
		reports: reports{current: map[int]*report{}, next: map[int]*report{}}, newest: newest{of: map[int]wish{}},
	}
}

// Standing is a site's or a transfer's own word on how it stands.
type Standing struct {
	Name string  `json:"name"`
	Node node.ID `json:"node"`
	// Known is false until the node has been given a status since its start.
	Known     bool    `json:"known"`
	Connected bool    `json:"connected"`
	Output    float64 `json:"output"`
	// Saved says that each of its zones has certified the status, in Epochs.
	Saved  bool          `json:"saved"`
	Epochs []reply.Epoch `json:"epochs"`
	// Limit is the most that it may give now, as a share of nameplate; at 0 it stays disconnected.
	Limit float64 `json:"limit"`
	// Permitted says that the status is a connected one, and that the limit covers it.
	Permitted bool `json:"permitted"`
	// Position is where a switch with logged permits may now be, and Declined which zone has turned it down, and why.
	Position string `json:"position,omitempty"`
	Declined string `json:"declined,omitempty"`
	// Doubt says why a reading gives no leave to close, though an order has had one.
	Doubt string `json:"doubt,omitempty"`
	// Driven says that its node works the switchgear. Position is then as read, and Known is false while it cannot be.
	Driven bool `json:"driven,omitempty"`
	// Fenced says that a change of plan has cut that node off from its agents.
	Fenced bool `json:"fenced,omitempty"`
	// Live says that an island may part and return with no outage.
	Live bool `json:"live,omitempty"`
	// Sheds names the machines that must be kept off while an island is not at home.
	Sheds []string `json:"sheds,omitempty"`

	declined node.Declined
	reason   node.Reason
	state    node.SwitchState
	// inForce is Permitted, or else closed away without a permit.
	inForce bool
	// untaken is set while the switchgear has yet to show the last order.
	untaken bool
	// claimed is set if another API has asked for it, and the switchgear has yet to show that.
	claimed bool
	// lapsed is set if it has had leave to close, which does not stand, and undecided if that is for want of a fresh answer.
	lapsed, undecided bool
	// heardAt is when its node answered, on the clock of the client's node, which counts a suspension.
	heardAt node.Time
}

func (d *Client) standing(site *plan.Site, told *wire.Told) Standing {
	s := Standing{
		Name: site.Name, Node: node.Site(site.Index), Known: told.Seq > 0 && !told.Unread, Driven: told.Driven, Connected: told.Status.Connected, Output: reply.Share(told.Status.Output),
		Fenced: told.Fenced, Epochs: []reply.Epoch{}, Limit: reply.Top(site, told.Limit), Permitted: told.Status.Connected && told.Limit >= told.Wish && !told.Unread && site.Refused == "",
		claimed: told.Claimed,
		state:   told.State, untaken: told.Untaken && !told.Dropped, lapsed: told.Lapsed, undecided: told.Calling, heardAt: d.node.Now() - told.HeldUp,
	}
	s.inForce, s.Permitted = s.Permitted, s.Permitted && !told.Unpermitted && (told.Driven || told.Declined.Reason == 0)
	for i, epoch := range told.Epochs {
		if epoch > 0 && s.Known {
			s.Epochs = append(s.Epochs, reply.Epoch{Zone: d.plan.Zones[site.Zones[i]].Name, Epoch: epoch})
		}
	}
	if site.Control == plan.Switched && s.Known {
		s.Position = reply.Positions[told.Position]
	}
	declined := told.Declined
	s.reason = declined.Reason
	if s.reason != 0 && declined.Zone < len(d.watcher.Zones) {
		s.Declined, s.declined = d.words(site, declined), declined
	}
	if site.Island {
		zone := d.plan.Zones[d.names.Feeders(site)[0]]
		s.Live = zone.ModeOf(site.Index) > 0 && !zone.Modes[zone.ModeOf(site.Index)-1].Isolated
		for _, machine := range zone.Sheds(site.Index) {
			s.Sheds = append(s.Sheds, d.plan.Sites[machine].Name)
		}
	}
	s.Saved = len(s.Epochs) == len(site.Zones)
	return s
}

// Governed refuses a site that has no node.
func Governed(site *plan.Site) error {
	if len(site.Zones) == 0 {
		return reply.Refuse(reply.NotGoverned, "%s moves no zone's currents, so it has no node", site.Name)
	}
	return nil
}

func hasDevice(site *plan.Site) error {
	return reply.Refuse(reply.HasDevice, "%s takes its status from its own equipment", site.Name)
}

func notTaken(site *plan.Site, undated bool) error {
	err := reply.Refuse(reply.NotTaken, "the switchgear of %s does not show the request: it is in local control, locked out or out of reach, or a hold has come since", site.Name)
	if undated {
		return reply.Adding(err, "Once it has been stopped, an order needs the header Epochrelay-Given, to show that it is no repeat of an earlier one")
	}
	return err
}

// tell gives a site a status, or with none only asks, until its standing is enough or time is up.
func (d *Client) tell(ctx context.Context, index int, message wire.Tell, enough func(Standing) bool) (Standing, error) {
	site := &d.plan.Sites[index]
	if err := Governed(site); err != nil {
		return Standing{}, err
	}
	var standing Standing
	err := reply.Refuse(reply.Unreachable, "the node of %s (%s) does not answer", site.Name, node.Site(index))
	status := message.Status
	// An order that is overtaken goes on as a question, but its answer is still acted on.
	message.Shows = message.Shows || (status != nil && !message.Formed) || message.Retract
	if message.Number == 0 {
		if status != nil && !dispatch.StillWanted(ctx) {
			return Standing{}, dispatch.Unwanted(site.Name)
		}
		message.Number = d.watcher.Next()
	}
	inDoubt := d.dateRequest(ctx, site, &message)
	picture.Ask(ctx, d.watcher, d.newest.begin(index, &message), func(told *wire.Told) bool {
		if told.Number != message.Number || len(told.Epochs) != len(site.Zones) {
			return false
		}
		d.newest.driven.Store(index, told.Driven)
		if told.Driven && !told.Untaken {
			message.Status = nil // the switchgear has it, and a gateway that restarts would take a repeat for a new order
		}
		standing, err = d.standing(site, told), nil
		standing.expire(site, &message, d.node.Now())
		switch {
		case told.Overtaken && inDoubt && told.Seq == 0:
			err = reply.Refuse(reply.TransferDeclined, "the node of %s has restarted since this withdrawal was first given, and cannot tell "+
				"whether its section has been opened since. Find that out, before you withdraw it again", site.Name)
		case told.Overtaken:
			err = overtakenError{d.node.Now() - node.AtLeast(told.OvertakenFor)}
		case status != nil && !told.Remote:
			err = hasDevice(site)
		case status != nil && told.Untaken && told.Passing:
			err = reply.Refuse(reply.NotPermitted, "the switchgear of %s has been sent the order, and may yet carry it out", site.Name)
			return false
		case status != nil && told.Untaken:
			err = notTaken(site, told.Dropped && message.Undated)
			return told.Dropped
		case status != nil && told.Driven && told.Seq == 0:
			return false // it has restarted, and has yet to read its switchgear
		case status != nil && (told.Status != *status || (told.Seq == 0 && d.newest.overtook(index, *status))): // no status reads as a disconnected one
			err = reply.Refuse(reply.Superseded, "a later request has given %s another status", site.Name)
		}
		return err != nil || enough(standing)
	}, node.Site(index))
	standing.expire(site, &message, d.node.Now())
	if err == nil {
		if why := d.whyShed(ctx, site); why != "" {
			standing.Limit, standing.Permitted, standing.Declined = 0, false, why
		}
	}
	return standing, err
}

// Standing asks a site or a transfer how it stands.
func (d *Client) Standing(ctx context.Context, site int) (Standing, error) {
	return d.tell(ctx, site, wire.Tell{}, func(Standing) bool { return true })
}

// Report gives a site its status, and waits until every one of its zones has saved it.
func (d *Client) Report(ctx context.Context, site int, status plan.Status) (Standing, error) {
	ctx = d.dispatcher.Arrive(ctx, dispatch.StatusOf(site), says{status: status})
	s, err := d.report(ctx, site, status, func(s Standing) bool { return s.Saved })
	if err == nil && !s.Saved {
		err = reply.Refuse(reply.NotSaved, "%s has the status, but not all of its zones have saved it yet", s.Name)
	}
	return s, err
}

// Permit is Report that also waits until the site may give what it wishes. If time runs out first,
// the wish stands. While a zone is down, a site is permitted as its promise ends, with nothing saved.
func (d *Client) Permit(ctx context.Context, site int, status plan.Status) (Standing, error) {
	if !status.Connected {
		return d.Report(ctx, site, status)
	}
	ctx = d.dispatcher.Arrive(ctx, dispatch.StatusOf(site), says{status: status})
	if why := d.whyShed(ctx, &d.plan.Sites[site]); why != "" {
		return Standing{}, reply.Refuse(reply.Shed, "%s must stay off: %s", d.plan.Sites[site].Name, why)
	}
	heeded := d.heeded(site, 0)
	s, err := d.report(ctx, site, status, func(s Standing) bool { return s.Saved && s.Permitted })
	if err == nil && !s.Permitted {
		err = reply.Refuse(reply.NotPermitted, "%s has no permit yet, and its wish stands; its limit is %g", s.Name, s.Limit)
	} else if err == nil && !s.Saved && heeded && d.heeded(site, s.Limit) {
		err = reply.Refuse(reply.NotSaved, "%s has its permit, and its limit is %g, but not all of its zones have saved the status yet", s.Name, s.Limit)
	}
	return s, err
}

// heeded reports whether all of a site's zones have leaders, and it has not freed itself of them, as its limit
// would show. Otherwise it must not be held back.
func (d *Client) heeded(site int, limit float64) bool {
	d.watcher.Lock()
	defer d.watcher.Unlock()
	planned := &d.plan.Sites[site]
	unlimited := limit >= reply.Top(planned, planned.Top())
	unbound := func(s wire.SiteView) bool { return unlimited && s.Saved.Site == site && s.Saved.Unbound }
	return !slices.ContainsFunc(d.watcher.ZonesOf(planned), func(z *picture.Zone) bool {
		return z.State(time.Now(), 0) != picture.Live || slices.ContainsFunc(z.View.Sites, unbound)
	})
}
