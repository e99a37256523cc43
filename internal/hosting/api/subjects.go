package api

import (
	"maps"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// A subject that no request is about is remembered for at least subjectLife, and until there are fewestForgotten.
	subjectLife     = time.Minute
	fewestForgotten = 1 << 14
)

// subjectKey names one thing that is ordered. Only an order with the same key can stop another.
type subjectKey struct {
	// kind is what is ordered of the thing, and collection is where the API lists it.
	kind, collection, name string
	// which is a hold's id or its author.
	which string
}

func modeOf(zone string) subjectKey { return subjectKey{kind: "mode", collection: "zones", name: zone} }

// subject has the arrival of the last order about a thing, of the last that went to a node, and of the last that protects.
type subject struct {
	arrived, sent, protected node.Time
	// users counts the requests about it that have yet to be answered.
	users int
}

// subjects are the things that have had orders lately.
type subjects struct {
	byKey map[subjectKey]*subject
	// forgotten is the last arrival among those that have been dropped. Any subject may have had an order then.
	forgotten node.Time
	// kept is how many were left when some were last dropped.
	kept int
}

// use returns a subject, which is remembered until its users have fallen to 0 again.
func (ss *subjects) use(key subjectKey, now node.Time) *subject {
	if len(ss.byKey) >= max(fewestForgotten, 2*ss.kept) {
		ss.forgetBefore(now - subjectLife)
	}
	s := ss.byKey[key]
	if s == nil {
		s = &subject{arrived: ss.forgotten, protected: ss.forgotten}
		ss.byKey[key] = s
	}
	s.users++
	return s
}

func (ss *subjects) forgetBefore(at node.Time) {
	maps.DeleteFunc(ss.byKey, func(_ subjectKey, s *subject) bool {
		last := max(s.arrived, s.protected)
		if s.users > 0 || last >= at {
			return false
		}
		ss.forgotten = max(ss.forgotten, last)
		return true
	})
	ss.kept = len(ss.byKey)
}
