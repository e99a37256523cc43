package agent

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Pages are restPerQueue times as far apart as a heartbeat is delayed, up to longestPageGap.
const restPerQueue, longestPageGap = 3, time.Second

// room paces the pages that a leader sends to a reader. It goes by the heartbeats, which wait behind all
// that the leader sends, so pages make way for snapshots and copies of the record too.
type room struct {
	// queued is the most that another agent's answer has been delayed since the last page went, at paged.
	paged  node.Time
	queued time.Duration
	// Notes that are asked for before lastBy are the last page of several.
	lastBy node.Time
}

// hearQueue takes in an agent's message. Only the nearest majority counts: any other's delay is its own link's.
func (a *Agent) hearQueue(m *link.Message) {
	if m.Queued > a.room.queued && a.link.RoundTrip(m.From) <= a.replica.RoundTrip() {
		a.room.queued = m.Queued
	}
}

func (r *room) at() node.Time { return r.paged + min(restPerQueue*r.queued, longestPageGap) }
