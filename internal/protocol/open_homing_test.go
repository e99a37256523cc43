package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// The zone is quiet, so that agent has nothing to write, and does not know.
func TestNoLeaderGoesHomeToAnAgentWhoseDiskHangs(t *testing.T) {
	const symptom = "the zone changed its leader"
	bugtest.Open(t, symptom)
	w, home := awayFromHome(t, node.Succession{1, 0, 2})
	w.run(3 * time.Second)
	term := w.latest.Term
	w.members[home].sync = time.Minute
	w.run(15 * time.Second)
	require.Equal(t, term, w.latest.Term, symptom)
}
