package control

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A request can wait unread while the API is paused. So one that is read soon after a pause counts as given before it.
const leastPause, pauseBacklog = 250 * time.Millisecond, 2 * time.Second

// pause is the last time for which the client did not run.
type pause struct{ from, until node.Time }

// notePause needs mu.
func (d *Client) notePause(now node.Time) {
	if d.slotAt == 0 || now <= max(d.slotAt, d.paused.until)+leastPause {
		return
	}
	if d.slotAt > d.paused.until+pauseBacklog || d.paused.until == 0 {
		d.paused.from = d.slotAt
	}
	d.paused.until = now
}

// given is the earliest that an order which has just been read may have arrived.
func (d *Client) given() node.Time {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := d.node.Now()
	if d.notePause(now); d.paused.until != 0 && now < d.paused.until+pauseBacklog {
		return d.paused.from
	}
	return now
}
