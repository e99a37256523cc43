package service

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAnOrderForManyZonesIsARush(t *testing.T) {
	var r rush
	now := time.Hour
	order := func(epochs int) {
		for range epochs {
			r.noteEpoch(now)
		}
	}
	for ; now < 2*time.Hour; now += time.Second {
		order(30)
		require.False(t, r.lasts(now))
	}
	order(10_000)
	require.True(t, r.lasts(now+rushLasts-time.Millisecond))
	require.False(t, r.lasts(now+rushLasts))
}
