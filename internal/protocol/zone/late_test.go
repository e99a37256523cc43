package zone

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestALeasedGroupIsAstrayOnlyInAReportFromAfterTheChangeOpened(t *testing.T) {
	l := electedOn(entering, asking)
	l.modes.phased = long
	l.hearAt(long-time.Second, wire.RelayReport{Group: 1})
	require.Equal(t, theZone, l.people.at[0].holder)
	l.hearAt(long, wire.RelayReport{Group: 1})
	require.Equal(t, astray, l.people.at[0].holder)
}
