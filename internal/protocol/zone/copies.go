package zone

import (
	"cmp"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// copies allows for other processes that may write to a relay than the one that the leader speaks to.
type copies struct {
	*tenure
	log    *log
	leases *leases
	// granting has one for each relay.
	granting []granting
}

// complete adds that to a grant which is about to be sent.
func (c *copies) complete(now node.Time, r int, g *wire.Grant) {
	relay, granting := &c.leases.relays[r], &c.granting[r]
	if g.Unknown && c.hadStandby(r) {
		g.TwinBefore = max(1, c.log.saved.Began)
	}
	granting.follow(now, relay.Boot, relay.report.Answered)
	if earlier := granting.earlier; now < earlier.until && earlier.group != cmp.Or(g.Group, c.log.certificate.Groups[r]) {
		g.Outwait, g.EarlierPost = earlier.until-now, earlier.post
	}
	// A move that never expires keeps the margin however late it lands.
	expires, write := g.Until != 0 && g.Until != node.Never, node.AtMost(c.zone.Relays[r].WriteBound)
	if expires {
		left := g.Until + write - c.leases.stints.rights.clocks[r].at(now)
		granting.note(now, g.Number, openMoves{g.Group, relay.post, now + node.AtMost(left)})
		c.link.NoteWrites(now, relay.ID, g.Until+write)
	}
	if g.Lease > 0 {
		c.link.NoteWrites(now, relay.ID, g.Stamp+g.Lease+write)
	}
}

// watch lets another copy of a relay's node have its turn, if this one has long been unable to read the relay, or to move it.
func (c *copies) watch(now node.Time, r int) {
	relay, granting := &c.leases.relays[r], &c.granting[r]
	if !c.leases.stints.balks(r) {
		granting.balkedAt = 0
	} else if granting.balkedAt == 0 {
		granting.balkedAt = now
	}
	cannotMove := granting.balkedAt != 0 && c.reached(now, granting.balkedAt+leastPatience)
	if cannotMove || (relay.report.Unsure && c.reached(now, relay.sureAt+leastPatience)) {
		c.link.NoteUnfit(relay.ID)
	}
}

// hadStandby reports whether a relay that changes group has lost its standby. The folder keeps that node's count of moves.
//
// A relay whose standby has been removed is not read for the first 20 s of a new log, since the lost one may have let that standby write.
//
//reference:protocol Standbys
func (c *copies) hadStandby(r int) bool {
	isItsStandby := func(p node.Placement) bool { return p.Node == node.Standby(c.zone.Index, r) }
	return !c.leases.stints.paired(r) && len(c.zone.Relays[r].Others) > 0 && slices.ContainsFunc(c.cfg.Moved, isItsStandby)
}

// openMoves may land until a time. They are all to one group, unless that is Inactive, and from one post.
type openMoves struct {
	group plan.Group
	post  uint64
	until node.Time
}

// severalPosts is no node's post.
const severalPosts = 2

func (m openMoves) with(now node.Time, more openMoves) openMoves {
	switch {
	case now >= more.until:
		return m
	case now >= m.until:
		return more
	}
	if m.group != more.group {
		more.group = plan.Inactive
	}
	if m.post != more.post {
		more.post = severalPosts
	}
	return openMoves{more.group, more.post, max(m.until, more.until)}
}

// granting has the moves that the present boot of a relay's node has been granted, and those of earlier boots.
//
// A node that starts on another machine, or after a reboot, may have a copy that still runs. So it waits out the moves that its leader has
// granted to earlier boots, unless they all go to the group that is wanted now. That takes up to 5 s, or 20 s on slow links.
//
//reference:protocol A node that runs twice
type granting struct {
	// last numbers the present boot's newest move.
	boot, last       uint64
	present, earlier openMoves
	// balkedAt is since when the present boot has failed to move the relay, or 0.
	balkedAt node.Time
}

// follow takes in the boot that the leader speaks to, and the last grant that this has answered.
func (g *granting) follow(now node.Time, boot, answered uint64) {
	if boot != g.boot {
		*g = granting{boot: boot, earlier: g.earlier.with(now, g.present)}
	} else if answered >= g.last {
		g.present = openMoves{}
	}
}

func (g *granting) note(now node.Time, number uint64, move openMoves) {
	g.last, g.present = number, g.present.with(now, move)
}
