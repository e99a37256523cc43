package write

import (
	"slices"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// keptRemarks are known again, of each API. That is more than can wait, since later ones may be answered first.
const keptRemarks = 4 * record.MostRemarks

// promptReport is how long the report of a closed tie may take, before the time between is in doubt.
const promptReport = 2 * time.Second

// Remark records an API's act once, if the agent leads, and reports whether it is on its disk and another agent's yet.
func (r *Recorder) Remark(now time.Time, api node.ID, act node.Act, outdatedBy time.Time) (written bool) {
	j := &r.journal
	known := j.remarked[api]
	if slices.Contains(known, act) {
		has := func(e record.Entry) bool { return e.Act != nil && *e.Act == act }
		return !slices.ContainsFunc(j.pending, has) && !slices.ContainsFunc(r.writing, has) && !r.uncopied.has(act)
	}
	if j.term != 0 {
		j.remarked[api] = append(known[max(0, len(known)-keptRemarks):], act)
		heldUp := act.ReportsClosed() && now.Sub(act.At) > promptReport
		j.add(record.Entry{At: now.UTC(), Act: &act, OutdatedBy: outdatedBy, Late: heldUp || isLate(now, act.Deed) || isLate(now, act.Missed.Given)})
		r.synced = time.Time{} // its senders delete their copies once it is written, and no log has it
	}
	return false
}

// Fetched takes in how far another agent's copy goes. It is for any goroutine.
func (r *Recorder) Fetched(upto record.Offset) {
	u := &r.uncopied
	u.Lock()
	defer u.Unlock()
	u.remarks = slices.DeleteFunc(u.remarks, func(w writtenRemark) bool { return upto.Reaches(w.end) })
}

// uncopied has remarks from when they are written until another agent has them.
type uncopied struct {
	sync.Mutex
	remarks []writtenRemark
}

// writtenRemark has where its write ended.
type writtenRemark struct {
	act node.Act
	end record.Offset
}

// add takes those among the entries of a write. A deed of the log's has a place, and every agent has it.
func (u *uncopied) add(entries []record.Entry, end record.Offset) {
	u.Lock()
	defer u.Unlock()
	for _, e := range entries {
		if e.Act != nil && e.Act.Place == 0 {
			u.remarks = append(u.remarks[max(0, len(u.remarks)-keptRemarks):], writtenRemark{*e.Act, end})
		}
	}
}

func (u *uncopied) has(act node.Act) bool {
	u.Lock()
	defer u.Unlock()
	return slices.ContainsFunc(u.remarks, func(w writtenRemark) bool { return w.act == act })
}
