package protocol_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

func TestAPersonWhoChoosesTheGroupJustSelectedKeepsIt(t *testing.T) {
	bugtest.Open(t, "their choice is not shown")
	w := pathWorldWith(profile{Path: model.Path{Events: true}}, time.Second)
	head := w.members[headRelay]
	w.orderUntilSelected(t, 1, head)
	w.play(t, "run 100ms; panel-4 r0.0; run 2s; hand-back r0.0; run 10s")
	require.True(t, w.view(t).Relays[0].Local, "their choice is not shown")
}
