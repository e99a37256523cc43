package control

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/folder"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// After a blackout, only another disk can show that the agents' are old, and have lost a hold. So a hold is answered once a
// relay's node has stored its epoch. If none does, the API stores it.

// An API's `witnessed.json` has a key `version`, and the epoch of each zone's last hold that no relay's node could store.
//
//reference:formats Stored
const (
	witnessedFile    = "witnessed.json"
	witnessedVersion = 1
)

// witnessWait bounds the wait for the relays' disks, and then for the API's. Any of them may have failed.
const witnessWait = 2 * time.Second

// witness keeps those epochs on the API's disk.
type witness struct {
	folder folder.Folder
	log    *slog.Logger
	// mu is held while the file is written.
	mu     sync.Mutex
	stored witnessed
}

type witnessed struct {
	Version int `json:"version"`
	// Zones is by each zone's place in the plan.
	Zones map[int]witnessedEpoch `json:"zones"`
}

type witnessedEpoch struct {
	Term  uint64 `json:"term"`
	Epoch uint64 `json:"epoch"`
}

func newWitness(data folder.Folder) *witness {
	return &witness{folder: data, log: slog.Default(), stored: witnessed{witnessedVersion, map[int]witnessedEpoch{}}}
}

// RecallWitnessed reads those epochs, to tell agents that recover. It is called before the client runs.
func (d *Client) RecallWitnessed(log *slog.Logger) {
	var stored witnessed
	d.witness.log = log
	if !d.witness.folder.Recall(log, witnessedFile, &stored, &stored.Version, witnessedVersion) {
		return
	}
	for zone, seen := range stored.Zones {
		d.witness.stored.Zones[zone] = seen
		d.Watcher.Operator.Recall(zone, node.Progress{Term: seen.Term, Epoch: seen.Epoch})
	}
}

func (w *witness) store(zone int, c *node.Certificate) {
	w.mu.Lock()
	defer w.mu.Unlock()
	last := w.stored.Zones[zone]
	w.stored.Zones[zone] = witnessedEpoch{max(last.Term, c.Term), max(last.Epoch, c.Epoch)}
	if err := w.folder.Store(witnessedFile, w.stored); err != nil {
		w.log.Warn("only the agents' disks have a hold, since neither a relay's node nor this API could store its epoch", "error", err)
	}
}

// awaitWitness waits until some disk that is no agent's has a certificate's epoch.
func (d *Client) awaitWitness(ctx context.Context, z *picture.Zone, c *node.Certificate) {
	if d.aRelayKeeps(ctx, z, c.Epoch) {
		return
	}
	stored := make(chan struct{})
	go func() {
		defer close(stored)
		d.witness.store(z.Plan.Index, c)
	}()
	select {
	case <-stored:
	case <-time.After(witnessWait):
	}
}

func (d *Client) aRelayKeeps(ctx context.Context, z *picture.Zone, epoch uint64) bool {
	ctx, cancel := context.WithTimeout(ctx, witnessWait)
	defer cancel()
	kept := make(chan bool, 1)
	picture.Ask(ctx, d.Watcher, &wire.Keep{Epoch: epoch}, func(answer *wire.Keep) bool {
		if answer.Epoch >= epoch && len(kept) == 0 {
			kept <- answer.Term != 0
		}
		return answer.Epoch >= epoch
	}, node.Agents(z.Plan)...)
	return len(kept) > 0 && <-kept
}
