package census

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/hail"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// missedPresences is how many in a row may be lost before a process counts as gone.
	missedPresences = 4
	// mostProcesses bounds those that are remembered for one node. Each restart leaves one behind for a while.
	mostProcesses = 4
)

// process is one that says that it runs a node.
type process struct {
	id, count uint64
	// place is its machine, by the name in its own folder and by its address.
	place string
	// first, previous and last are when its first word came since any gap, and its last two.
	first, previous, last time.Time
	lapses                time.Time
	// proven is set once it has quoted a recent challenge, which no recording can.
	proven bool
}

// runsBeside reports whether each has spoken twice since the other first did. So one word that was delayed past a restart shows nothing.
func (p *process) runsBeside(other *process) bool {
	return p.proven && other.proven && !p.previous.Before(other.first) && !other.previous.Before(p.first)
}

// HearPresence takes in an authentic word of that kind, and where it came from, if that is known. It returns the reply, or nil.
func (c *Census) HearPresence(now time.Time, w *hail.Word, source netip.Addr) *hail.Word {
	place := placeOf(strings.ToValidUTF8(string(w.Machine), "?"), source)
	cannotAnswer := w.Version == 0 // a forgotten machine may well run such an old release, and must still be named
	proven := cannotAnswer || c.tokens.isRecent(now, w.Token, lapsesAfter(w))
	var contested bool
	var doubled []node.ID
	for _, id := range w.Nodes {
		n := c.members[id]
		if n == nil || !n.notePresence(now, w, place, proven) {
			continue
		}
		contested = contested || len(n.processes) > 1
		if n.doubledOn(now) != nil {
			doubled = append(doubled, id)
		}
	}
	if !contested {
		return nil
	}
	return &hail.Word{Kind: hail.Challenge, Nonce: w.Nonce, Process: w.Process, Nodes: doubled, Token: c.tokens.at(now)}
}

func lapsesAfter(w *hail.Word) time.Duration { return missedPresences*w.Again + w.Again/2 }

// tokens dates challenges. A token is the time since the first, added to a number that no other census has.
type tokens struct {
	first time.Time
	base  uint64
}

func (t *tokens) at(now time.Time) uint64 {
	if t.first.IsZero() {
		t.first, t.base = now, newNonce()
	}
	return t.base + uint64(now.Sub(t.first))
}

func (t *tokens) isRecent(now time.Time, token uint64, within time.Duration) bool {
	return !t.first.IsZero() && t.at(now)-token <= uint64(within)
}

func placeOf(machine string, source netip.Addr) string {
	if machine == "" {
		machine = "a machine whose folder does not name it"
	}
	if !source.IsValid() {
		return machine
	}
	return fmt.Sprintf("%s at %s", machine, source)
}

// notePresence reports whether the word is new.
func (n *member) notePresence(now time.Time, w *hail.Word, place string, proven bool) bool {
	n.processes = slices.DeleteFunc(n.processes, func(p *process) bool { return now.After(p.lapses) })
	i := slices.IndexFunc(n.processes, func(p *process) bool { return p.id == w.Process })
	if i < 0 {
		if len(n.processes) == mostProcesses {
			quietest := slices.MinFunc(n.processes, func(a, b *process) int { return a.last.Compare(b.last) })
			n.processes = slices.DeleteFunc(n.processes, func(p *process) bool { return p == quietest })
		}
		i = len(n.processes)
		n.processes = append(n.processes, &process{id: w.Process, first: now})
	}
	p := n.processes[i]
	if w.Nonce <= p.count { // a copy, or one that was overtaken
		return false
	}
	// The node may have run elsewhere during a gap. Once it is known to run twice, a gap is only a loss.
	if gap := now.Sub(p.last) > w.Again+w.Again/2; gap && n.doubledOn(now) == nil {
		p.first = now
	}
	p.count, p.place, p.proven = w.Nonce, place, p.proven || proven
	if inTurn := now.Sub(p.last) >= w.Again/2; inTurn { // words that were held up come together
		p.previous = p.last
	}
	p.last = now
	p.lapses = now.Add(lapsesAfter(w))
	return true
}

// doubledOn returns the places of two processes that both run the node now, or nil.
func (n *member) doubledOn(now time.Time) []string {
	for i, p := range n.processes {
		for _, other := range n.processes[:i] {
			if now.Before(p.lapses) && now.Before(other.lapses) && p.runsBeside(other) {
				return slices.Sorted(slices.Values([]string{p.place, other.place}))
			}
		}
	}
	return nil
}

// findDoubles names the machines that should be alone in running a node, and are not.
func (c *Census) findDoubles(now time.Time, found findings) {
	for _, m := range c.machines {
		var doubled []*member
		var places []string
		for _, n := range m.members {
			if pair := n.doubledOn(now); pair != nil {
				doubled = append(doubled, n)
				places = append(places, strings.Join(pair, " and on "))
			}
		}
		if doubled == nil {
			continue
		}
		subject := doubled[0].id.String()
		if len(doubled) > 1 {
			subject = fmt.Sprintf("each of %d nodes, such as %s,", len(doubled), subject)
		}
		runsOn := strings.Join(slices.Compact(slices.Sorted(slices.Values(places))), ", or on ")
		text := fmt.Sprintf("has a node that runs twice: %s runs on %s. Two nodes can move one device against each other, so stop the one with the old folder at once", subject, runsOn)
		found[m] = append(found[m], Trouble{Cause: SecondNode, Text: text, Nodes: some(doubled), RunsOn: runsOn})
	}
}
