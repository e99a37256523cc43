package report

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// FallbackCause is what the history shows during a lease that ran out.
type FallbackCause string

// The causes. The first that fits is given.
const (
	// AfterFailure is an injected failure, or an operation's.
	AfterFailure FallbackCause = "failure"
	// LateProcess says that the relay's node, or one of its agents, ran late.
	LateProcess FallbackCause = "late_process"
	// NewLeader is a change of leader.
	NewLeader FallbackCause = "election"
	// PoorNetwork is a network that is not healthy.
	PoorNetwork FallbackCause = "network"
	// Unexplained is none of those.
	Unexplained FallbackCause = "unexplained"
)

// Fallbacks counts them all by cause, and lists some.
type Fallbacks struct {
	ByCause map[FallbackCause]int `json:"by_cause"`
	Listed  []Fallback            `json:"listed"`
}

// Fallback is one relay's.
type Fallback struct {
	AtS    float64       `json:"at_s"`
	Zone   string        `json:"zone"`
	Relay  string        `json:"relay"`
	Cause  FallbackCause `json:"cause"`
	Detail string        `json:"detail,omitempty"`
}

// Count adds some with one cause.
func (f *Fallbacks) Count(cause FallbackCause, count int) {
	if f.ByCause == nil {
		f.ByCause = map[FallbackCause]int{}
	}
	f.ByCause[cause] += count
}

func (f *Fallbacks) summary() string {
	var counts []string
	for _, cause := range slices.Sorted(maps.Keys(f.ByCause)) {
		counts = append(counts, fmt.Sprint(strings.ReplaceAll(string(cause), "_", " "), " ", f.ByCause[cause]))
	}
	return strings.Join(counts, ", ")
}
