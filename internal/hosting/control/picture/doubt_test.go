package picture

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// An event's `doubt` also says if the report may have been held up for 0.1 s, or for 0.2 s on a link that usually takes so
// long.
func TestAMoveThatWasUnwatchedAndHeldUpHasBothDoubts(t *testing.T) {
	doubt := DoubtOf(&wire.Move{Stay: 2, Unwatched: 6 * time.Second, HeldUp: time.Second / 2})
	require.Contains(t, doubt, "6.0 s later")
	require.Contains(t, doubt, "0.5 s earlier")
	require.Empty(t, DoubtOf(&wire.Move{Stay: 2}))
}
