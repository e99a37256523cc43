package service

import (
	"maps"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/hail"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A peer is watched until watchLasts after the last question about it. A leader asks a silent node several times in unreachedAfter.
const watchLasts, unreachedAfter = 10 * time.Second, 3 * time.Second

// watched has the peers that an API has lately asked about.
type watched map[node.ID]*watch

type watch struct{ from, until, reached node.Time }

func (all watched) note(now node.Time, datagram []byte) {
	if len(all) == 0 {
		return
	}
	maps.DeleteFunc(all, func(_ node.ID, w *watch) bool { return now > w.until })
	if from, _ := link.Sender(datagram); all[from] != nil {
		all[from].reached = now
	}
}

func (all watched) renew(now node.Time, peer node.ID) hail.Contact {
	w := all[peer]
	if w == nil || now > w.until {
		w = &watch{from: now}
		all[peer] = w
	}
	w.until = now + watchLasts
	switch {
	case now-max(w.from, w.reached) > unreachedAfter:
		return hail.Unreached
	case w.reached != 0:
		return hail.Reached
	}
	return 0
}
