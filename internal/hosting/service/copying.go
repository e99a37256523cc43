package service

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// waitingNotes bounds the notes that wait for the disk. A dropped one costs a round.
const waitingNotes = 16

// startCopying exchanges records with the zone's other agents and watches the data folder, off the loop, and returns how to stop.
func (a *Agent) startCopying(settings record.Settings) (stop func()) {
	notes := make(chan node.Asked, waitingNotes)
	a.node.Observe(func(event node.Event) {
		if asked, ok := event.(node.Asked); ok && asked.By.Role() == node.RoleAgent && len(notes) < cap(notes) && !a.unproven.Load() {
			asked.Question = bytes.Clone(asked.Question)
			notes <- asked
		}
	})
	ctx, cancel := context.WithCancel(context.Background())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		a.copyRecords(ctx, record.NewCopier(settings), notes)
	}()
	return func() {
		cancel()
		<-stopped
	}
}

func (a *Agent) copyRecords(ctx context.Context, copier *record.Copier, notes <-chan node.Asked) {
	self, agents := a.node.Config.Node, a.node.Config.Zone.Agents
	var complained time.Time
	send := func(to node.ID, note []byte, err error) {
		if err != nil && time.Since(complained) >= time.Hour {
			complained = time.Now()
			slog.Error("the retained record cannot be copied; switching goes on", "node", self, "peer", to, "error", err)
		}
		a.copyFailing.Store(copier.Failing())
		if note != nil {
			a.node.Post(func(now node.Time) { a.machine.Question(now, to, note) })
		}
	}
	round := time.NewTimer(rand.N(record.CopyEvery)) // so that agents started together do not copy together
	defer round.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case asked := <-notes:
			note, err := copier.Hear(asked.By, asked.Question)
			send(asked.By, note, err)
		case <-round.C:
			round.Reset(record.CopyEvery)
			a.damaged.Store(a.damaged.Load() && a.store.Damaged())
			a.foreign.Store(a.foreign.Load() && a.store.HasForeign())
			for i := range agents {
				if other := node.Agent(self.Zone(), i); other != self && !a.unproven.Load() {
					note, err := copier.Ask(other, time.Now())
					send(other, note, err)
				}
			}
		}
	}
}
