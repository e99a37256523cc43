package record

import (
	"maps"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// recentEpochs is how many certificates are at hand, in case a relay says that it moved under one.
	recentEpochs = 64
	// markEvery is how often a leader with nothing else to say notes that it still leads.
	markEvery = 10 * time.Second
)

// journal turns an agent's events into entries. It leaves out the epochs that move nothing, so the
// record grows with the switching and not with the churn.
type journal struct {
	plan string
	// term is 0 unless the agent leads.
	term    uint64
	pending []entry
	noted   time.Time
	recent  []*epoch
	// assignment and relays are the latest entries of the term, with which each file begins.
	assignment *entry
	relays     map[int]entry
}

type epoch struct {
	node.Certified
	at   time.Time
	kept bool
}

func (j *journal) add(e entry) entry {
	e.Term, j.noted = j.term, e.At
	j.pending = append(j.pending, e)
	return e
}

func (j *journal) observe(now time.Time, event node.Event) {
	switch e := event.(type) {
	case node.Elected:
		j.lead(e.Term)
	case node.Deposed:
		j.term = 0
	case node.Certified:
		j.certified(now, e)
	case node.Confirmed:
		if i := slices.IndexFunc(j.recent, func(r *epoch) bool { return r.Certificate.Epoch == e.Epoch }); i >= 0 && !j.recent[i].kept {
			j.keep(j.recent[i])
		}
		j.relays[e.Relay] = j.add(entry{At: now, Confirmed: &confirmed{Relay: e.Relay, Group: e.Group, Epoch: e.Epoch, Since: now.Add(-e.Ago)}})
	}
}

func (j *journal) lead(term uint64) {
	j.term, j.recent, j.assignment, j.relays = term, nil, nil, map[int]entry{}
}

func (j *journal) certified(now time.Time, e node.Certified) {
	e.Changes = nil
	next, n := &epoch{Certified: e, at: now}, len(j.recent)
	if n == 0 || differ(&j.recent[n-1].Certified, &e) {
		j.assignment = new(j.keep(next))
	}
	j.recent = append(slices.Delete(j.recent, 0, max(0, n+1-recentEpochs)), next)
}

func differ(a, b *node.Certified) bool {
	return !slices.Equal(a.Certificate.Groups, b.Certificate.Groups) || !slices.Equal(a.Pinned, b.Pinned) ||
		!slices.Equal(a.Held, b.Held) || a.ZoneHeld != b.ZoneHeld
}

func (j *journal) keep(e *epoch) entry {
	e.kept = true
	return j.add(entry{At: e.at, Certified: CertificateOf(&e.Certified, j.plan)})
}

func (j *journal) mark(now time.Time) {
	if j.term != 0 && now.Sub(j.noted).Abs() >= markEvery {
		j.add(entry{At: now})
	}
}

// state returns the entries that say how things stand.
func (j *journal) state() (entries []entry) {
	if j.assignment != nil {
		entries = append(entries, *j.assignment)
	}
	for _, relay := range slices.Sorted(maps.Keys(j.relays)) {
		entries = append(entries, j.relays[relay])
	}
	return entries
}
