package picture

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const (
	// Slots is how many a round has. Each leader is asked in one of them, so that the answers do not come at once.
	Slots = 30
	// SlotTime is the length of each.
	SlotTime = 10 * time.Millisecond
	// FollowerRounds is how many rounds pass between questions to the agents that do not lead.
	FollowerRounds = 4
	// StaleAfter is how long a leader may go unheard before its zone's picture is stale.
	StaleAfter = 1500 * time.Millisecond
	// AbsentAfter is the same for any agent's health.
	AbsentAfter = 4 * time.Second
)

// Zone is what the client has heard from one zone, and turns the differences into events.
type Zone struct {
	Plan *plan.Zone
	IDs  []node.ID
	// standbys are the second nodes of its relays.
	standbys []node.ID
	log      *Log
	// utility has every zone, by its index.
	utility []*Zone
	// View is the leader's last. heard is when it came, or the client's start, and delay the most that it took.
	View       *wire.View
	Heard      time.Time
	Delay      time.Duration
	leastDelay leastDelay
	Stale      bool
	// TermHeard is when the first view of its term came.
	TermHeard time.Time
	reading
	deeds
	continuity
	Words  []lastWord
	moved  movesTaken
	blinds blinds
	// legs keeps each mode's moves there and back, once they are needed.
	legs map[way][]Move
	// standings keeps what each mode gives, once that is needed. announced is the standing that the last event told of.
	standings           map[int]achieved.Standing
	NoFastTrip          *plan.Shortfall
	announced           string
	Agents              []agent
	Switches, Elections uint64
	// saving and settling add up those of every term.
	saving, settling wire.Histogram
	// step is the goal, mode and phase that the zone has had since stepped. stall is the last one announced of that step.
	step    [3]int
	stepped time.Time
	stalled bool
	stall   string
}

type agent struct {
	// excused is when its leader had surely heard it, as it was last left unasked.
	Heard, excused         time.Time
	recovered, DiskFailing bool
	unbegun                bool
	// CutOff says that the leader does not hear it, and rejoined when it last could not have.
	CutOff   bool
	rejoined time.Time
	// Deaf lists those that it does not hear as a follower. parted is set for one of two that do not hear each other.
	Deaf     []int
	parted   bool
	Troubles wire.Troubles
	// origin is when its clock read 0, by the least delayed of its views. It was no sooner than earliest.
	origin, earliest time.Time
	// Spoke is the earliest that its last view can have been sent.
	Spoke time.Time
	// health is as last announced.
	health string
}

// An agent's health.
const (
	AgentReady       = "ready"
	agentRecovering  = "recovering"
	AgentDiskFailing = "disk_failing"
	AgentCutOff      = "cut_off"
	AgentSilent      = "silent"
)

// NewZone returns one of which nothing has been heard.
func NewZone(planned *plan.Zone, log *Log, now time.Time) *Zone {
	z := &Zone{Plan: planned, log: log, legs: map[way][]Move{}, Heard: now, Words: make([]lastWord, len(planned.Relays))}
	for r := range planned.Relays {
		z.Words[r].Fuse, z.Words[r].Normal = planned.Relays[r].IsFuse(), planned.Relays[r].Default()
	}
	z.passOrders = map[wire.Pass]uint64{}
	z.standings, z.NoFastTrip = map[int]achieved.Standing{}, planned.NoFastTrip()
	z.IDs, z.Agents = node.Agents(planned), make([]agent, planned.Agents)
	return z
}

func (z *Zone) routine(e Event) {
	e.Zone = z.Plan.Name
	z.log.add(z.Plan.Index, &e)
}

// Notable logs an event that an operator should see.
func (z *Zone) Notable(e Event) {
	e.Notable = true
	z.routine(e)
}

// HealthAt is its health at a time.
func (a *agent) HealthAt(now time.Time) string {
	switch {
	case a.silence(now) > AbsentAfter:
		return AgentSilent
	case a.DiskFailing:
		return AgentDiskFailing
	case !a.recovered, a.CutOff && now.Sub(a.rejoined) < StaleAfter:
		return agentRecovering
	case a.CutOff, a.parted:
		return AgentCutOff
	}
	return AgentReady
}

// ShownHealth is an agent's health as of a reading. It is ready only if its leader or this client has just heard it,
// while healthAt gives it some seconds, so that a little loss makes no event.
func (z *Zone) ShownHealth(now time.Time, read uint64, i int) string {
	a := &z.Agents[i]
	heardByLeader := z.State(now, read) == Live && !slices.Contains(z.View.Quiet, i)
	health := a.HealthAt(now)
	if health == AgentReady && !heardByLeader && now.Sub(a.Heard) > node.QuietAfter {
		return AgentSilent
	}
	return health
}

// readClock keeps the old origin, with 2% for drift, if a reading that was delayed can explain it.
func (a *agent) readClock(now time.Time, delay time.Duration, reading node.Time) {
	drift := now.Sub(a.Heard) / 50
	latest, drifted, before := now.Add(-reading), a.origin.Add(drift), a.earliest.Add(-drift)
	a.origin, a.earliest = latest, latest.Add(-delay)
	if explained := !drifted.After(latest) && !drifted.Before(a.earliest); explained {
		a.origin = drifted
	}
	if !before.After(a.origin) {
		a.earliest = later(a.earliest, before)
	}
}

// datingDoubt is that of any event which is dated by its clock.
func (a *agent) datingDoubt() string {
	if late := a.origin.Sub(a.earliest); late > record.Tolerance {
		return fmt.Sprintf("it may have been up to %.1f s earlier, since its leader's answers have all been slow", late.Seconds())
	}
	return ""
}

// Age announces what follows from the passing of time.
func (z *Zone) Age(now time.Time) {
	if !z.Stale && now.Sub(z.Heard) > StaleAfter {
		z.Stale = true
		z.wake()
		z.Notable(Event{At: now, Kind: "stale", Text: "no leader answers"})
	}
	for i := range z.Agents {
		a := &z.Agents[i]
		a.CutOff = a.CutOff && !z.Stale
		a.parted = slices.ContainsFunc(a.Deaf, func(j int) bool {
			worse := cmp.Or(len(a.Deaf)-len(z.Agents[j].Deaf), i-j) > 0
			return worse && slices.Contains(z.Agents[j].Deaf, i) && z.Agents[j].HealthAt(now) == AgentReady
		})
		if health := a.HealthAt(now); health != a.health && (a.health != "" || health == AgentReady) {
			if a.health != "" {
				z.Notable(Event{At: now, Kind: "agent", Text: fmt.Sprintf("agent %s: %s", z.IDs[i], strings.ReplaceAll(health, "_", " "))})
			}
			a.health = health
		}
	}
}

// hear takes in an agent's view. next is a number above that of every read so far.
func (z *Zone) hear(now time.Time, delay time.Duration, from int, view *wire.View, next uint64) {
	a := &z.Agents[from]
	a.Deaf = nil
	if view.Certificate == nil {
		a.Deaf = view.CutOff
	}
	a.readClock(now, delay, view.Now)
	a.Spoke = now.Add(-delay)
	if !a.recovered || a.silence(now) > StaleAfter {
		a.rejoined = now
	}
	if view.Unbegun != nil && !a.unbegun {
		z.wake()
	}
	a.Heard, a.recovered, a.DiskFailing, a.unbegun = now, view.Recovered, view.DiskFailing, view.Unbegun != nil
	z.hearTroubles(now, from, view.Troubles)
	before := z.View
	if !confirmedBy(view, from) || z.isOvertaken(view) || !z.fitsPlan(view) {
		return
	}
	z.checkLog(before, view)
	if !z.takePage(view, a.origin) {
		return // a reading has every hold
	}
	unseen := span{z.Heard, now}
	if before == nil || now.Sub(z.Heard) > StaleAfter || view.Missed {
		z.blinds.add(unseen)
	}
	z.leastDelay.note(delay, now.Sub(z.Heard))
	z.Read, z.nextRead, z.Delay = max(z.Read, view.Read), next, delay
	z.wake()
	if z.Stale {
		z.Notable(Event{At: now, Kind: "live", Epoch: view.Certificate.Epoch, Text: "a leader answers"})
		// Switches are told afterwards, but not those before a first view.
		if before == nil && slices.ContainsFunc(view.Moves, func(m wire.Move) bool { return !m.OpensRun() && a.origin.Add(m.Seen).After(z.Heard) }) {
			z.announceUnseen(now)
		}
	}
	z.View, z.Heard, z.Stale = view, now, false
	for i := range z.Agents {
		z.Agents[i].CutOff = slices.Contains(view.CutOff, i)
	}
	if before == nil || before.Term != view.Term {
		z.TermHeard = now
	}
	z.addTimes(before)
	if before == nil {
		before = view
	}
	if view.Term != before.Term {
		z.Elections++
		z.Notable(Event{At: now, Kind: "elected", Epoch: view.Certificate.Epoch, Text: fmt.Sprintf("agent %s leads in term %d", z.IDs[from], view.Term)})
	}
	switched := z.takeMoves(now, before != view)
	z.compareRelays(unseen, before)
	// Causes are not timed, and should not be listed after their effects. A fallback under an old epoch is no effect.
	// After an outage or an election, what was missed may as well have come long after the first switch.
	if i := slices.IndexFunc(switched, func(e Event) bool { return e.Epoch > before.Certificate.Epoch }); i >= 0 && unseen.doubt() == "" && view.Term == before.Term {
		unseen.to = switched[i].At
	}
	if view.Began != before.Began {
		z.Notable(Event{At: unseen.to, Kind: "begun", Epoch: view.Certificate.Epoch, Doubt: unseen.doubt(), Text: "its log was lost, and a new one is begun"})
	}
	z.compareDeeds(unseen, before)
	z.compareModes(now, unseen, before)
	for i := range view.Sites {
		z.compareSite(unseen, i, &before.Sites[i].Saved, &view.Sites[i].Saved)
	}
	for _, e := range switched {
		z.routine(e)
		if e.Kind == "switched" {
			z.Switches++
		}
	}
}

// confirmedBy reports whether a view is that agent's as its zone's leader, and a majority has confirmed it.
func confirmedBy(view *wire.View, agent int) bool {
	return view.Certificate != nil && view.Read != 0 && view.Certificate.Leader == agent
}

// isOvertaken reports whether a view has come after its successor's, as one that a majority has confirmed still can.
func (z *Zone) isOvertaken(view *wire.View) bool {
	return z.View != nil && view.Term < z.View.Term && view.Read < z.nextRead
}

func (z *Zone) fitsPlan(view *wire.View) bool {
	relays := len(z.Plan.Relays)
	sized := len(view.Relays) == relays && len(view.Certificate.Groups) == relays && len(view.Sites) == len(z.Plan.Sites)
	return sized && fits(view.Modes, z.Plan)
}

func (z *Zone) addTimes(before *wire.View) {
	if before == nil || before.Term != z.View.Term {
		before = new(wire.View)
	}
	addTimes(&z.saving, &z.View.Saving, &before.Saving)
	addTimes(&z.settling, &z.View.Settling, &before.Settling)
}

// addTimes adds what a histogram has gained.
func addTimes(sum, is, was *wire.Histogram) {
	for i := range sum.Counts {
		sum.Counts[i] += is.Counts[i] - was.Counts[i]
	}
	sum.Sum += is.Sum - was.Sum
}

// Times returns the leaders' times for saving and settling, over all zones.
func (w *Watcher) Times() (saving, settling wire.Histogram) {
	w.Lock()
	defer w.Unlock()
	for _, z := range w.Zones {
		addTimes(&saving, &z.saving, new(wire.Histogram))
		addTimes(&settling, &z.settling, new(wire.Histogram))
	}
	return saving, settling
}

func (z *Zone) compareSite(unseen span, i int, was, is *node.Change) {
	site := &z.Plan.Sites[i]
	e := Event{At: unseen.to, Doubt: unseen.doubt(), Kind: "status", Site: site.Name, Epoch: z.View.Certificate.Epoch}
	switch {
	case is.Seq == 0: // the log was lost, and the site has yet to report again
		return
	case is.Unbound && !was.Unbound:
		e.Kind, e.Text = "unbound", site.Name+" has no promise, and counts at nameplate"
	case site.Transfer && is.Status.Connected && !was.Status.Connected:
		e.Kind, e.Text = "transfer", site.Kind()+" "+site.Name+" is asked for"
	case site.Transfer && !is.Status.Connected && was.Status.Connected:
		e.Kind, e.Text = "transfer", site.Kind()+" "+site.Name+" is withdrawn"
	case is.Status == was.Status && is.Boot == was.Boot && is.Seq > was.Seq+1:
		e.Kind, e.Text = "missed", site.Name+" may have changed and changed back unseen"
	case site.Transfer || (is.Status == was.Status && is.Unbound == was.Unbound):
		return
	case is.Status.Connected:
		e.Text = fmt.Sprintf("%s offers %.0f%%", site.Name, 100*reply.Share(is.Status.Output))
	default:
		e.Text = site.Name + " is disconnected"
	}
	e.Notable, e.Echo = site.Transfer || e.Kind == "unbound", e.Kind != "unbound" && site.Zones[0] != z.Plan.Index
	z.routine(e)
}

// ViewOf is the part of the zone's view that is about one of its sites.
func (z *Zone) ViewOf(site *plan.Site) *wire.SiteView { return &z.View.Sites[z.PlaceOf(site.Index)] }

// PlaceOf is that of one of its sites, by the site's index in the plan.
func (z *Zone) PlaceOf(site int) int {
	return slices.IndexFunc(z.Plan.Sites, func(s plan.Site) bool { return s.Index == site })
}

// HasLogged reports whether the zone's log has an order, or its cancelling if it is that.
func (z *Zone) HasLogged(order wire.Note) bool {
	note, has := z.Book.Edition(order.Edition)
	return has && (order.Lifted == 0 || note.Lifted != 0)
}

// Unread reports whether the client has only just started, and has yet to hear what orders the zone's log has.
func (z *Zone) Unread() bool { return z.View == nil && !z.Stale && !z.Unbegun(time.Now()) }

// HoldOf gives a note of a hold with the names of the zone's plan.
func (z *Zone) HoldOf(note wire.Note) reply.Hold {
	h := reply.Hold{ID: note.ID, By: note.By, Reason: note.Reason, Abnormal: note.Subject == wire.Abnormal}
	if note.At > 0 {
		h.At = time.Unix(note.At, 0).UTC()
	}
	if onRelay := note.Subject == wire.OneRelay || note.Subject == wire.Tag; onRelay && note.Index < len(z.Plan.Relays) {
		h.Relay = z.Plan.Relays[note.Index].Name
	}
	if i := slices.IndexFunc(z.Plan.Sites, func(s plan.Site) bool { return s.Index == note.Index }); note.Subject == wire.OneSite && i >= 0 {
		h.Site = z.Plan.Sites[i].Name
	}
	return h
}

// Holds lists those in force.
func (z *Zone) Holds() []reply.Hold {
	holds := []reply.Hold{}
	for _, note := range z.Book.Standing() {
		if note.Subject.IsOperators() {
			holds = append(holds, z.HoldOf(note))
		}
	}
	return holds
}

// Abnormal lists the declarations that the feeder is.
func (z *Zone) Abnormal() (declared []reply.Hold) {
	for _, note := range z.Book.Abnormal() {
		declared = append(declared, z.HoldOf(note))
	}
	return declared
}

// fits reports whether a log's modes are those of the zone's plan.
func fits(m node.Modes, z *plan.Zone) bool {
	return max(m.In, m.Ordered, m.Plain) <= len(z.Modes) && m.Out.Index() < max(1, len(z.Relays))
}

// LastLeader is any agent, if none has been heard to lead.
func (z *Zone) LastLeader() node.ID {
	if z.View == nil {
		return z.IDs[0]
	}
	return z.IDs[z.View.Certificate.Leader]
}

// A zone's state.
const (
	// Live says that a leader has answered with all that was confirmed before the reading began.
	// In any other state the figures are stale.
	Live = "live"
	// Unbegun says that most of its agents have no log or an old one, and wait for an operator.
	Unbegun = "unbegun"
	// Leaderless says that agents answer, but none of them leads.
	Leaderless = "leaderless"
	// Unheard says that no agent answers. The zone may be working all the same.
	Unheard = "unheard"
)

// State is how the zone stands for a reading with that number.
func (z *Zone) State(now time.Time, read uint64) string {
	switch {
	case z.View != nil && z.Read >= read && (read > 0 || now.Sub(z.Heard) <= StaleAfter):
		return Live
	case z.Unbegun(now):
		return Unbegun
	case slices.ContainsFunc(z.Agents, func(a agent) bool { return now.Sub(a.Heard) <= StaleAfter/2 }):
		return Leaderless
	}
	return Unheard
}

// Unbegun reports whether an agent has lately said that the zone needs to be begun.
func (z *Zone) Unbegun(now time.Time) bool {
	return slices.ContainsFunc(z.Agents, func(a agent) bool { return a.unbegun && a.Heard.After(z.Heard) && now.Sub(a.Heard) <= StaleAfter })
}

// Held reports whether the zone's log has a hold on something.
func (z *Zone) Held(subject wire.Subject, index int) bool {
	return z.View != nil && slices.Contains(z.View.Holds, wire.Hold{Subject: subject, Index: index})
}

// Title tells a removed feeder's zone from any other that has had its name.
func (z *Zone) Title() string {
	if z.Plan.Retired {
		return fmt.Sprintf("%s/removed/%d", z.Plan.Name, z.Plan.Index)
	}
	return z.Plan.Name
}
