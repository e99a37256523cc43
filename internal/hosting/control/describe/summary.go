package describe

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// Summary is a zone at a glance.
type Summary struct {
	Name string `json:"name"`
	// Number is the one in its nodes' names.
	Number     int    `json:"number"`
	Substation string `json:"substation"`
	State      string `json:"state"`
	// AgeS is how old the leader's last answer may be, with its time on the way. Epoch, Term and Tallies are nil if there has been none.
	AgeS  float64 `json:"age_s"`
	Epoch *uint64 `json:"epoch"`
	Term  *uint64 `json:"term"`
	// DelayS is the part of AgeS that the answer may have spent on its way, or waiting for this API.
	DelayS float64 `json:"delay_s,omitempty"`
	// MeteredAgeS is the age of the oldest reading of a relay on a metered link. Mode and Tallies rest on that.
	MeteredAgeS float64 `json:"metered_age_s,omitempty"`
	// Mode is the one that the feeder has, and Shortfalls say why that is less than OrderedMode. Each mode is nil if it is not known.
	Mode        *string              `json:"mode"`
	OrderedMode *string              `json:"ordered_mode"`
	Shortfalls  []achieved.Shortfall `json:"shortfalls,omitempty"`
	// PlainOrder is the last order with no ID, unless that was for normal.
	PlainOrder string `json:"plain_order,omitempty"`
	// NoFastTrip is set for a feeder with fire risk whose plan has none.
	NoFastTrip *plan.Shortfall `json:"no_fast_trip,omitempty"`
	// ProofOutdated says that only an earlier release has proven its settings, or that nobody has accepted its ordered pairs.
	ProofOutdated bool `json:"proof_outdated,omitempty"`
	// ReclosesBetweenModes says that its plan has two modes for fire with no direct way between them.
	ReclosesBetweenModes bool `json:"recloses_between_modes,omitempty"`
	// Modes are those that can be ordered, if there is a choice.
	Modes  []string        `json:"modes,omitempty"`
	Change *picture.Change `json:"change,omitempty"`
	// Pending are the orders for its transfers and islands that have not been carried out.
	Pending []Pending `json:"pending,omitempty"`
	// Orders are the standing ones that it follows, or is to. Other zones' logs may tell of them.
	Orders []ZoneOrder `json:"orders,omitempty"`
	// Bypassed names the relay that is declared out, if any.
	Bypassed string `json:"bypassed,omitempty"`
	// Abnormal has the declarations that it is switched as its plan does not foresee.
	Abnormal []reply.Hold `json:"abnormal,omitempty"`
	// Tagged names the relays that last showed a hot-line tag.
	Tagged []string `json:"tagged,omitempty"`
	Counts
	*Tallies
	// Attention is what an operator should know, the gravest first.
	Attention []reply.Notice `json:"attention"`
}

// Tallies are what only a leader knows. Fuses are in none of them.
type Tallies struct {
	Adapted    int `json:"relays_adapted"`
	Silent     int `json:"relays_silent"`
	Inactive   int `json:"relays_inactive"`
	Local      int `json:"relays_local"`
	Unwritable int `json:"relays_unwritable"`
	InDoubt    int `json:"relays_in_doubt"`
	Unvouched  int `json:"-"` // Attention names each
	Astray     int `json:"relays_astray"`
	Metered    int `json:"relays_metered"`
	// Local includes Astray. Exposed counts those relays, and the switches that are in force without their settings.
	Exposed int `json:"exposures"`
	// Uncommissioned relays need a pass that they lack, and Revoked ones have lost theirs.
	Uncommissioned int `json:"relays_uncommissioned"`
	Revoked        int `json:"relays_revoked"`
	Unbound        int `json:"sites_unbound"`
	Holds          int `json:"holds"`
	// StuckOpen counts the switches that have load cut off and will not close by themselves. Clients have their alarms.
	StuckOpen int `json:"-"`
}

// Counts are what the client knows by itself.
type Counts struct {
	Relays       int `json:"relay_count"`
	Agents       int `json:"agent_count"`
	AgentsReady  int `json:"agents_ready"`
	DisksFailing int `json:"disks_failing"`
	picture.Troubled
	// Switches and Elections are those that the client has seen.
	Switches  uint64 `json:"switches"`
	Elections uint64 `json:"elections"`
}

// Surroundings are what a summary needs besides its zone's picture.
type Surroundings struct {
	Substation string
	Orders     []ZoneOrder
	// Attended has the places in the zone of the switches that are worked by hand.
	Attended []int
	// Told are the absences that a machine's notice stands for, so they get no warning.
	Told Absences
	// Utility has the other zones.
	Utility *picture.Watcher
}

// SummaryOf gives a zone at a glance, as of a reading.
func SummaryOf(z *picture.Zone, now time.Time, read uint64, around Surroundings) Summary {
	told := around.Told
	s := Summary{
		Name: z.Plan.Name, Number: z.Plan.Index, Substation: around.Substation, State: z.State(now, read),
		AgeS: reply.Seconds(now.Sub(z.Heard) + z.Delay), DelayS: reply.Seconds(z.Delay),
		Counts: countsOf(z, now, read), NoFastTrip: z.NoFastTrip, ProofOutdated: z.Plan.Outdated, Orders: around.Orders,
	}
	s.Attention = orderNotices(s.Orders)
	if z.View != nil {
		s.Epoch, s.Term, s.Tallies = &z.View.Certificate.Epoch, &z.View.Term, TalliesOf(z)
		s.MeteredAgeS, s.Abnormal, s.Tagged = z.MeteredAgeS(now), z.Abnormal(), z.Tagged()
		s.Mode, s.OrderedMode, s.Shortfalls, s.Change = z.Mode(), z.OrderedMode(), z.Shortfalls(), z.Change(now)
		if plain := z.View.Modes.LastPlain(); plain != 0 {
			s.PlainOrder = z.Plan.OrderOf(plain)
		}
		if z.Out() >= 0 {
			s.Bypassed = z.Plan.Relays[z.Out()].Name
		}
	}
	if fault := z.Plan.CrossingFault(); fault != "" {
		s.ReclosesBetweenModes = true
		s.Attention = append(s.Attention, reply.Notice{Severity: "alarm", Text: "it " + fault + ", and may keep one when the other is ordered. Order only one of them, fast-trip if it has that, and have the protection engineer " + plan.CrossingRemedy})
	}
	if z.HasChoice() {
		s.Modes = z.Orderables()
	}
	var troubles []reply.Notice
	s.Troubled, troubles = z.Troubles(now)
	say := func(severity string, count int, one, many string) {
		if count == 1 {
			s.Attention = append(s.Attention, reply.Notice{Severity: severity, Text: one})
		} else if count > 1 {
			s.Attention = append(s.Attention, reply.Notice{Severity: severity, Text: fmt.Sprint(count, " ", many)})
		}
	}
	switch s.State {
	case picture.Unheard:
		say("alarm", 1, "no agent answers, so its state is unknown", "")
		return s
	case picture.Unbegun:
		say("alarm", 1, "it has no log, or only an old one, and grants nothing until `ctl begin`", "")
		s.Attention = append(s.Attention, troubles...)
		return s
	case picture.Leaderless:
		text := "no leader answers; it keeps its mode and takes no order, and any leases run out"
		if z.AnswersLate(now, read) {
			text = "its leader answers, but has not confirmed this reading within the wait"
		}
		say("alarm", 1, text, "")
	default:
		if s.Bypassed != "" {
			say("alarm", 1, s.Bypassed+" is declared out, and must stay bypassed until it is reinstated", "")
		}
		for _, name := range z.Switching().Uncovered {
			say("alarm", 1, name+" is closed without its settings, so faults may find less than the margin", "")
		}
		s.Attention = append(s.Attention, supplierNotices(z, now, around.Utility)...)
		s.Attention = append(s.Attention, switchNotices(z, around.Attended...)...)
		for _, name := range unshed(z) {
			say("alarm", 1, name+" is connected in an island, where it could feed a fault for too long: switch it off", "")
		}
		if s.Change != nil {
			s.Attention = append(s.Attention, s.Change.Notice())
		}
		s.Pending = pendingIn(z, now, around.Utility.ZonesOf)
		for _, pending := range s.Pending {
			s.Attention = append(s.Attention, pending.notice())
		}
		say("alarm", s.Astray, "1 relay is on an unexpected group, until it is released",
			"relays are on unexpected groups, until they are released")
		say("alarm", s.Inactive, "1 relay is inactive", "relays are inactive")
		say("alarm", s.Local-s.Astray, "1 relay is in local control, so faults may find less than the margin", "relays are in local control, so faults may find less than the margin")
		say("alarm", s.Revoked, "1 relay has lost its pass", "relays have lost their passes")
		say("alarm", s.Unwritable, "1 relay can be read but not written", "relays can be read but not written")
		s.Attention = append(s.Attention, doubtNotices(z)...)
		s.Attention = append(s.Attention, modeNotices(z)...)
		say("warning", s.Silent-told.Relays, "1 relay is silent", "relays are silent")
		say("warning", s.Uncommissioned, "1 relay is not commissioned", "relays are not commissioned")
	}
	if s.ProofOutdated {
		s.Attention = append(s.Attention, reply.Notice{Severity: "warning", Text: "only an earlier release has proven its settings, or its ordered pairs are not accepted: verify them, or plan again"})
	}
	s.Attention = append(s.Attention, troubles...)
	say("warning", s.DisksFailing, "1 agent's disk fails", "agents' disks fail")
	say("warning", s.Agents-s.AgentsReady-s.DisksFailing-told.Agents, "1 agent is down or recovering", "agents are down or recovering")
	if s.State == picture.Live && s.AgentsReady+told.Agents <= node.Majority(s.Agents) {
		say("warning", 1, "one more agent's restart would stop it", "")
	}
	if s.State == picture.Live {
		say("warning", s.Unbound-told.Sites, "1 site or tie has no known status", "sites or ties have no known status")
		if s.Tagged != nil {
			say("note", 1, "a hot-line tag was last read at "+reply.Listed(s.Tagged, ", ")+"; epochrelay enforces no tag", "")
		}
		say("note", s.Holds, "1 operator's hold", "operators' holds")
	}
	gravity := func(n reply.Notice) int { return slices.Index([]string{"alarm", "warning", "note"}, n.Severity) }
	slices.SortStableFunc(s.Attention, func(a, b reply.Notice) int { return gravity(a) - gravity(b) })
	return s
}

// Spare is how many more agents the zone can be without.
func (c Counts) Spare() int { return max(0, c.AgentsReady-node.Majority(c.Agents)) }

func countsOf(z *picture.Zone, now time.Time, read uint64) Counts {
	c := Counts{Agents: len(z.Agents), Switches: z.Switches, Elections: z.Elections}
	for i := range z.Agents {
		switch z.ShownHealth(now, read, i) {
		case picture.AgentReady:
			c.AgentsReady++
		case picture.AgentDiskFailing:
			c.DisksFailing++
		}
	}
	for r := range z.Plan.Relays {
		if !z.Words[r].Fuse {
			c.Relays++
		}
	}
	return c
}

// TalliesOf counts a zone's relays, sites and holds by how they stand. The zone must have a view.
func TalliesOf(z *picture.Zone) *Tallies {
	c := &Tallies{Holds: len(z.Holds())}
	for r := range z.Plan.Relays {
		heard, word := &z.View.Relays[r], &z.Words[r]
		switch {
		case word.Fuse:
		case word.Silent:
			c.Silent++
		case heard.Unheard || heard.Unreadable || heard.Local:
		case heard.Group == plan.Inactive:
			c.Inactive++
		case heard.Group < word.Normal:
			c.Adapted++
		}
		switch commissioningOf(z, r) {
		case uncommissioned, changed, void:
			c.Uncommissioned++
		case revoked:
			c.Revoked++
		}
		if word.Metered {
			c.Metered++
		}
		if heard.Local {
			c.Local++
		}
		if heard.Astray {
			c.Astray++
		}
		if inDoubt(z, r) {
			c.InDoubt++
		}
		if heard.Unvouched {
			c.Unvouched++
		}
		if heard.Unwritable {
			c.Unwritable++
		}
	}
	c.Exposed = c.Local + len(z.Switching().Uncovered)
	for _, notice := range switchNotices(z) {
		if notice.Severity == "alarm" {
			c.StuckOpen++
		}
	}
	for i := range z.View.Sites {
		if LacksStatus(z, i) {
			c.Unbound++
		}
	}
	return c
}

// LacksStatus reports whether the site at a place in the zone should have a status, and has none.
func LacksStatus(z *picture.Zone, i int) bool {
	site := &z.Plan.Sites[i]
	return z.View.Sites[i].Saved.Unbound && site.Refused == "" && !z.Held(wire.OneSite, site.Index)
}

// modeNotices tells of what the feeder lacks of its mode, or would lack if fast trip were ordered.
func modeNotices(z *picture.Zone) (notices []reply.Notice) {
	var shortfalls []achieved.Shortfall
	if z.AtRest() {
		shortfalls = z.Standing().Shortfalls
	}
	if len(shortfalls) > 0 {
		// Nothing but a new plan can stop a device beyond the head from reclosing, and an alarm would stand all season.
		// Nor is an ordinary day's switching an alarm.
		severity, ordinaryDay := "warning", !plan.ForFire(z.Plan.OrderOf(z.View.Modes.Ordered))
		expected := func(s achieved.Shortfall) bool {
			return s.Code == achieved.Recloses || (s.Code == achieved.Abnormal && ordinaryDay)
		}
		if slices.ContainsFunc(shortfalls, func(s achieved.Shortfall) bool { return !expected(s) }) {
			severity = "alarm"
		}
		notices = append(notices, reply.Notice{Severity: severity, Text: "it is " + z.Standing().String()})
	}
	notices = slices.Concat(notices, keptNotices(z), followedNotices(z), unreadTagNotices(z))
	if z.NoFastTrip != nil && !slices.Contains(shortfalls, achieved.Lacks(z.Plan, plan.FastTrip)) {
		notices = append(notices, reply.Notice{Severity: "warning", Text: achieved.Lacks(z.Plan, plan.FastTrip).String()})
	}
	return notices
}

// Absences counts some of a zone's nodes that are not heard.
type Absences struct{ Agents, Relays, Sites int }
