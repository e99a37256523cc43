package query

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A log numbers its deeds. A leader's record has an unbroken run of them, so a list of actions is whole if the runs join.

// run is what one era of a passage accounts for, from an epoch on.
type run struct {
	Epoch uint64
	// Deeds is nil for an earlier release's, which has only its times.
	Deeds *node.Deeds `json:",omitzero"`

	during interval
}

// count extends the present run by a line.
func (r *reading) count(e *record.Entry) {
	if r.run == nil && e.Certified == nil {
		return
	}
	if r.run == nil {
		r.run = &run{Epoch: e.Certified.Epoch, during: interval{e.At.UnixMilli(), e.At.UnixMilli() + 1}}
		if e.Deeds != nil {
			r.run.Deeds = new(*e.Deeds)
		}
	}
	r.run.during[1] = max(r.run.during[1], e.Led().UnixMilli())
	if e.Certified != nil {
		r.run.during[1] = max(r.run.during[1], e.At.UnixMilli())
	}
	if e.Deeds != nil && r.run.Deeds != nil {
		r.run.Deeds.Upto = max(r.run.Deeds.Upto, e.Deeds.Upto)
	}
}

func (r *reading) endRun() {
	if r.run != nil {
		text, _ := json.Marshal(r.run) // it is plain data
		r.add(claim{Kind: counted, Text: string(text)}, r.run.during)
	}
	r.run = nil
}

// runs lists those that have been heard, in the order of their epochs.
func (h *History) runs() (runs []run) {
	for c, all := range h.claims {
		var next run
		if c.Kind != counted || json.Unmarshal([]byte(c.Text), &next) != nil {
			continue
		}
		for _, next.during = range all {
			runs = append(runs, next)
		}
	}
	slices.SortFunc(runs, func(a, b run) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.after(), b.after()), cmp.Compare(a.during[0], b.during[0]))
	})
	return runs
}

func (r *run) after() uint64 {
	if r.Deeds == nil {
		return 0
	}
	return r.Deeds.After
}

// sameLog reports whether both have numbers, and those are of one log.
func (r *run) sameLog(other run) bool {
	return r.Deeds != nil && other.Deeds != nil && r.Deeds.Began == other.Deeds.Began
}

// leadsTo reports whether no deed can lie between it and the next.
func (r *run) leadsTo(next run) bool {
	switch {
	case next.Deeds != nil && r.Deeds == nil && next.Deeds.After == 0: // the log still remembers all of its deeds
		return !next.Deeds.Relearned
	case next.Deeds == nil || r.Deeds == nil:
		return next.during[0] <= r.during[1]
	}
	return r.sameLog(next) && next.Deeds.After <= r.Deeds.Upto
}

// breaks lists the times between runs that do not join. present has the log's count as of the span's end or later, if that is known.
func (h *History) breaks(present *node.Deeds) (breaks intervals) {
	reached := run{during: interval{h.span[0], h.span[0]}} // before the first, which has to begin by then or with its log
	end := run{Deeds: present, during: interval{h.span[1], h.span[1]}}
	for _, next := range append(h.runs(), end) {
		if between := (interval{reached.during[1], next.during[0]}); !reached.leadsTo(next) && (next.Epoch != 0 || !between.empty()) {
			breaks = append(breaks, interval{min(between[0], between[1]), max(between[0], between[1])})
		}
		if reached.sameLog(next) && reached.Deeds.Upto > next.Deeds.Upto {
			next.Deeds = reached.Deeds
		}
		next.during[1] = max(next.during[1], reached.during[1])
		reached = next
	}
	return breaks
}

// lacksDeeds reports whether any deed of the span may be in no record. A deed is dated a little before its epoch.
func (h *History) lacksDeeds(present *node.Deeds) bool {
	return slices.ContainsFunc(h.breaks(present), func(between interval) bool {
		return between[0]-time.Second.Milliseconds() < h.span[1] && between[1] > h.span[0]
	})
}
