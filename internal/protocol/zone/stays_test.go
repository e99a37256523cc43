package zone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

type stayed struct {
	node.Outside
	told []node.Stayed
}

func (s *stayed) Emit(e node.Event) { s.told = append(s.told, e.(node.Stayed)) }

func TestAReportThatWaitedOutAPauseIsInDoubtAndIsDatedAgain(t *testing.T) {
	const fell, thawed = long, long + 13*time.Second
	l, record := electedOn(node.Modes{}, wire.SwitchReport{}), new(stayed)
	l.cfg, l.stays.present = &node.Config{Outside: record}, make([]stay, 1)
	hear := func(sent, arrived node.Time) wire.Move {
		report := &wire.RelayReport{Stay: 2, Stays: []wire.Stay{{Number: 2, Group: 2, Since: sent - fell, From: sent - fell}}}
		l.stays.hear(&link.Message{From: node.Relay(0, 0), Boot: 1, SentAfter: sent, Arrived: arrived}, report)
		return l.stays.moves[len(l.stays.moves)-1]
	}
	require.Equal(t, thawed-fell, hear(fell, thawed).HeldUp)
	hear(thawed-3*time.Second, thawed)
	require.False(t, l.stays.present[0].dated)

	move := hear(thawed, thawed)
	require.Zero(t, move.HeldUp)
	require.Equal(t, fell, move.Seen-move.Ago)
	require.Equal(t, thawed-fell, record.told[len(record.told)-1].Since)
}

func TestAReportThatWaitedForACoreIsInDoubtAndOneOnALongLinkIsNot(t *testing.T) {
	const waited = 150 * time.Millisecond
	for queued, want := range map[time.Duration]time.Duration{waited: waited, link.Untimed: waited, time.Millisecond: 0} {
		l := electedOn(node.Modes{}, wire.SwitchReport{})
		l.cfg, l.stays.present = &node.Config{Outside: new(stayed)}, make([]stay, 1)
		hear := func(sent, arrived node.Time) wire.Move {
			report := &wire.RelayReport{Stay: 2, Stays: []wire.Stay{{Number: 2, Group: 2, Since: sent - long, From: sent - long}}}
			l.stays.hear(&link.Message{From: node.Relay(0, 0), Boot: 1, SentAfter: sent, Arrived: arrived, Queued: queued}, report)
			return l.stays.moves[len(l.stays.moves)-1]
		}
		require.Equal(t, want, hear(long, long+waited).HeldUp, "it is late with no doubt")
		move := hear(long+time.Second, long+time.Second)
		require.Equal(t, long+waited-want, move.Seen-move.Ago)
	}
}
