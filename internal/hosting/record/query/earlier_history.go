package query

import (
	"math"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A history goes on in the records that were set aside, by the feeder's name, for the time before the present record begins.

// earlierVolumes returns those that a data folder has, by their feeders' names. Today's deployment knows none of their keys.
func earlierVolumes(data string) (map[string][]volume, error) {
	kept := map[string][]volume{}
	for _, folder := range record.EarlierIn(data) {
		members, err := record.ReadMembers(folder)
		if err != nil {
			return nil, err
		}
		dir := filepath.Join(folder, record.Folder)
		known := record.ReadContext(dir)
		for id, name := range members.Names {
			if id.Role() == node.RoleAgent {
				kept[name] = append(kept[name], volume{dir, id.Zone(), known.Signers.Admits})
			}
		}
	}
	return kept, nil
}

// FeedersKept asks an agent whose records it has set aside.
func FeedersKept(ask Ask) ([]string, error) {
	answer, err := inquiry{Earlier: new("")}.put(ask)
	return answer.Feeders, err
}

// beginning is when the record that has been heard begins, or a later time on the same day if that lies outside the span.
func (h *History) beginning() int64 {
	first := int64(math.MaxInt64)
	if h.earliest != "" {
		first = record.DayOf(h.earliest).Add(record.DayLength).UnixMilli()
	}
	for c, all := range h.claims {
		for i := 0; c.Kind == inState && i < len(all); i++ {
			first = min(first, all[i][0])
		}
	}
	return first
}

// Earlier returns a history of the part of the span that comes before the record that has been heard, or nil if there is none.
func (h *History) Earlier(feeder string) *History {
	before := interval{h.span[0], min(h.span[1], h.beginning())}
	if before.empty() {
		return nil
	}
	return &History{span: before, evidence: newEvidence(), earlier: &feeder, actions: h.actions}
}

// Prepend takes in a history that Earlier has returned.
func (h *History) Prepend(earlier *History) {
	for c, all := range earlier.claims {
		for _, during := range all {
			h.add(c, during.clip(earlier.span))
			if c.Kind == inState {
				h.add(claim{Kind: tampered, Text: "it is from the record of an earlier deployment, whose keys only that record names"}, during.clip(earlier.span))
			}
		}
	}
	if len(earlier.Unread) > 0 {
		h.add(claim{Kind: unrecorded, Text: "an agent that may keep an earlier deployment's record could not be read"}, earlier.span)
	}
	h.take(testimony{Cancelled: earlier.cancelled, Earliest: earlier.earliest})
}
