package service

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
)

// A process's nodes do their idle work in a few shifts. Those of one share a wake-up, and none is so long as to delay a move.
const shifts = 8

// rounds times a shift's polls of calm relays, and its looks for a fence.
type rounds struct{ calm, fence *host.Beat }

func newRounds(loop *host.Loop) (all [shifts]rounds) {
	for i := range all {
		offset := time.Duration(i) * gateway.CalmPoll / shifts
		all[i] = rounds{calm: loop.NewBeat(gateway.CalmPoll, offset), fence: loop.NewBeat(fencePoll, offset)}
	}
	return all
}
