package record

import (
	"bytes"
	"encoding/json"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// An order for a switch goes to its node, and the log sees only the outcome. So the API tells each leader who gave it, in a remark.

const remarkHeading = "remark 1 "

const (
	// MostRemarks may wait at one API. The oldest are then left to its log.
	MostRemarks = 1000
	// keptRemarks are known again, of each API. That is more than can wait, since later ones may be answered first.
	keptRemarks = 4 * MostRemarks
)

// Remark returns the question that has a leader record an act.
func Remark(act node.Act) []byte {
	text, _ := json.Marshal(act) // it is plain data
	return append([]byte(remarkHeading), text...)
}

// ActIn returns the act in a question, if that is a remark.
func ActIn(question []byte) (act node.Act, is bool) {
	text, is := bytes.CutPrefix(question, []byte(remarkHeading))
	return act, is && json.Unmarshal(text, &act) == nil
}

// Remark records an API's act once, if the agent leads, and reports whether it has been written yet.
func (r *Recorder) Remark(now time.Time, api node.ID, act node.Act) (written bool) {
	j := &r.journal
	known := j.remarked[api]
	if slices.Contains(known, act) {
		has := func(e entry) bool { return e.Act != nil && *e.Act == act }
		return !slices.ContainsFunc(j.pending, has) && !slices.ContainsFunc(r.writing, has)
	}
	if j.term != 0 {
		j.remarked[api] = append(known[max(0, len(known)-keptRemarks):], act)
		j.add(entry{At: now.UTC(), Act: &act})
	}
	return false
}
