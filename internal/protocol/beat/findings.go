package beat

import (
	"maps"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// findingLasts is how long what one zone has found of its links stands for its neighbours'.
// A comparison that has shown nothing yet holds the others up for countingLasts at most.
const findingLasts, countingLasts = 5 * time.Second, 500 * time.Millisecond

// Question names a comparison of links, by the places of their ends.
type Question uint64

// Finding is what a comparison has shown a leader that it should do.
type Finding uint8

// The findings.
const (
	Unknown Finding = iota
	// Counting has yet to show anything.
	Counting
	Stay
	MakeWay
)

type finding struct {
	Finding
	by    node.ID
	until node.Time
}

// PlaceOf is the same for peers that the node reaches by the same link.
func (m *Member) PlaceOf(peer node.ID) uint64 {
	if m == nil || m.Place == nil {
		return uint64(peer)
	}
	return m.Place(peer)
}

// Found shares what the node's own comparison has shown.
func (m *Member) Found(q Question, f Finding) {
	if m == nil {
		return
	}
	p, now := m.Loop.process, m.Loop.driver.Now()
	p.Lock()
	defer p.Unlock()
	maps.DeleteFunc(p.findings, func(_ Question, old finding) bool { return now >= old.until })
	lasts := findingLasts
	if f == Counting {
		lasts = countingLasts
	}
	p.findings[q] = finding{f, m.Config.ID, now + lasts}
}

// Finding is what another node of the process has lately found.
func (m *Member) Finding(q Question) Finding {
	if m == nil {
		return Unknown
	}
	p, now := m.Loop.process, m.Loop.driver.Now()
	p.Lock()
	defer p.Unlock()
	if f := p.findings[q]; now < f.until && f.by != m.Config.ID {
		return f.Finding
	}
	return Unknown
}
