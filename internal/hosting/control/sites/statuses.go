package sites

import (
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// A site's node that has restarted knows of no earlier request. Its zones' logs do, so the client notes when those changed.

// statuses has the last that each of a zone's sites has had saved.
type statuses []seenStatus

type seenStatus struct {
	node.Change
	// by is when it was first seen.
	by node.Time
}

func (s *statuses) note(now node.Time, view *wire.View) {
	if len(*s) != len(view.Sites) {
		*s = make(statuses, len(view.Sites))
	}
	for i := range view.Sites {
		is, was := &view.Sites[i].Saved, &(*s)[i]
		if is.Seq != 0 && (is.Boot != was.Boot || is.Seq != was.Seq) {
			// A site that frees itself, or is bound again, has had no request.
			if was.Seq == 0 || is.Unbound == was.Unbound || is.Status != was.Status {
				was.by = now
			}
			was.Change = *is
		}
	}
}

// NoteStatuses takes in those of a zone's new view. It needs the lock.
func (d *Client) NoteStatuses(z *picture.Zone) {
	d.feeders[z.Plan.Index].statuses.note(d.node.Now(), z.View)
}

// loggedSince reports whether a site's zones have saved a status since an instant, and whether any differs from a request's. It needs the lock.
func (d *Client) loggedSince(site *plan.Site, status plan.Status, since node.Time) (logged, differs bool) {
	for _, z := range d.watcher.ZonesOf(site) {
		for _, s := range d.feeders[z.Plan.Index].statuses {
			if s.Site == site.Index && s.by > max(0, since) {
				logged, differs = true, differs || s.Status != status
			}
		}
	}
	return logged, differs
}
