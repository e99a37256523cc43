package standing

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/operator"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A log soon forgets a cancelling. A feeder can come back with the order long after that, from an outage or from a backup,
// so each API keeps cancellings on its own disk too. Nothing waits for that disk.

const (
	cancellingsFile    = "cancellings.json"
	cancellingsVersion = 1
	// keptCancellings is how many are kept that no log has any longer.
	keptCancellings = 1000
	// rewriteAfter follows a write that has failed.
	rewriteAfter = time.Minute
)

// cancellings are those that the client has seen in some log, by their editions. The client's lock guards them.
type cancellings struct {
	Version int                       `json:"version"`
	Of      map[uint64]keptCancelling `json:"cancellings"`
	changed chan struct{}
}

type keptCancelling struct {
	// Repeats is what an earlier version wrote in place of Words.
	Repeats uint32     `json:"repeats"`
	Said    int64      `json:"said"`
	By      string     `json:"by"`
	Reason  string     `json:"reason"`
	At      int64      `json:"at"`
	Words   wire.Words `json:"words"`
}

func newCancellings() cancellings {
	return cancellings{cancellingsVersion, map[uint64]keptCancelling{}, make(chan struct{}, 1)}
}

// ending returns the one that is kept for an order.
func (c *cancellings) ending(order wire.Note) (wire.Note, bool) {
	kept, has := c.Of[order.Edition]
	order.Words, order.Said = kept.Words.With(wire.CountedWords(kept.Repeats, true)...), kept.Said
	return order.Cancelling(wire.Author{By: kept.By, Reason: kept.Reason, At: kept.At}), has
}

// have reports whether any has the word of a request.
func (c *cancellings) have(key uint64) bool {
	for edition, kept := range c.Of {
		if kept.Words.Has(key) || edition == editionBy(key) {
			return true
		}
	}
	return false
}

// exchangeCancellings keeps those of the register that are in a log, and gives it those that the logs have forgotten. It needs the lock.
func (d *Client) exchangeCancellings() {
	c, register := &d.cancellings, d.register.known
	for edition, k := range register {
		kept, has := c.ending(k.Note)
		words := kept.Words.With(k.Words...)
		switch upToDate := has && slices.Equal(words, kept.Words); {
		case has && !k.Cancelled():
			register[edition] = k.Joined(&kept)
		case !upToDate && k.Cancelled() && d.saved(k.Note):
			c.Of[edition] = keptCancelling{Said: k.Said, By: k.Lifter.By, Reason: k.Lifter.Reason, At: k.Lifter.At, Words: words}
			select {
			case c.changed <- struct{}{}:
			default:
			}
		}
	}
}

func (c *cancellings) dropOldest(register operator.Register) {
	forgotten := slices.DeleteFunc(slices.Collect(maps.Keys(c.Of)), func(edition uint64) bool { return register[edition].Cancelled() })
	slices.SortFunc(forgotten, func(a, b uint64) int { return cmp.Compare(c.Of[a].Said, c.Of[b].Said) })
	for _, edition := range forgotten[:max(0, len(forgotten)-keptCancellings)] {
		delete(c.Of, edition)
	}
}

// RecallCancellings reads what KeepCancellings wrote. It is called before the client runs.
func (d *Client) RecallCancellings(log *slog.Logger) {
	var stored cancellings
	if d.folder.Recall(log, cancellingsFile, &stored, &stored.Version, cancellingsVersion) {
		maps.Copy(d.cancellings.Of, stored.Of)
	}
}

// KeepCancellings writes them whenever there is a new one, until the context ends.
func (d *Client) KeepCancellings(ctx context.Context, log *slog.Logger) {
	if d.folder == "" { // as in training
		return
	}
	var retry <-chan time.Time
	for ended := false; !ended; {
		select {
		case <-d.cancellings.changed:
		case <-retry:
		case <-ctx.Done():
			if len(d.cancellings.changed) == 0 && retry == nil {
				return
			}
			ended = true
		}
		retry = nil
		if err := d.writeCancellings(); err != nil {
			log.Warn("cancellings are not kept on this API's disk", "error", err)
			retry = time.After(rewriteAfter)
		}
	}
}

func (d *Client) writeCancellings() error {
	d.watcher.Lock()
	d.cancellings.dropOldest(d.register.known)
	stored := cancellings{Version: cancellingsVersion, Of: maps.Clone(d.cancellings.Of)}
	d.watcher.Unlock()
	return d.folder.Store(cancellingsFile, stored)
}
