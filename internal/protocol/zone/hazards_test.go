package zone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestWhatANodeHasSaidAgainstAStepOutlastsItsLeaderButNotItsPlan(t *testing.T) {
	elect := func() *Leader {
		l := electedOn(node.Modes{}, wire.SwitchReport{})
		l.cfg = new(node.Config)
		return l
	}
	from := &link.Message{From: node.Relay(0, 0), Newest: true}
	forbids := func(l *Leader) bool { return l.leases.stamps.replanned() || !l.leases.ended(time.Hour) }
	for name, word := range map[string]codec.Value{
		"a wrong stamp":    &wire.RelayReport{Unsure: true, Settings: device.OtherSettings},
		"a fence":          new(wire.Fenced),
		"an endless lease": &wire.RelayReport{Group: 1, WatchdogFailed: true},
	} {
		first := elect()
		require.False(t, forbids(first), name)
		first.leases.hear(from, word)
		logged := codec.Append(nil, &ledger.Entry{Hazards: hazards{first.leases}.logged()})
		for _, replanned := range []bool{false, true} {
			next := elect()
			if replanned {
				next.cfg.Plan[0]++
				next.zone.Relays[0].Stamp++
			}
			require.NoError(t, codec.Decode(logged, next.log.saved))
			next.leases.meet()
			require.Equal(t, !replanned, forbids(next), name)
			next.leases.hear(from, &wire.RelayReport{Group: 2, Settings: device.Checked})
			require.False(t, forbids(next), name)
			require.Empty(t, hazards{next.leases}.logged(), name)
		}
	}
}
