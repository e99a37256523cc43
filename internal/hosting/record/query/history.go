package query

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// standstill is how long an open change must stay as it is for its relays to be named. Otherwise each move would make a period.
const standstill = time.Second

// Period is a time in which nothing changed of a feeder's mode. It includes From, and not To.
type Period struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
	// Ordered is the mode that its orders came to. Achieved is the one that it had, or partial or changing. Either may be unknown.
	Ordered  string `json:"ordered"`
	Achieved string `json:"achieved"`
	// Orders were in force.
	Orders []record.Order `json:"orders,omitempty"`
	// Exceptions say why it had less than was ordered.
	Exceptions []achieved.Shortfall `json:"exceptions,omitempty"`
	Doubt      string               `json:"doubt,omitempty"`
	// OnFastTrip says that its log was at rest in a fast trip, whatever was ordered and whatever it had of that.
	OnFastTrip bool `json:"-"`
}

// SwitchesUnrecorded is the doubt of a mode that is Unswitched, on a feeder that can be fed through a switch which its plan refuses.
const SwitchesUnrecorded = "an earlier release recorded that mode, and did not say whether a tie or an island was closed without its settings"

func (p *Period) sameAs(other *Period) bool {
	same := p.Ordered == other.Ordered && p.Achieved == other.Achieved && p.Doubt == other.Doubt
	return same && slices.Equal(p.Orders, other.Orders) && slices.Equal(p.Exceptions, other.Exceptions)
}

// Ask has one agent Testify. It returns nothing if that fails.
type Ask func(question []byte) (answer []byte)

// History gathers one feeder's periods from its agents.
type History struct {
	span interval
	evidence
	read     []filePrint
	earliest string
	// Unread lists the agents that did not give all that they have, out of asked.
	Unread []node.ID
	asked  int
	// HasRefusedSwitch says that the feeder's plan refuses a tie or an island.
	HasRefusedSwitch bool
	// earlier and actions are as in an inquiry.
	earlier *string
	actions bool
}

// NewHistory returns one that has heard no agent.
func NewHistory(from, to time.Time) *History {
	return &History{span: interval{from.UnixMilli(), to.UnixMilli()}, evidence: newEvidence()}
}

// Hear adds what an agent has. The day after the last may have a report that came late.
func (h *History) Hear(agent node.ID, ask Ask) {
	h.asked++
	slices.SortFunc(h.read, func(a, b filePrint) int { return cmp.Compare(a.Day, b.Day) })
	seen := slices.Clone(h.read)
	q := inquiry{First: instant(h.span[0]).Format(record.FileLayout), Last: instant(h.span[1]).Add(record.DayLength).Format(record.FileLayout), Earlier: h.earlier, Actions: h.actions}
	for q.First != "" {
		q.Seen = nil
		for _, file := range seen {
			if file.Day >= q.First && len(q.Seen) < 2*MostDays {
				q.Seen = append(q.Seen, file.Sum)
			}
		}
		answer, err := q.put(ask)
		if err != nil {
			h.Unread = append(h.Unread, agent)
			return
		}
		h.take(answer)
		q.First = answer.Next
	}
}

func (h *History) take(t testimony) {
	for _, c := range t.Claims {
		h.claims[c.claim] = append(h.claims[c.claim], c.During...)
	}
	for edition, deed := range t.Cancelled {
		h.cancel(edition, deed)
	}
	h.read = append(h.read, t.Read...)
	if t.Earliest != "" {
		h.earliest = min(t.Earliest, cmp.Or(h.earliest, t.Earliest))
	}
}

func instant(ms int64) time.Time { return time.UnixMilli(ms).UTC() }

// fact is a claim, with its text decoded if that is a state.
type fact struct {
	claim
	state logState
}

// edge is where a fact begins or ends. The ends of the span have none.
type edge struct {
	at     int64
	fact   *fact
	begins bool
}

// edges reach a little beyond the span, to show how long its first and last periods lasted.
func (h *History) edges() []edge {
	wider := interval{h.span[0] - standstill.Milliseconds(), h.span[1] + standstill.Milliseconds()}
	edges := []edge{{at: wider[0]}, {at: wider[1]}}
	h.addGaps(wider)
	for c, all := range h.claims {
		f := &fact{claim: c}
		if c.Kind == inState && json.Unmarshal([]byte(c.Text), &f.state) != nil {
			continue
		}
		h.claims[c] = all.joined()
		for _, during := range h.claims[c] {
			during = during.clip(wider)
			if !during.empty() {
				edges = append(edges, edge{during[0], f, true}, edge{during[1], f, false})
			}
		}
	}
	slices.SortFunc(edges, func(a, b edge) int { return cmp.Compare(a.at, b.at) })
	return edges
}

// addGaps adds the times of which no record was read.
func (h *History) addGaps(span interval) {
	if h.earliest != "" {
		const gone = "no agent has a record of that day: it came before the feeder was deployed, or record_days has removed it"
		h.add(claim{Kind: unrecorded, Text: gone}, interval{span[0], record.DayOf(h.earliest).UnixMilli()})
	}
	// Each agent has copies of the others' records, so a few that are lost change nothing.
	if len(h.Unread) >= node.Majority(h.asked) {
		h.add(claim{Kind: unrecorded, Text: fmt.Sprintf("the records of %v could not be read", h.Unread)}, span)
	}
}

// Periods cover the whole span, in order. Any time that nothing vouches for is unknown.
func (h *History) Periods() (periods []Period) {
	edges, holding := h.edges(), map[*fact]bool{}
	for i, e := range edges[:len(edges)-1] {
		if e.begins {
			holding[e.fact] = true
		} else {
			delete(holding, e.fact)
		}
		whole := interval{e.at, edges[i+1].at}
		during := whole.clip(h.span)
		if during.empty() {
			continue
		}
		next := h.judge(slices.Collect(maps.Keys(holding)))
		if next.Achieved == record.ModeChanging && whole[1]-whole[0] < standstill.Milliseconds() {
			next.Exceptions = nil
		}
		next.From, next.To = instant(during[0]), instant(during[1])
		if n := len(periods); n > 0 && periods[n-1].sameAs(&next) {
			periods[n-1].To, periods[n-1].OnFastTrip = next.To, periods[n-1].OnFastTrip || next.OnFastTrip
		} else {
			periods = append(periods, next)
		}
	}
	return periods
}

// judge says how a feeder stood while just these facts held.
func (h *History) judge(facts []*fact) Period {
	p, known := judgeSigned(facts)
	if !known {
		p = Period{Ordered: record.ModeUnknown, Achieved: record.ModeUnknown, Doubt: cmp.Or(p.Doubt, whyUnknown(facts))}
	}
	p.Orders = slices.Clone(p.Orders)
	for i := range p.Orders {
		if order := &p.Orders[i]; order.ID != "" {
			order.Cancelled = h.cancelled[order.Edition]
		}
	}
	if h.HasRefusedSwitch && p.Achieved == p.Ordered && known && len(texts(facts, unswitched)) > 0 {
		p.Doubt = allOf([]string{p.Doubt, SwitchesUnrecorded})
	}
	if p.Achieved == p.Ordered && known && len(texts(facts, reportedClosed)) > 0 {
		p.Doubt = allOf([]string{p.Doubt, closedUnheard})
	}
	p.Doubt = allOf(append(texts(facts, tampered), p.Doubt))
	return p
}

func whyUnknown(facts []*fact) string {
	var said []string
	for _, f := range facts {
		if f.Kind == inState {
			said = append(said, cmp.Or(strings.TrimSpace(f.state.Phase+" "+f.state.Mode), plan.Normal))
		}
	}
	if len(said) > 0 {
		slices.Sort(said)
		return "the record is not signed, like that of an earlier release; it has the log in " + strings.Join(slices.Compact(said), " or ")
	}
	return cmp.Or(allOf(texts(facts, unrecorded)), "no leader's record vouches for this time")
}

// whyTwoStates allows for a copy that ends just before a change. Its last mark may reach past the earliest time of that.
func whyTwoStates(facts []*fact) string {
	if slices.Contains(texts(facts, unrecorded), changedWithin) {
		return changedWithin
	}
	return "the record says two things of this time, so a clock was wrong or an agent's key was misused"
}

// judgeSigned goes only by the facts that are signed. It reports whether they give the log's state.
func judgeSigned(facts []*fact) (p Period, known bool) {
	var state *logState
	vouched := map[int]int{}
	for _, f := range facts {
		_, twice := vouched[f.Relay]
		switch {
		case f.Unsigned:
		case f.Kind == inState && state != nil:
			return Period{Doubt: whyTwoStates(facts)}, false
		case f.Kind == inState:
			state = &f.state
		case f.Kind == onGroup && twice:
			vouched[f.Relay] = rivalled
		case f.Kind == onGroup:
			vouched[f.Relay] = f.Group
		}
	}
	if state == nil {
		return p, false
	}
	glimpses := state.addGlimpses(vouched, facts)
	p = state.period(vouched)
	inNormal := state.Mode == "" && state.Phase == "" && !state.Retired
	if strays := straysIn(facts, state.Exceptions); inNormal && len(strays) > 0 {
		p.Achieved, p.Exceptions = achieved.Partial, append(p.Exceptions, strays...)
	}
	if names := texts(facts, unwatched); inNormal && p.Achieved == plan.Normal && len(names) > 0 {
		p.Doubt = strings.Join(names, ", ") + " was not read, and was on another mode's group before or after this time"
	}
	if !state.Retired {
		p.addUnfollowed(owedIn(facts))
	}
	if glimpses {
		p.Doubt = "a relay was read on another group at about this time, but too briefly to say for how long"
	}
	return p, true
}

// straysIn lists the relays that are exceptions to normal by their own word, before the log has them as such.
func straysIn(facts []*fact, logged []achieved.Shortfall) (strays []achieved.Shortfall) {
	for _, f := range facts {
		isLogged := func(s achieved.Shortfall) bool { return s.Relay == f.Text }
		if f.Kind == strayed && !f.Unsigned && !slices.ContainsFunc(logged, isLogged) {
			strays = append(strays, strayShortfall(f.Text, f.Group))
		}
	}
	slices.SortFunc(strays, func(a, b achieved.Shortfall) int { return cmp.Compare(a.Text, b.Text) })
	return strays
}

// addGlimpses adds each relay that vouches for nothing, but was seen off its group for the mode. It reports whether there is any.
func (s *logState) addGlimpses(vouched map[int]int, facts []*fact) bool {
	seen := map[int]int{}
	for _, f := range facts {
		_, vouches := vouched[f.Relay]
		if f.Kind != glimpsed || f.Unsigned || vouches {
			continue
		}
		if s.Terms != nil && f.Relay < len(s.Terms.Groups) && f.Group != s.Terms.Groups[f.Relay] {
			seen[f.Relay] = max(seen[f.Relay], f.Group)
		}
	}
	maps.Copy(vouched, seen)
	return len(seen) > 0
}

// period judges a state as a search does, given the groups that relays vouch for.
func (s *logState) period(vouched map[int]int) Period {
	if s.Retired {
		return Period{Ordered: record.ModeUnknown, Achieved: record.ModeUnknown, Doubt: "the feeder had been removed from the plan"}
	}
	var stay Stay
	inForce := &record.Certificate{Ordered: s.Ordered, Mode: s.Mode, Phase: s.Phase, Abnormal: s.Abnormal, Uncovered: s.Uncovered, Exceptions: s.Exceptions}
	q := query{InForce: inForce, Terms: s.Terms, Vouched: vouched}
	q.judgeMode(&stay)
	p := Period{Ordered: cmp.Or(s.Ordered, plan.Normal), Achieved: cmp.Or(stay.Mode, plan.Normal), Orders: s.Under, Exceptions: stay.Shortfalls}
	p.OnFastTrip = s.Terms != nil && achieved.IsFastTrip(s.Terms.Gives)
	overruled := s.Aim != nil && s.Phase == "" && s.Mode != ""
	if overruled {
		p.Exceptions = append(p.Exceptions, achieved.Shortfall{Code: achieved.Switch, Text: s.Mode + " was in use, and came first"})
	}
	switch {
	case s.Aim != nil && p.Achieved == record.ModeChanging:
		q.Terms = s.Aim
		_, p.Exceptions = q.judgeTerms()
	case p.Achieved == achieved.Partial && s.Terms != nil && stay.OrderedMode != p.Ordered:
		p.Exceptions = append(p.Exceptions, achieved.Shortfall{Code: achieved.OtherGroup, Text: "the other relays were still on their groups for " + s.Mode})
	case s.Phase == record.ModeUnknown:
		p.Ordered, p.Doubt = stay.OrderedMode, "the zone had lost its log, or was new, and had yet to find its mode"
	case p.Achieved == record.ModeUnknown:
		p.Doubt = "not every relay vouches for its group"
	}
	return p
}

func texts(facts []*fact, kind claimKind) (all []string) {
	for _, f := range facts {
		if f.Kind == kind {
			all = append(all, f.Text)
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}
