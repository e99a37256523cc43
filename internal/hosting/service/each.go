package service

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// Reading a node's keys takes the processor from the loop, so only a few nodes start or reload at once.
	// One that takes longer than turnLength is waiting for something, and lets the next begin.
	nodesAtOnce = 4
	turnLength  = 100 * time.Millisecond
	// nodePatience is how long an order waits for its last node. That node goes on trying.
	nodePatience = 15 * time.Second
)

// eachNode acts on some nodes side by side, and returns all of their errors.
func eachNode(ids []node.ID, act func(node.ID) error) error {
	outcomes := make([]chan error, len(ids))
	var lanes sync.WaitGroup
	for _, agents := range []bool{true, false} { // so that agents which wait for their files delay no relay's node
		lanes.Go(func() {
			turns := make(chan struct{}, nodesAtOnce)
			for i, id := range ids {
				if (id.Role() == node.RoleAgent) == agents {
					outcomes[i] = inTurn(turns, func() error { return act(id) })
				}
			}
		})
	}
	lanes.Wait()
	patient, cancel := context.WithTimeout(context.Background(), nodePatience)
	defer cancel()
	failures := make([]error, len(ids))
	for i, id := range ids {
		select {
		case failures[i] = <-outcomes[i]:
		case <-patient.Done():
			failures[i] = fmt.Errorf("%s has not finished in %v, so its disk or a name server may hang", id, nodePatience)
			if len(outcomes[i]) > 0 {
				failures[i] = <-outcomes[i]
			}
		}
	}
	return errors.Join(failures...)
}

// inTurn waits for a turn, begins some work, and returns where its outcome goes.
func inTurn(turns chan struct{}, work func() error) chan error {
	turns <- struct{}{}
	outcome := make(chan error, 1)
	go func() {
		endTurn := sync.OnceFunc(func() { <-turns })
		defer endTurn()
		defer time.AfterFunc(turnLength, endTurn).Stop()
		outcome <- work()
	}()
	return outcome
}
