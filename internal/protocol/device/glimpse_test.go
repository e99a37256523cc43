package device

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLocalControlThatOnlyAPollSawIsAVisit(t *testing.T) {
	var f Filter
	answerAfter := func(locals ...bool) (answer Answer) {
		for _, local := range locals {
			reading := Reading{Group: 1, Local: local}
			f.Glimpse(reading)
			f.See(0, Sample{Reading: reading})
		}
		f.Tell(&answer)
		return answer
	}
	require.False(t, answerAfter(false).Events.Visited)
	require.True(t, answerAfter(true, false).Events.Visited)
	require.False(t, answerAfter(false).Events.Visited, "it is told once")
	require.True(t, answerAfter(true).Reading.Local)
	require.False(t, answerAfter(true, false).Events.Visited, "the node knew of this person")
}
