package query

import (
	"cmp"
	"encoding/json"
	"slices"
	"sort"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// interval is from one millisecond since 1970 up to another.
type interval [2]int64

// within is the longest interval between two times.
func within(from, until time.Time) interval {
	return interval{from.Add(time.Millisecond - 1).UnixMilli(), until.UnixMilli()}
}

func (i interval) empty() bool { return i[0] >= i[1] }

func (i interval) clip(to interval) interval { return interval{max(i[0], to[0]), min(i[1], to[1])} }

type intervals []interval

// joined puts them in order, and makes one of those that meet.
func (all intervals) joined() intervals {
	slices.SortFunc(all, func(a, b interval) int { return cmp.Compare(a[0], b[0]) })
	joined := all[:0]
	for _, next := range all {
		if n := len(joined); n > 0 && next[0] <= joined[n-1][1] {
			joined[n-1][1] = max(joined[n-1][1], next[1])
		} else {
			joined = append(joined, next)
		}
	}
	return joined
}

// cover is for intervals that are joined.
func (all intervals) cover(part interval) bool {
	i := sort.Search(len(all), func(i int) bool { return all[i][1] >= part[1] })
	return i < len(all) && all[i][0] <= part[0]
}

type claimKind int

const (
	// inState is how the log stood, with a logState in JSON for its text.
	inState claimKind = iota
	// onGroup is a relay's word.
	onGroup
	// glimpsed is a word that vouches for no length of time, as after a single reading.
	glimpsed
	// unrecorded has a reason why the record may say nothing.
	unrecorded
	// tampered has a reason to distrust one of its files.
	tampered
	// strayed: the relay named in Text was on a Group that would be an exception to normal.
	strayed
	// acted has an Action in JSON for its text.
	acted
	// owed has a record.Order in JSON for its text, which was in force whether or not the log had it yet.
	owed
	// counted has a run in JSON for its text.
	counted
	// unswitched is a time that a release recorded which left switches out.
	unswitched
	// unwatched: the relay named in Text was not read, just before or after it had strayed.
	unwatched
	// reportedClosed is the time that the report of a closed tie took to reach the leader.
	reportedClosed
)

const changedWithin = "an order or the mode changed within this time"

// claim is something that a record says of some times.
type claim struct {
	Kind         claimKind `json:",omitzero"`
	Text         string    `json:",omitzero"`
	Relay, Group int       `json:",omitzero"`
	// Place, Of and Key are an action's. An earlier release's line of the same action has none.
	Of       string `json:",omitzero"`
	Place    uint64 `json:",omitzero"`
	Key      uint64 `json:",omitzero"`
	Unsigned bool   `json:",omitzero"`
}

// logState is what a history needs of an epoch.
type logState struct {
	Ordered, Mode, Phase string               `json:",omitzero"`
	Terms, Aim           *record.Terms        `json:",omitzero"`
	Under                []record.Order       `json:",omitempty"`
	Retired              bool                 `json:",omitzero"`
	Abnormal, Uncovered  []string             `json:",omitempty"`
	Exceptions           []achieved.Shortfall `json:",omitempty"`
}

func (s logState) claim() claim {
	text, _ := json.Marshal(&s) // it was read from JSON
	return claim{Kind: inState, Text: string(text)}
}

// evidence is all that some files say. It only ever adds up, so it is the same whichever agents have which of them.
type evidence struct {
	claims map[claim]intervals
	// cancelled is by each order's edition.
	cancelled map[uint64]node.Deed
}

func newEvidence() evidence { return evidence{map[claim]intervals{}, map[uint64]node.Deed{}} }

func (v evidence) add(c claim, during interval) {
	if !during.empty() {
		v.claims[c] = append(v.claims[c], during)
	}
}

// cancel keeps the last cancelling, since an order that is repeated outlasts an earlier one.
func (v evidence) cancel(edition uint64, deed node.Deed) {
	if deed.At.After(v.cancelled[edition].At) {
		v.cancelled[edition] = deed
	}
}

// reading turns the lines of one passage into evidence, by the rules of a search for one instant.
type reading struct {
	evidence
	// actions is as in an inquiry.
	actions bool
	// normal has the times at which the relays' groups do not bear on the mode.
	normal intervals
	// era is the first entry of the present one, and last its latest. The other fields are of that era too.
	era, last *record.Entry
	epochs    []change
	epoch     uint64
	led       time.Time
	words     map[int]lastWord
	run       *run
}

// lastWord is a relay's word. It is prompt unless it is of a stay that ended long before, as each new leader hears again.
type lastWord struct {
	record.Confirmed
	prompt bool
}

// change is an epoch that leaves the log in another state. It took effect at some time between earliest and latest.
type change struct {
	state            logState
	claim            claim
	earliest, latest time.Time
	unswitched       bool
}

func newReading(actions bool) *reading {
	return &reading{evidence: newEvidence(), actions: actions, words: map[int]lastWord{}}
}

func (r *reading) take(e *record.Entry) {
	if r.era == nil || !e.SameEra(r.era) {
		r.endEra()
		r.era = e
	}
	r.last = e
	if r.actions {
		r.takeActions(e)
		r.count(e)
	}
	for _, order := range e.Orders {
		r.cancel(order.Edition, order.Cancelled)
	}
	if e.LostSince != nil {
		r.add(claim{Kind: unrecorded, Text: "the leader could not write its record"}, within(*e.LostSince, e.At))
	}
	if e.Unsure || r.actions {
		return
	}
	r.led = later(r.led, e.Led())
	r.takeOwed(e)
	r.add(claim{Kind: reportedClosed}, heldUpReport(e))
	switch {
	case e.Certified != nil && e.Certified.Epoch > r.epoch:
		r.certified(e)
	case e.Confirmed != nil:
		r.extend(e.Confirmed.Relay, e.Confirmed.Left)
		r.noteUnwatched(e.Confirmed)
		r.endWord(e.Confirmed.Relay)
		r.words[e.Confirmed.Relay] = lastWord{*e.Confirmed, e.At.Sub(e.Confirmed.Until) <= record.Nearby}
	case e.Heard != nil:
		for relay := range r.words {
			if e.Heard.Covers(relay) {
				r.extend(relay, e.Heard.Until)
			}
		}
	}
}

func (r *reading) certified(e *record.Entry) {
	c := e.Certified
	r.epoch = c.Epoch
	state := logState{c.Ordered, c.Mode, c.Phase, e.Terms, e.Aim, e.Under, e.Retired, c.Abnormal, c.Uncovered, c.Exceptions}
	next := change{state, state.claim(), e.Earliest(), e.At.Add(e.Slack), e.Deeds == nil && e.Terms != nil}
	if n := len(r.epochs); n == 0 || r.epochs[n-1].claim != next.claim {
		r.epochs = append(r.epochs, next)
	}
}

func (r *reading) extend(relay int, until time.Time) {
	if word, given := r.words[relay]; given {
		word.Until = later(word.Until, until)
		r.words[relay] = word
	}
}

func (r *reading) endWord(relay int) {
	word := r.words[relay]
	delete(r.words, relay)
	if word.From.IsZero() {
		return
	}
	c, during := claim{Kind: onGroup, Relay: relay, Group: int(word.Group)}, within(later(word.Since, word.From), word.Until)
	if word.Stray != "" {
		r.add(claim{Kind: strayed, Text: word.Stray, Group: c.Group}, during)
	}
	// A move by grant is no lapse, though a slow link can date it to before its own epoch.
	if during.empty() && word.prompt && word.By != record.ByGrant {
		c.Kind, during = glimpsed, interval{during[1], during[0] + 1}
	}
	r.add(c, during)
}

func (r *reading) endEra() {
	r.endRun()
	for relay := range r.words {
		r.endWord(relay)
	}
	for i, during := range r.held() {
		c := &r.epochs[i]
		if i > 0 {
			r.add(claim{Kind: unrecorded, Text: changedWithin}, within(c.bounds()))
		}
		r.add(c.claim, during)
		if c.unswitched {
			r.add(claim{Kind: unswitched}, during)
		}
		if c.state.Terms == nil && c.state.Aim == nil && !during.empty() {
			r.normal = append(r.normal, during)
		}
	}
	if r.era != nil && r.era.Unsure && !r.actions {
		r.add(claim{Kind: unrecorded, Text: "the zone's clocks did not agree"}, within(r.era.At, r.last.At))
	}
	r.era, r.epochs, r.epoch, r.led = nil, nil, 0, time.Time{}
}

// held gives the time in which each epoch surely held.
// Epochs may be closer than their slack, so each is bounded by all the others, and not only by its neighbours.
func (r *reading) held() intervals {
	held := make(intervals, len(r.epochs))
	for i, c := range r.epochs {
		if i == 0 {
			held[i] = within(c.latest, r.led)
			continue
		}
		until, from := r.epochs[i-1].meets(c)
		held[i] = interval{max(held[i-1][0], from.UnixMilli()), r.led.UnixMilli()}
		held[i-1][1] = until.UnixMilli()
	}
	for i := len(held) - 1; i > 0; i-- {
		held[i-1][1] = min(held[i-1][1], held[i][1])
	}
	return held
}

// bounds are the whole milliseconds between which it came.
func (c change) bounds() (earliest, latest time.Time) {
	return c.earliest.Truncate(time.Millisecond), c.latest.Add(time.Millisecond).Truncate(time.Millisecond)
}

// meets returns when one state surely still held, and when the next did. Under the same orders,
// the time between them counts towards a change that is open on either side, which claims nothing.
func (c change) meets(next change) (until, from time.Time) {
	until, from = next.bounds()
	switch {
	case c.state.Ordered != next.state.Ordered || !slices.Equal(c.state.Under, next.state.Under):
		return until, from
	case c.state.Phase != "":
		return from, from
	case next.state.Phase != "":
		return until, until
	}
	return until, from
}

// finish returns the evidence, without the words of times in normal. Leases make many of those.
func (r *reading) finish() evidence {
	r.endEra()
	normal := r.normal.joined()
	for c, all := range r.claims {
		if c.Kind == onGroup || c.Kind == glimpsed {
			r.claims[c] = slices.DeleteFunc(all, normal.cover)
		}
	}
	return r.evidence
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
