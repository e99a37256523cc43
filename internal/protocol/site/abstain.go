package site

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A site with no equipment must assume that its last life made a promise as it died. With no leader, one that kept
// restarting would so be held back for ever. A stored "no promise stands" could be put back after it had become false. So the
// node stores what stays true: when its promises end, and that it makes no more for the next few seconds.

const (
	// clockFact names the clock of the other two.
	clockFact, endFact, abstainFact node.Fact = "clock", "promises_end", "abstains_until"

	// AbstainFor covers a restart, and abstainEvery a write.
	AbstainFor, abstainEvery = 3 * time.Second, time.Second
	// abstainUpTo spares the disk in a long outage. A node that has run for so long is not one that keeps restarting.
	abstainUpTo = time.Minute
)

// abstention is a time in which no life of the node reports a promise, not even one that it has inherited.
type abstention struct {
	// until is its end. It is prolonged at next, if that is before last. A leader's word clears that.
	until, next, last node.Time
}

// recallPromises ends the last life's promises when it said, if it cannot have made another since.
// Every life abstains from its start, since it may not have been given the newest copy.
func (s *Site) recallPromises(now node.Time) {
	if s.cfg.Clock == 0 || s.cfg.Memory == nil || s.site.Control != plan.Permit {
		return
	}
	s.abstention = abstention{until: now + AbstainFor, next: now, last: now + abstainUpTo}
	for _, memory := range s.memories() {
		if stands := memory.Get(clockFact) == s.cfg.Clock && now < node.Time(memory.Get(abstainFact)); !stands {
			continue
		}
		for i := range s.zones {
			s.zones[i].deadline = min(s.zones[i].deadline, node.Time(memory.Get(endFact)))
		}
	}
}

// memories both get the facts, since the disk may be dead, and the other may be emptied at any restart.
func (s *Site) memories() [2]*node.Memory { return [2]*node.Memory{s.cfg.Memory, s.cfg.Runtime} }

// abstain prolongs the abstention, and returns when to look again.
func (s *Site) abstain(now node.Time) node.Time {
	a := &s.abstention
	if a.next <= now && now < a.last {
		end := node.Time(0)
		for i := range s.zones {
			end = max(end, s.zones[i].deadline)
		}
		a.until, a.next = now+AbstainFor, now+abstainEvery
		for _, memory := range s.memories() {
			memory.Set(clockFact, s.cfg.Clock)
			memory.Set(endFact, uint64(end))
			memory.Set(abstainFact, uint64(a.until))
		}
		s.cfg.Runtime.Flush()
	}
	switch {
	case now >= a.until:
		return node.Never
	case now < a.last:
		return a.next
	}
	return a.until
}
