package wire_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func viewAt(now time.Duration) *wire.View {
	return &wire.View{
		Term: 1, Read: uint64(now), Origin: uint64(now), Now: now, Phased: now, Certificate: &node.Certificate{Epoch: 7},
		Relays: []wire.RelayView{{Group: 2, Lease: now, RoundTrip: now, Metered: true, AgeMS: int64(now)}}, Sites: []wire.SiteView{{Promise: now}},
	}
}

func TestAViewThatDiffersOnlyInItsTimesIsSentInBriefAndRestoredWhole(t *testing.T) {
	last, whole := viewAt(1), viewAt(2)
	require.Same(t, last, last.Abridge(0))
	whole.Abridge(0)
	brief, isBrief := viewAt(2).Abridge(last.Gist).(*wire.Unchanged)
	require.True(t, isBrief)
	require.Equal(t, whole, brief.Restore(last))
	require.EqualValues(t, 1, last.Relays[0].AgeMS, "readers may still have the last")

	last.Relays = nil
	require.Nil(t, brief.Restore(last))
	require.Nil(t, brief.Restore(viewAt(1)))
	require.Nil(t, brief.Restore(nil))
}

func TestAViewWithAnyNewsIsSentWhole(t *testing.T) {
	last := viewAt(1)
	last.Abridge(0)
	for news, change := range map[string]func(*wire.View){
		"an epoch":  func(v *wire.View) { v.Certificate.Epoch++ },
		"a silence": func(v *wire.View) { v.Relays[0].Silent = true },
		"a move":    func(v *wire.View) { v.Moves = make([]wire.Move, 1) },
		"a page":    func(v *wire.View) { v.Page = new(wire.Page) },
	} {
		view := viewAt(2)
		change(view)
		require.Same(t, view, view.Abridge(last.Gist), news)
		require.Equal(t, node.Time(2), view.Now, news)
	}
}
