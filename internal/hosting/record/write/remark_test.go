package write

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestRemarksThatHaveWaitedTogetherAreRecordedOnce(t *testing.T) {
	const apis, waiting = 5, 5 * record.MostRemarks
	l := elect(t, 1, 0)
	before := len(l.journal.pending)
	for i := range 2 * waiting {
		l.Remark(noon, node.Operator(i%apis), node.Act{ID: fmt.Sprint(i % waiting)}, time.Time{})
	}
	require.Equal(t, waiting, len(l.journal.pending)-before)
}
