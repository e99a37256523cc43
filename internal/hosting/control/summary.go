package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A zone's state.
const (
	// Live says that a leader has answered lately. In any other state the figures are stale.
	Live = "live"
	// Leaderless says that agents answer, but none of them leads.
	Leaderless = "leaderless"
	// Unheard says that no agent answers. The zone may be working all the same.
	Unheard = "unheard"
)

// Summary is a zone at a glance.
type Summary struct {
	Name       string `json:"name"`
	Substation string `json:"substation"`
	State      string `json:"state"`
	// AgeS is how old the leader's last answer is. Epoch is 0 if there has been none.
	AgeS  float64 `json:"age_s"`
	Epoch uint64  `json:"epoch"`
	Term  uint64  `json:"term"`
	Counts
	// Attention is what an operator should know, the gravest first.
	Attention []Notice `json:"attention"`
}

// Counts are a zone's tallies. Fuses are in none of them.
type Counts struct {
	Relays       int `json:"relay_count"`
	Adapted      int `json:"relays_adapted"`
	Silent       int `json:"relays_silent"`
	Inactive     int `json:"relays_inactive"`
	Unbound      int `json:"sites_unbound"`
	Holds        int `json:"holds"`
	Agents       int `json:"agent_count"`
	AgentsReady  int `json:"agents_ready"`
	DisksFailing int `json:"disks_failing"`
	// Switches and Elections are those that the desk has seen.
	Switches  uint64 `json:"switches"`
	Elections uint64 `json:"elections"`
}

// Notice is one thing to know. Its severity is alarm, warning or note.
type Notice struct {
	Severity string `json:"severity"`
	Text     string `json:"text"`
}

// Summaries returns every zone, in the plan's order.
func (d *Desk) Summaries() []Summary {
	d.mu.Lock()
	defer d.mu.Unlock()
	now, all := time.Now(), make([]Summary, len(d.zones))
	for i, z := range d.zones {
		all[i] = d.summary(now, z)
	}
	return all
}

func (d *Desk) summary(now time.Time, z *zone) Summary {
	s := Summary{
		Name: z.plan.Name, Substation: d.Grid.Feeders[z.plan.Index].Substation, State: z.state(now),
		AgeS: seconds(now.Sub(z.heard)), Counts: z.count(now), Attention: []Notice{},
	}
	if z.view != nil {
		s.Epoch, s.Term = z.view.Certificate.Epoch, z.view.Term
	}
	say := func(severity string, count int, one, many string) {
		if count == 1 {
			s.Attention = append(s.Attention, Notice{severity, one})
		} else if count > 1 {
			s.Attention = append(s.Attention, Notice{severity, fmt.Sprint(count, " ", many)})
		}
	}
	switch s.State {
	case Unheard:
		say("alarm", 1, "no agent answers, so its state is unknown", "")
		return s
	case Leaderless:
		say("alarm", 1, "no leader answers; without one its relays go to their defaults", "")
	default:
		say("alarm", s.Inactive, "1 relay is inactive", "relays are inactive")
		say("warning", s.Silent, "1 relay is silent", "relays are silent")
	}
	say("warning", s.DisksFailing, "1 agent's disk fails", "agents' disks fail")
	say("warning", s.Agents-s.AgentsReady-s.DisksFailing, "1 agent is down or recovering", "agents are down or recovering")
	if s.State == Live {
		say("warning", s.Unbound, "1 site or tie has no known status", "sites or ties have no known status")
		say("note", s.Holds, "1 operator's hold", "operators' holds")
	}
	return s
}

func (z *zone) state(now time.Time) string {
	switch {
	case z.view != nil && now.Sub(z.heard) <= staleAfter:
		return Live
	case slices.ContainsFunc(z.agents, func(a agent) bool { return now.Sub(a.heard) <= staleAfter/2 }):
		return Leaderless
	}
	return Unheard
}

func (z *zone) count(now time.Time) Counts {
	c := Counts{Agents: len(z.agents), Switches: z.switches, Elections: z.elections}
	for i := range z.agents {
		switch z.agents[i].healthAt(now) {
		case agentReady:
			c.AgentsReady++
		case agentDiskFailing:
			c.DisksFailing++
		}
	}
	for r := range z.plan.Relays {
		planned := &z.plan.Relays[r]
		if planned.IsFuse() {
			continue
		}
		switch c.Relays++; {
		case z.view == nil:
		case z.view.Relays[r].Silent:
			c.Silent++
		case z.view.Relays[r].Group == plan.Inactive:
			c.Inactive++
		case z.view.Relays[r].Group < planned.Default():
			c.Adapted++
		}
	}
	if z.view == nil {
		return c
	}
	c.Holds = len(z.view.Holds)
	for i := range z.view.Sites {
		if site := &z.plan.Sites[i]; z.view.Sites[i].Saved.Unbound && site.Refused == "" && !z.held(wire.OneSite, site.Index) {
			c.Unbound++
		}
	}
	return c
}

func (z *zone) held(subject wire.Subject, index int) bool {
	return z.view != nil && slices.Contains(z.view.Holds, wire.Hold{Subject: subject, Index: index})
}

func seconds(d node.Time) float64 { return float64(d.Microseconds()) / 1e6 }
