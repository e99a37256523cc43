package wire

import (
	"hash/fnv"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
)

// Unchanged answers a read in place of a View, if that differs only in its times from the one that the asker has.
// Idle zones' views were most of a large utility's traffic.
type Unchanged struct {
	// Gist is the View's. Read and Origin are as in a View, and Times has the rest that differs.
	Gist, Read, Origin uint64
	Times              []int64
}

// Fields implements codec.Value.
func (m *Unchanged) Fields(c *codec.Codec) {
	kindUnchanged.fields(c)
	codec.Whole(c, &m.Gist)
	codec.Whole(c, &m.Read)
	codec.Whole(c, &m.Origin)
	codec.Plain(c, &m.Times, codec.Whole)
}

// times yields the fields that change while nothing happens. Any other counts towards the gist, so one that is added later is never lost.
func (m *View) times(yield func(*int64)) {
	each := func(times ...*time.Duration) {
		for _, t := range times {
			yield((*int64)(t))
		}
	}
	each(&m.Now, &m.Phased)
	for r := range m.Relays {
		each(&m.Relays[r].Lease, &m.Relays[r].RoundTrip)
		yield(&m.Relays[r].AgeMS)
	}
	for i := range m.Sites {
		each(&m.Sites[i].Promise)
	}
}

// Abridge gives a view its Gist, and returns what to send to an asker that has a view with some gist. One with news of moves or notes gets none.
func (m *View) Abridge(has uint64) codec.Value {
	if len(m.Moves) > 0 || m.Page != nil {
		return m
	}
	brief := &Unchanged{Read: m.Read, Origin: m.Origin, Times: make([]int64, 0, 2+3*len(m.Relays)+len(m.Sites))}
	m.Read, m.Origin = 0, 0
	m.times(func(t *int64) { brief.Times, *t = append(brief.Times, *t), 0 })
	sum := fnv.New64a()
	_, _ = sum.Write(codec.Append(make([]byte, 0, 1024), m)) // it cannot fail
	brief.Gist = max(1, sum.Sum64())
	if brief.Gist == has {
		return brief
	}
	brief.fill(m)
	return m
}

// Restore returns the view that it stands for, or nil if that does not follow from the last.
func (m *Unchanged) Restore(last *View) *View {
	if last == nil || last.Gist == 0 || last.Gist != m.Gist {
		return nil
	}
	count := 0
	last.times(func(*int64) { count++ })
	if count != len(m.Times) {
		return nil
	}
	view := *last
	view.Relays, view.Sites = slices.Clone(last.Relays), slices.Clone(last.Sites)
	m.fill(&view)
	return &view
}

func (m *Unchanged) fill(view *View) {
	view.Gist, view.Read, view.Origin = m.Gist, m.Read, m.Origin
	times := m.Times
	view.times(func(t *int64) { *t, times = times[0], times[1:] })
}
