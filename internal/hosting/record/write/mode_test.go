package write

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// The words that decide it lie far from the time asked for, in a file that is too large to be read whole.
//
// An answer gives an operator's mode only if every relay of the feeder vouches for its group then. A certificate's `mode` and
// `phase` are only the log's.
func TestTheModeAtATimeRestsOnEveryRelaysWord(t *testing.T) {
	const s = time.Second
	l, settings := elect(t, 1, 0), make([]protection.Settings, 1)
	l.journal.zone = &plan.Zone{
		Index: 4, Relays: []plan.Relay{{Name: "CB", Ladder: settings, Others: settings}, {Name: "REC", Ladder: settings, Others: settings}},
		Modes: []plan.Mode{{Name: "storm", Kind: plan.Ordered, Moves: []plan.Move{{Relay: 0, To: 2}, {Relay: 1, To: 2}}}},
	}
	l.Led(0)
	l.Observe(noon, node.Certified{Certificate: node.Certificate{Epoch: 10, Term: 1, Groups: []plan.Group{2, 2}}, Modes: node.Modes{Ordered: 1, In: 1}})
	l.Observe(noon, node.Stayed{Relay: 1, Group: 2, Left: node.Never})
	// A person moves the head twice, the second time while it is silent from 3,000 s to 5,000 s.
	head := map[time.Duration]node.Stayed{
		0: {Group: 2, Left: node.Never}, 1000 * s: {Group: 1}, 2000 * s: {Group: 2}, 5000 * s: {Group: 1, Since: 1000 * s, From: 1000 * s, Left: 2000 * s},
	}
	for at := time.Duration(0); at <= 6000*s; at += 5 * s {
		if word, moved := head[at]; moved {
			l.Observe(noon.Add(at), word)
		}
		unheard := time.Duration(0)
		if at > 3000*s && at < 5000*s {
			unheard = at - 3000*s
		}
		l.flush(at, unheard, 0)
	}
	for at, want := range map[time.Duration]string{
		500 * s: "storm", 1500 * s: achieved.Partial, 2500 * s: "storm", 3500 * s: record.ModeUnknown, 4500 * s: achieved.Partial, 5500 * s: achieved.Partial,
	} {
		stay, err := query.Query([]string{l.settings.Dir}, relay, noon.Add(at))
		require.NoError(t, err)
		require.Equal(t, []any{want, "storm", "", want != "storm"}, []any{stay.Mode, stay.OrderedMode, stay.Doubt, len(stay.Shortfalls) == 1}, "at %v", at)
		whole, err := readingAll(l.settings.Dir, noon.Add(at))
		require.NoError(t, err)
		require.Equal(t, whole, stay, "at %v", at)
	}
}
