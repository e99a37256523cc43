package picture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// unheardSince returns a zone in a mode, whose one relay has just been heard. Each call of elect brings a leader that has not heard it.
func unheardSince() (z *Zone, elect func(after time.Duration)) {
	zero, settings, term := time.Now(), make([]protection.Settings, 1), uint64(0)
	z = NewZone(&plan.Zone{
		Agents: 3, Relays: []plan.Relay{{Name: "head", Ladder: settings, Others: settings}},
		Modes: []plan.Mode{{Name: "storm", Kind: plan.Ordered, Moves: []plan.Move{{To: 2}}}},
	}, NewLog(1), zero)
	show := func(after time.Duration, relay wire.RelayView, moves ...wire.Move) {
		term++
		z.hear(zero.Add(after), 0, 0, &wire.View{
			Term: term, Read: term, Now: after, Certificate: &node.Certificate{Groups: []plan.Group{2}},
			Modes: node.Modes{Ordered: 1, In: 1}, Relays: []wire.RelayView{relay}, Moves: moves, Moved: uint64(len(moves)),
		}, term+1)
	}
	show(0, wire.RelayView{Group: 2}, wire.Move{Stay: 1, Group: 2})
	return z, func(after time.Duration) { show(after, wire.RelayView{Unheard: true}) }
}

// While new leaders have yet to hear a relay, its last word stands for 3 s, or for 60 s on a metered link.
// It counts as silent once they have not heard it for 3 s.
func TestElectionsDoNotHideASilentRelay(t *testing.T) {
	z, elect := unheardSince()
	for after := 200 * time.Millisecond; after < 5*time.Second; after += 200 * time.Millisecond {
		elect(after)
		require.Equal(t, after > 3*time.Second, *z.Mode() == achieved.Partial, after)
		require.Equal(t, after > 3200*time.Millisecond, z.Words[0].Silent, after)
	}
}

func TestAReadingFromBeforeAnOutageIsNotCurrent(t *testing.T) {
	z, elect := unheardSince()
	elect(time.Minute)
	require.Equal(t, []any{achieved.Partial, false}, []any{*z.Mode(), z.Words[0].Silent})
}
