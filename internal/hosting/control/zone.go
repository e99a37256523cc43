package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// zone is what the desk has heard from one zone, and turns the differences into events.
type zone struct {
	plan *plan.Zone
	ids  []node.ID
	log  *Log
	// view is the leader's last. heard is when it came, or the desk's start.
	view  *wire.View
	heard time.Time
	stale bool
	// moved is when each relay came onto its group.
	moved               []time.Time
	agents              []agent
	switches, elections uint64
	// claimed is set while a transfer is being asked for.
	claimed bool
}

type agent struct {
	heard                  time.Time
	recovered, diskFailing bool
	// origin is when its clock read 0, by the least delayed of its views.
	origin time.Time
	// health is as last announced.
	health string
}

// An agent's health.
const (
	agentReady       = "ready"
	agentRecovering  = "recovering"
	agentDiskFailing = "disk_failing"
	agentSilent      = "silent"
)

func newZone(planned *plan.Zone, log *Log, now time.Time) *zone {
	z := &zone{plan: planned, log: log, heard: now, moved: make([]time.Time, len(planned.Relays))}
	for a := range planned.Agents {
		z.ids, z.agents = append(z.ids, node.Agent(planned.Index, a)), append(z.agents, agent{})
	}
	return z
}

func (z *zone) routine(e Event) {
	e.Zone = z.plan.Name
	z.log.add(z.plan.Index, &e)
}

func (z *zone) notable(e Event) {
	e.Notable = true
	z.routine(e)
}

func (a *agent) healthAt(now time.Time) string {
	switch {
	case now.Sub(a.heard) > absentAfter:
		return agentSilent
	case a.diskFailing:
		return agentDiskFailing
	case !a.recovered:
		return agentRecovering
	}
	return agentReady
}

// readClock keeps the old origin, with 2% for drift, if a reading that was delayed can explain it.
func (a *agent) readClock(now time.Time, delay time.Duration, reading node.Time) {
	latest, drifted := now.Add(-reading), a.origin.Add(now.Sub(a.heard)/50)
	if a.origin = drifted; drifted.After(latest) || drifted.Before(latest.Add(-delay)) {
		a.origin = latest
	}
}

// age announces what follows from the passing of time.
func (z *zone) age(now time.Time) {
	if !z.stale && now.Sub(z.heard) > staleAfter {
		z.stale = true
		z.notable(Event{At: now, Kind: "stale", Text: "no leader answers"})
	}
	for i := range z.agents {
		a := &z.agents[i]
		if health := a.healthAt(now); health != a.health && (a.health != "" || health == agentReady) {
			if a.health != "" {
				z.notable(Event{At: now, Kind: "agent", Text: fmt.Sprintf("agent %s: %s", z.ids[i], health)})
			}
			a.health = health
		}
	}
}

func (z *zone) hear(now time.Time, delay time.Duration, from int, view *wire.View) {
	a := &z.agents[from]
	a.readClock(now, delay, view.Now)
	a.heard, a.recovered, a.diskFailing = now, view.Recovered, view.DiskFailing
	before := z.view
	// A deposed leader may still answer for a moment. Terms start again only if every disk was lost.
	if view.Certificate == nil || before != nil && view.Term < before.Term && now.Sub(z.heard) <= absentAfter ||
		len(view.Relays) != len(z.plan.Relays) || len(view.Certificate.Groups) != len(view.Relays) || len(view.Sites) != len(z.plan.Sites) || view.Certificate.Leader != from {
		return
	}
	if z.stale {
		z.notable(Event{At: now, Kind: "live", Epoch: view.Certificate.Epoch, Text: "a leader answers"})
	}
	z.view, z.heard, z.stale = view, now, false
	if before == nil {
		before = view
	}
	if view.Term != before.Term {
		z.elections++
		z.notable(Event{At: now, Kind: "elected", Epoch: view.Certificate.Epoch, Text: fmt.Sprintf("agent %s leads in term %d", z.ids[from], view.Term)})
	}
	switched, seen := z.compareRelays(now, before), now
	if len(switched) > 0 {
		seen = switched[0].At // causes are not timed, and should not be listed after their effects
	}
	z.compareHolds(seen, "held", view.Holds, before.Holds)
	z.compareHolds(seen, "released", before.Holds, view.Holds)
	for i := range view.Sites {
		z.compareSite(seen, i, &before.Sites[i].Saved, &view.Sites[i].Saved)
	}
	for _, e := range switched {
		z.switches++
		z.routine(e)
	}
}

func (z *zone) compareHolds(now time.Time, kind string, these, others []wire.Hold) {
	for _, h := range these {
		if slices.Contains(others, h) {
			continue
		}
		e := Event{At: now, Kind: kind, Epoch: z.view.Certificate.Epoch, Text: "the feeder is " + kind}
		if h.Subject == wire.OneRelay && h.Index < len(z.plan.Relays) {
			e.Relay = z.plan.Relays[h.Index].Name
		}
		if i := slices.IndexFunc(z.plan.Sites, func(s plan.Site) bool { return s.Index == h.Index }); h.Subject == wire.OneSite && i >= 0 {
			e.Site = z.plan.Sites[i].Name
		}
		if h.Subject != wire.WholeZone {
			e.Text = e.Relay + e.Site + " is " + kind
		}
		z.notable(e)
	}
}

func (z *zone) compareSite(now time.Time, i int, was, is *node.Change) {
	site := &z.plan.Sites[i]
	e := Event{At: now, Kind: "status", Site: site.Name, Epoch: z.view.Certificate.Epoch}
	switch {
	case is.Unbound && !was.Unbound:
		e.Kind, e.Text = "unbound", site.Name+" has no promise, and counts at nameplate"
	case site.Transfer && is.Status.Connected && !was.Status.Connected:
		e.Kind, e.Text = "transfer", "transfer "+site.Name+" is asked for"
	case site.Transfer && !is.Status.Connected && was.Status.Connected:
		e.Kind, e.Text = "transfer", "transfer "+site.Name+" is withdrawn"
	case site.Transfer || is.Status == was.Status && is.Unbound == was.Unbound:
		return
	case is.Status.Connected:
		e.Text = fmt.Sprintf("%s offers %.0f%%", site.Name, 100*share(is.Status.Output))
	default:
		e.Text = site.Name + " is disconnected"
	}
	e.Notable, e.echo = e.Kind != "status", e.Kind != "unbound" && site.Zones[0] != z.plan.Index
	z.routine(e)
}

// compareRelays returns the switches in order of time, and announces the rest.
func (z *zone) compareRelays(now time.Time, before *wire.View) (switched []Event) {
	for r := range z.view.Relays {
		was, is, planned := &before.Relays[r], &z.view.Relays[r], &z.plan.Relays[r]
		tell := func(kind, text string) Event {
			return Event{At: now, Kind: kind, Relay: planned.Name, Epoch: is.Epoch, Text: planned.Name + " " + text}
		}
		if is.Moved == 0 && is.Silent && !z.moved[r].IsZero() {
			// A new leader has yet to hear it, so the last word stands.
			is.Group, is.Epoch, is.Silent = was.Group, was.Epoch, was.Silent || is.Pinned
		} else if moved := is.Group != was.Group || was.Moved != 0 && is.Moved != was.Moved && before.Term == z.view.Term; moved || z.moved[r].IsZero() && !is.Silent {
			z.moved[r] = z.agents[z.view.Certificate.Leader].origin.Add(is.Moved)
			if e := tell("switched", "is on "+groupName(planned, is.Group)); moved {
				e.At, e.Group = z.moved[r], new(int(is.Group))
				switched = append(switched, e)
			}
		}
		switch {
		case is.Silent && !was.Silent:
			z.notable(tell("silent", "is silent, and falls back to its default"))
		case was.Silent && !is.Silent:
			z.notable(tell("heard", "is heard"))
		case is.Busy && !was.Busy && is.Moved == was.Moved:
			z.routine(tell("busy", "is picked up"))
		}
	}
	slices.SortStableFunc(switched, func(a, b Event) int { return a.At.Compare(b.At) })
	return switched
}

func groupName(relay *plan.Relay, group plan.Group) string {
	switch group {
	case plan.Inactive:
		return "no group, and trips nothing"
	case relay.Default():
		return fmt.Sprintf("group %d, its default", group)
	}
	return fmt.Sprintf("group %d", group)
}

func share[T int16 | uint16](thousandths T) float64 { return float64(thousandths) / plan.FullOutput }

// top is the most that a site gives at a level, as a share of nameplate.
func top(site *plan.Site, level plan.Level) float64 {
	if level == 0 {
		return 0
	}
	return share(site.Bands[min(level, site.Top())-1])
}
