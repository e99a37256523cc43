package write

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// keptRemarks are known again, of each API. That is more than can wait, since later ones may be answered first.
const keptRemarks = 4 * record.MostRemarks

// Remark records an API's act once, if the agent leads, and reports whether it is on the disk yet.
func (r *Recorder) Remark(now time.Time, api node.ID, act node.Act) (written bool) {
	j := &r.journal
	known := j.remarked[api]
	if slices.Contains(known, act) {
		has := func(e record.Entry) bool { return e.Act != nil && *e.Act == act }
		return !slices.ContainsFunc(j.pending, has) && !slices.ContainsFunc(r.writing, has)
	}
	if j.term != 0 {
		j.remarked[api] = append(known[max(0, len(known)-keptRemarks):], act)
		j.add(record.Entry{At: now.UTC(), Act: &act, Late: isLate(now, act.Deed) || isLate(now, act.Missed.Given)})
		r.synced = time.Time{} // its senders delete their copies once it is written, and no log has it
	}
	return false
}
