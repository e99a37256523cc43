package protocol_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestAReaderOfTheLastReleaseIsShownTheHoldsThatStand(t *testing.T) {
	w := newWorld(3)
	c := w.clerk(t, 0)
	c.place("a", "Ada", "")
	c.place("b", "Bo", "")
	c.release("a", "Ada", false)
	var view *wire.View
	ask := &wire.Ask{Read: c.Next(), Hurry: true}
	c.play(&operator.Request{To: []node.ID{w.leader}, Message: ask, Until: node.Never, Reply: func(_ node.Time, _ node.ID, body codec.Value) bool {
		if v := body.(*wire.View); v.Read == ask.Read {
			view = v
		}
		return view != nil
	}}, func() bool { return view != nil })
	require.Len(t, view.Notes, 1)
	require.Equal(t, "Bo", view.Notes[0].By)
}
