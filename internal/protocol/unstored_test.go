package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestARelayWhoseHeldMoveCannotBeStoredIsNamedUntilThatIsOver(t *testing.T) {
	w := holdingHead(t, 25*time.Second)
	head := w.members[headRelay]
	head.diskFull = true
	w.play(t, "order fast-trip; run 3s; writes- r0.0")
	head.visit(4)
	w.play(t, "run 2s; order r0.0; run 2s")
	require.True(t, w.view(t).Relays[0].Awaited)
	w.run(35 * time.Second)
	require.False(t, w.view(t).Relays[0].Awaited)
}
