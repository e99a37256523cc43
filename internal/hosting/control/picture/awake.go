package picture

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// LeastPause is the shortest time without a step that counts as a pause of the API.
const LeastPause = 250 * time.Millisecond

// step is the time of one of the client's steps, on Go's clock and on the node's.
type step struct {
	wall time.Time
	at   node.Time
}

// NoteSuspension makes what has been heard older by any time that the node's clock has counted, and Go's has not. It needs the lock.
func (w *Watcher) NoteSuspension(now node.Time) {
	last := w.stepped
	w.stepped = step{time.Now(), now}
	slept := now - last.at - w.stepped.wall.Sub(last.wall)
	if last.wall.IsZero() || slept <= LeastPause {
		return
	}
	for _, z := range w.Zones {
		z.Heard = z.Heard.Add(-slept)
		for i := range z.Agents {
			a := &z.Agents[i]
			a.Heard, a.excused = a.Heard.Add(-slept), a.excused.Add(-slept)
		}
	}
}
