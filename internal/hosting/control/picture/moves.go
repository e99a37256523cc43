package picture

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// dateSlack is a difference in the time of a switch that is not worth telling of.
const dateSlack = 100 * time.Millisecond

// lastWord is what a relay last said, to any leader.
type lastWord struct {
	// Move is zero until it has said which group it is on, which it came onto at since.
	wire.Move
	Since time.Time
	// told is the time of its last event.
	told time.Time
	// heard is when a leader last had it as answering.
	heard time.Time
	// Read is when it was last known to be on its group.
	Read            time.Time
	HeldEpoch       uint64
	Silent, Metered bool
	// missed is since when leaders have not heard it, if they have not. Outdated is set once the word is too old to stand.
	missed   time.Time
	Outdated bool
	ages     recentAges
	// Fuse and normal, its default, repeat the plan, whose ladders are too far apart in memory to read for every view.
	Fuse   bool
	Normal plan.Group
}

// precedes reports whether no stay can lie between the word and a move. A node reports only its last two, and takes them with it.
func (w *lastWord) precedes(move *wire.Move) bool {
	return move.Boot == w.Boot && move.Stay == w.Stay+1
}

// movesTaken is how many of a term's moves the client has.
type movesTaken struct{ term, count uint64 }

// take returns those of a view that are new, since a question that waited, or was repeated, brings old ones again.
func (t *movesTaken) take(view *wire.View) (moves []wire.Move, missed bool) {
	if t.term != view.Term {
		*t = movesTaken{term: view.Term}
	}
	added := view.Moved - min(view.Moved, t.count)
	t.count += added
	if added <= uint64(len(view.Moves)) && added <= wire.KeptMoves {
		return view.Moves[uint64(len(view.Moves))-added:], false
	}
	return view.Moves, view.Missed
}

// takeMoves follows the leader's list of moves, and returns the switches, and the gaps between them, in order of time.
func (z *Zone) takeMoves(now time.Time, announce bool) (switched []Event) {
	moves, missed := z.moved.take(z.View)
	if missed && announce {
		z.announceUnseen(now)
	}
	var relays []int
	for _, move := range moves {
		if move.Relay >= len(z.Words) {
			continue
		}
		word, planned := &z.Words[move.Relay], &z.Plan.Relays[move.Relay]
		at := z.Agents[z.View.Certificate.Leader].origin.Add(move.Seen - move.Ago)
		if move.Boot == word.Boot && move.Stay <= word.Stay {
			if move.Stay == word.Stay && at.Before(word.Since.Add(-dateSlack)) {
				word.Since = at // its first report was late
			}
			continue
		}
		if announce && word.Stay != 0 && !missed && !word.precedes(&move) {
			z.blinds.add(word.unwatched(now))
			relays = append(relays, move.Relay)
			switched = append(switched, Event{
				At: at, Kind: "missed", Relay: planned.Name, Text: planned.Name + " may have switched unseen",
				Doubt: "not all that its node saw between " + word.Since.UTC().Format("15:04:05.000Z") + " and then has arrived",
			})
		}
		if announce && word.Stay != 0 && move.Group != word.Group {
			e := Event{
				At: at, Kind: "switched", Relay: planned.Name, Group: new(int(move.Group)), Epoch: move.Epoch, Doubt: cmp.Or(DoubtOf(&move), z.Agents[z.View.Certificate.Leader].datingDoubt()),
				Text: planned.Name + " is on " + groupName(z.Plan, move.Relay, move.Group),
			}
			switched, relays = append(switched, e), append(relays, move.Relay)
		}
		word.Move, word.Since = move, at
	}
	dateInSequence(switched, relays, z.Words)
	slices.SortStableFunc(switched, func(a, b Event) int { return a.At.Compare(b.At) })
	return switched
}

// dateInSequence makes the times of each relay's events follow the numbers of its stays, by which they are listed.
// A report that was held up dates a move too late, so an event is pulled back to the next. It stays after any that is told already.
// relays has the index of each event's.
func dateInSequence(events []Event, relays []int, words []lastWord) {
	next := map[int]time.Time{}
	for i, r := range slices.Backward(relays) {
		if at, has := next[r]; has && at.Before(events[i].At) {
			events[i].At = at
		}
		next[r] = events[i].At
	}
	for i, r := range relays {
		word := &words[r]
		word.told = later(word.told, events[i].At)
		events[i].At = word.told
	}
}

func (z *Zone) announceUnseen(now time.Time) {
	z.Notable(Event{At: now, Kind: "missed", Text: "some switches went unseen; ask the record"})
}

// DoubtOf gives every reason why a move may not have come at its time.
func DoubtOf(move *wire.Move) string {
	if move.OpensRun() {
		return "it switched at some time before this, while its node was down"
	}
	var reasons []string
	if move.Unwatched > dateSlack {
		reasons = append(reasons, fmt.Sprintf("the time is reckoned: its node saw that only %.1f s later", move.Unwatched.Seconds()))
	}
	if move.HeldUp > 0 {
		reasons = append(reasons, fmt.Sprintf("it may have been up to %.1f s earlier, since its report was held up", move.HeldUp.Seconds()))
	}
	return strings.Join(reasons, "; ")
}

// compareRelays announces all but the switches.
func (z *Zone) compareRelays(unseen span, before *wire.View) {
	now := unseen.to
	for r := range z.View.Relays {
		was, is, word, planned := &before.Relays[r], &z.View.Relays[r], &z.Words[r], &z.Plan.Relays[r]
		if word.Fuse {
			continue
		}
		doubt := unseen.doubt()
		tell := func(kind, text string) Event {
			return Event{At: now, Doubt: doubt, Kind: kind, Relay: planned.Name, Epoch: is.Epoch, Text: planned.Name + " " + text}
		}
		if before == z.View {
			word.Silent = is.Silent || is.Unheard
		}
		if is.Unheard {
			// A new leader has yet to hear it, so its last word stands for what the log does not have.
			is.Unwritable, is.Digest = was.Unwritable, was.Digest
		} else {
			word.HeldEpoch = is.Epoch
		}
		longUnheard := word.age(now, is.Unheard)
		switch {
		case (is.Silent || longUnheard) && !word.Silent:
			word.Silent = true
			z.Notable(tell("silent", "is silent, and loses any lease"))
		case word.Silent && !is.Silent && !is.Unheard && !is.Unreadable:
			word.Silent = false
			z.blinds.add(span{word.heard.Add(-silenceLag), now})
			z.Notable(tell("heard", "is heard"))
			doubt = "it may have been at any time while the relay was silent"
		case is.Busy && !was.Busy && is.Group == was.Group:
			z.routine(tell("busy", "is picked up"))
		}
		word.takeAge(now, z.Delay, is)
		if !word.Silent && !is.Unheard {
			word.answering(now)
		}
		taken := "is in local control"
		if is.Astray {
			taken = "is left alone until it is released, though nobody was seen at it"
		}
		for _, change := range []struct {
			was, is       bool
			kind, on, off string
		}{
			{was.Local, is.Local, "local", taken, "is back in remote control"},
			{was.Unwritable, is.Unwritable, "unwritable", "can be read, but not written", "can be written again"},
			{was.Astray, is.Astray, "astray", "is on an unexpected group", ""},
			{was.Revoked, is.Revoked, "pass", "has lost its pass: its fallback is in doubt", ""},
			{was.Pass == 0 && !was.Revoked, is.Pass == 0 && !is.Revoked, "pass", "has no pass", ""},
			{false, is.Pass != was.Pass && is.Pass != 0, "pass", "has passed commissioning", ""},
		} {
			if change.is && !change.was {
				z.Notable(tell(change.kind, change.on))
			} else if change.was && !change.is && change.off != "" {
				z.Notable(tell(change.kind, change.off))
			}
		}
	}
}

func groupName(zone *plan.Zone, r int, group plan.Group) string {
	switch relay := &zone.Relays[r]; {
	case group == plan.Inactive:
		return "no group, and trips nothing"
	case group == relay.Default():
		return fmt.Sprintf("group %d, its default", group)
	case zone.IsSideStep(r, group):
		return fmt.Sprintf("group %d, its default with reclosing off", group)
	case group > relay.Default() && group <= relay.Groups():
		return fmt.Sprintf("group %d, for %s", group, cmp.Or(strings.Join(modesOf(zone, r, group), ", "), "the way between modes"))
	}
	return fmt.Sprintf("group %d", group)
}

// modesOf names the modes in which a relay rests on a group. A bridge has none.
func modesOf(z *plan.Zone, r int, group plan.Group) (names []string) {
	for i := range z.Modes {
		last := plan.Inactive
		for _, move := range z.Modes[i].Moves {
			if move.Relay == r {
				last = move.To
			}
		}
		if last == group {
			names = append(names, z.Modes[i].Name)
		}
	}
	return names
}
