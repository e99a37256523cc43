package control

import (
	"cmp"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
)

// readiness is how a zone stands for a beginning. Those with a lower one have their turns first.
type readiness int

const (
	waitsToBegin readiness = iota
	runsAlready
	// lacksAnAgent comes last, since it may keep its place for long.
	lacksAnAgent
)

// readinessOf needs the lock.
func readinessOf(z *picture.Zone, now time.Time) readiness {
	if z.State(now, 0) == picture.Live {
		return runsAlready
	}
	for i := range z.Agents {
		if z.Agents[i].HealthAt(now) == picture.AgentSilent {
			return lacksAnAgent
		}
	}
	return waitsToBegin
}

// turnsToBegin returns the places of some zones in their list, in the order of their turns.
func (d *Client) turnsToBegin(zones []*picture.Zone) []int {
	d.Watcher.Lock()
	defer d.Watcher.Unlock()
	turns, ready, now := make([]int, len(zones)), make([]readiness, len(zones)), time.Now()
	for i, z := range zones {
		turns[i], ready[i] = i, readinessOf(z, now)
	}
	slices.SortStableFunc(turns, func(a, b int) int { return cmp.Compare(ready[a], ready[b]) })
	return turns
}

// ranOut is the refusal of a beginning for which some zones' leaders have not answered, or nil. It tells a client whether a repeat can get further.
func (d *Client) ranOut(zones []*picture.Zone, result Begun) error {
	d.Watcher.Lock()
	defer d.Watcher.Unlock()
	var late []string
	var outcomes []reply.Ordered
	for i, z := range result.Zones {
		outcome := reply.Ordered{Zone: z.Zone, Outcome: reply.OutcomeFinished, Epoch: z.Epoch.Epoch, Holds: []reply.Hold{}}
		switch {
		case z.Begun:
		case z.Epoch.Epoch != 0:
			continue
		case readinessOf(zones[i], time.Now()) == lacksAnAgent:
			late, outcome.Outcome, outcome.Why = append(late, z.Zone), reply.OutcomeUncertified, "an agent does not answer"
		default:
			late, outcome.Outcome, outcome.Why = append(late, z.Zone), reply.OutcomeUnfinished, "no leader has answered yet"
		}
		outcomes = append(outcomes, outcome)
	}
	if late == nil {
		return nil
	}
	message := "no leader has answered for " + reply.Listed(late, ", ") + "; to be begun, a zone needs every one of its agents"
	return &reply.Refusal{Code: reply.NotBegun, Message: message, Zones: outcomes}
}
