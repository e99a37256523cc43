package zone

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A site that was counted at nameplate in the overtaken entry may be heard again since. Its status is then the saved one.
func TestAnEntryHasTheStatusesOfTheOneThatItOvertakes(t *testing.T) {
	l := electedOn(node.Modes{}, wire.SwitchReport{})
	lapsed := l.sites.all[0].saved
	lapsed.Unbound = true
	l.log.proposed(long, &ledger.Entry{Changes: []node.Change{lapsed}}, true)
	var next ledger.Entry
	l.sites.putChanges(&next)
	require.Equal(t, []node.Change{lapsed}, next.Changes)
}

func TestAnEntryWithACountdownIsNotOvertaken(t *testing.T) {
	var g log
	g.proposed(long, new(ledger.Entry), true)
	require.True(t, g.yields)
	g.proposed(long, &ledger.Entry{Countdowns: ledger.Countdowns{Leases: ledger.Countdown{Set: true}}}, true)
	require.False(t, g.yields)
}
