package service

import (
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
)

// A process's nodes do their idle work in a few shifts. Those of one share a wake-up, and none is so long as to delay a move.
const shifts = 8

// rounds times a shift's polls of calm relays, and its looks for a fence.
type rounds struct {
	calm, fence *host.Beat
	// folders has a folderWatch by its folder, for all shifts.
	folders *sync.Map
}

func (r rounds) watchOn(dir string) *folderWatch {
	watch, _ := r.folders.LoadOrStore(dir, newFolderWatch(dir))
	return watch.(*folderWatch)
}

func newRounds(loop *host.Loop) (all [shifts]rounds) {
	folders := new(sync.Map)
	for i := range all {
		offset := time.Duration(i) * gateway.CalmPoll / shifts
		all[i] = rounds{calm: loop.NewBeat(gateway.CalmPoll, offset), fence: loop.NewBeat(fencePoll, offset), folders: folders}
	}
	return all
}
