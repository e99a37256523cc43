package agent

import (
	"encoding/binary"
	"hash/fnv"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/beat"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/zone"
)

// Links belong to processes, and not to zones. So what one zone's canvass finds is good, for a while, for every zone of its process
// that has its nodes in the same places and the same ones ailing. Only a zone that somebody waits for always counts for itself.

// questionOf names what a canvass would now compare. home is the agent to hand back to, if it is for that.
func questionOf(a *Agent, now node.Time, home node.ID) beat.Question {
	const fellow, heir, ailing = 2, 3, 4 // after zone.KindOf's
	var ends []uint64
	add := func(id node.ID, kind int) { ends = append(ends, a.member.PlaceOf(id)<<3|uint64(kind)) }
	for _, id := range fieldNodes(a.zone, a.cfg.Standbys) {
		add(id, zone.KindOf(id))
	}
	for c := range a.leader.Contacts {
		if c.Ailing() {
			add(c.ID, ailing)
		}
	}
	for _, id := range heardFollowers(a, now) {
		if id == home {
			add(id, heir)
		} else {
			add(id, fellow)
		}
	}
	slices.Sort(ends)
	sum := fnv.New64a()
	_ = binary.Write(sum, binary.BigEndian, slices.Compact(ends)) // a hash takes any numbers
	return beat.Question(sum.Sum64())
}

// inquiryGap keeps a busy zone that waits for its turn from working its question out at every step.
const inquiryGap = 50 * time.Millisecond

// mayInquire reports whether the zone may ask what its neighbours have found, and if so counts that.
func (c *canvass) mayInquire(now node.Time) bool {
	may := now >= c.inquireAt
	if may {
		c.inquireAt = now + inquiryGap
	}
	return may
}

// mayLookInto reports whether a canvass may begin for some trouble.
func (a *Agent) mayLookInto(now node.Time, awaited bool) bool {
	if !awaited && (!a.canvass.mayInquire(now) || a.member.Finding(questionOf(a, now, 0)) == beat.Stay) {
		return false
	}
	return a.member.MayCompare(awaited)
}

// goHome begins the way home, with a count unless a neighbour has just made it, and reports whether it has.
func (a *Agent) goHome(now node.Time) bool {
	c, home := &a.canvass, a.homing.heir
	if !c.mayInquire(now) {
		return false
	}
	found := a.member.Finding(questionOf(a, now, home))
	// An agent that has made way must pass this zone's own count, since it would not make way again for a while.
	if found == beat.MakeWay && home == a.homing.madeWay {
		found = beat.Unknown
	}
	switch {
	case found == beat.MakeWay && a.member.MayHandOver():
		a.callCanvass(now, home, nil)
		c.stage, c.Heir, c.Fit, c.tally = naming, home, []node.ID{home}, newTally(nil, c.Trip)
	case found == beat.Unknown && a.member.MayCompare(false):
		a.callCanvass(now, home, a.leader.IdleAndMetered())
		a.member.Found(c.question, beat.Counting)
	default:
		return false
	}
	a.homing.try(now)
	return true
}

// share follows a count in which every follower that is heard has had its say, and none does clearly better. The zone then stays, or goes home.
func (c *canvass) share(member *beat.Member) {
	if c.home == 0 {
		member.Found(c.question, beat.Stay)
	} else if len(c.Spared) == 0 {
		member.Found(c.question, beat.MakeWay)
	}
}
