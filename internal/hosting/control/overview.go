package control

import (
	"context"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/census"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/fleet"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Overview is every zone at a glance, and the machines' notices.
type Overview struct {
	Zones     []describe.Summary `json:"zones"`
	Machines  int                `json:"machine_count"`
	Attention []reply.Notice     `json:"attention"`
	// Stopped names the machines whose programs are known not to run.
	Stopped []string `json:"stopped_machines,omitempty"`
	// Holds counts a site's hold once, where the zones each count it.
	Holds int `json:"holds"`
}

// Overview asks every zone's leader how it stands. If it is to fold, zones do not repeat the warnings that a machine's notice stands for.
// With recent, here and below, a zone that is slow to answer is shown by its last view, if that has only just come.
func (d *Client) Overview(ctx context.Context, fold, recent bool) Overview {
	read, holds := d.Watcher.Survey(ctx), d.Watcher.Holds()
	d.Watcher.Lock()
	defer d.Watcher.Unlock()
	machines, unheard := d.Fleet.Report(time.Now()), map[string]census.Trouble{}
	for _, m := range machines {
		if i := slices.IndexFunc(m.Troubles, func(t census.Trouble) bool { return t.Cause.ExplainsSilence() }); i >= 0 {
			unheard[m.Name] = m.Troubles[i]
		}
	}
	isTold := func(id node.ID) bool {
		t, troubled := unheard[d.Fleet.MachineOf(id)]
		concerned := t.Nodes == nil || slices.Contains(t.Nodes, id)
		return troubled && (concerned || id.Role() != node.RoleSite) // a site that is heard can have no status too
	}
	o := Overview{Zones: make([]describe.Summary, len(d.Watcher.InService)), Machines: len(machines), Attention: fleet.MachineNotices(machines), Holds: holds}
	for _, m := range machines {
		if t := unheard[m.Name]; t.Nodes == nil && t.Cause == census.Stopped {
			o.Stopped = append(o.Stopped, m.Name)
		}
	}
	var spareless, silent []string
	for i, z := range d.Watcher.InService {
		now := d.Watcher.GiveWay(i)
		var told describe.Absences
		if fold && len(unheard) > 0 {
			told = fleet.AbsencesOf(z, now, isTold)
		}
		s := d.summaryBesides(told, now, z, z.Judged(now, read, recent))
		if s.State == picture.Live && told.Agents > 0 && s.Spare() == 0 {
			spareless = append(spareless, s.Name)
		}
		if s.State == picture.Live && told.Relays+told.Sites > 0 {
			silent = append(silent, s.Name)
		}
		o.Zones[i] = s
	}
	o.warnOf(spareless, "one more agent's restart would stop")
	o.warnOf(silent, "relays or sites are silent in")
	return o
}

// warnOf says once what the machines' troubles mean for some zones.
func (o *Overview) warnOf(zones []string, text string) {
	if len(zones) > 0 {
		o.Attention = append(o.Attention, reply.Notice{Severity: "warning", Text: text + " " + fleet.CountedZones(zones)})
	}
}

// Zone asks a zone's leader how it stands.
func (d *Client) Zone(ctx context.Context, index int, recent bool) describe.Zone {
	z := d.Watcher.Zones[index]
	d.Watcher.Lock()
	suppliers := d.Watcher.Suppliers(z)
	d.Watcher.Unlock()
	picture, view := d.picture(z, d.Watcher.Refresh(ctx, append(suppliers, z)...), recent)
	if view != nil {
		describe.Explain(z.Plan, view, picture.Relays) // slow enough to be kept out of the lock
	}
	picture.Relays = slices.DeleteFunc(picture.Relays, func(r describe.Relay) bool { return z.Plan.Relays[r.Node.Index()].Vacant() })
	return picture
}

func (d *Client) picture(z *picture.Zone, read uint64, recent bool) (describe.Zone, *wire.View) {
	d.Names.Sections(z.Plan.Index) // the first call is slow, so it is made without the lock
	d.Watcher.Lock()
	defer d.Watcher.Unlock()
	now, survey := time.Now(), picture.Survey{Read: read, Recent: recent}
	read = z.Judged(now, read, recent)
	digest := func() string { return d.roster.Digest(d.Plan, z.Plan.Index) }
	described := describe.ZoneOf(z, now, read, d.summary(now, z, read), d.Watcher, d.Fleet.MachineOf, digest)
	if describe.WantsFireMode(z, described.Orders, "") {
		described.Unprotected = describe.UnprotectedIn(z, now, survey, d.Watcher)
	}
	return described, z.View
}

// Relay asks a relay's leader how it stands.
func (d *Client) Relay(ctx context.Context, id node.ID) (describe.Relay, error) {
	picture := d.Zone(ctx, id.Zone(), false)
	if len(picture.Relays) == 0 {
		return describe.Relay{}, reply.Refuse(reply.Unreachable, "no leader of %s has answered yet", picture.Name)
	}
	return picture.Relays[slices.IndexFunc(picture.Relays, func(r describe.Relay) bool { return r.Node == id })], nil
}

// Summaries asks every zone's leader how it stands, and returns them in the plan's order.
func (d *Client) Summaries(ctx context.Context) []describe.Summary {
	read := d.Watcher.Survey(ctx)
	d.Watcher.Lock()
	defer d.Watcher.Unlock()
	all := make([]describe.Summary, len(d.Watcher.InService))
	for i, z := range d.Watcher.InService {
		all[i] = d.summary(d.Watcher.GiveWay(i), z, read)
	}
	return all
}

func (d *Client) summary(now time.Time, z *picture.Zone, read uint64) describe.Summary {
	return d.summaryBesides(describe.Absences{}, now, z, read)
}

// summaryBesides gives no warning of the absences that have been told of.
func (d *Client) summaryBesides(told describe.Absences, now time.Time, z *picture.Zone, read uint64) describe.Summary {
	return describe.SummaryOf(z, now, read, describe.Surroundings{
		Substation: d.Grid.Feeders[d.Names.Place(z.Plan.Index)].Substation,
		Orders:     d.Standing.OrdersOf(z, read), Attended: d.Sites.AttendedIn(z), Told: told, Utility: d.Watcher,
	})
}

// Removed has only the troubles of removed feeders' agents, which still keep their records.
func (d *Client) Removed() (all []describe.Summary) {
	d.Watcher.Lock()
	defer d.Watcher.Unlock()
	for _, z := range d.Watcher.Zones {
		if z.Plan.Retired {
			counts, _ := z.Troubles(time.Now())
			all = append(all, describe.Summary{Name: z.Title(), Counts: describe.Counts{Troubled: counts}})
		}
	}
	return all
}
