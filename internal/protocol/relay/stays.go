package relay

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const (
	// longestUnwatched is the longest time between two readings of one group for which the node
	// vouches, unless a quiet relay's events do. watchInterval keeps a device that nothing else asks about within that.
	longestUnwatched = 5 * time.Second
	watchInterval    = 4 * time.Second
	// A switch that is seen over promptReading after it could have been is dated to the middle of that time.
	promptReading = 50 * time.Millisecond
)

// stays is what the node can tell the record: its device's last two stays. It decides nothing.
type stays struct {
	before, present stay
	// after is above the numbers of the node's earlier stints. Operators would take one that came again for old news.
	after uint64
	// told is kept here so that a report costs no allocation.
	told [2]wire.Stay
}

type stay struct {
	number, epoch      uint64
	group              plan.Group
	since, from, until node.Time
	mover              node.Mover
}

// afresh forgets what the node has seen, since its twin may have moved the device.
func (w *stays) afresh() stays { return stays{after: wire.EndOfRun(max(w.present.number, w.after))} }

// watch takes in an answer, before the state does. The reading was taken between the command and now,
// which are far apart if the node was frozen.
func (w *stays) watch(now node.Time, s *state, a device.Answer, epoch uint64) {
	reading, unseen, asOf := a.Reading, max(a.Unseen, s.spec.Lag), s.sent-s.spec.Lag
	// An answer that may be a stored one shows nothing new unless it shows a change.
	if reading == nil || (s.blind() && w.present.number > 0 && reading.Group == w.present.group) {
		return
	}
	if a.Unseen == 0 { // no poll dates it, and the answer may have been long on its way
		unseen = now - asOf
	}
	last := &w.present
	recent := s.readable && now-s.asked <= longestUnwatched && !gap{s, reading}.unwatched()
	watched := (recent || s.followed(now, a)) && !s.blind() && !mayHaveStrayed(now, s, reading)
	next := stay{number: max(last.number, w.after) + 1, epoch: epoch, group: reading.Group, since: now, from: now, until: asOf, mover: moverOf(now, s, reading)}
	leased, earliest := s.spec.leases(last.group), s.pulsed+node.AtLeast(s.spec.Timeout)
	switch {
	case last.number == 0:
	case reading.Group == last.group && watched:
		last.until = max(last.until, asOf)
		return
	case reading.Group == last.group && s.events.Groups&^device.GroupsOf(last.group) != 0: // it has been away
	case reading.Group == last.group:
		next.epoch, next.since, next.mover = last.epoch, last.since, last.mover
	case reading.Local || s.local():
	case s.selecting() && reading.Group == s.write.Group && s.write.cause != node.CauseFallback:
		next.since = max(last.until, likeliest(max(last.until, s.write.sent)+s.spec.SwitchTime, min(now, s.write.sent+s.spec.WriteBound)))
		if watched && s.spec.Lag == 0 && !leased {
			last.until = max(last.until, s.write.sent)
		}
	case leased && reading.Group == s.spec.Default && s.pulsed != longAgo && now >= earliest:
		// A fallback that the node saw late is dated by the device's timer, unless it has just seen a pickup holding it up.
		if prompt := now <= s.expired()+s.spec.WriteBound; prompt && watched {
			// The timer dates the fallback. It does not vouch for the lease, since a pulse may have been ignored.
			next.since = likeliest(max(last.until, earliest)+s.spec.SwitchTime, now)
		} else if !s.PickedUp || !watched || now-s.asked > 2*retryInterval {
			next.since = max(last.until, min(now, s.pulsed+s.spec.Timeout))
		}
	}
	if !watched && s.selecting() && reading.Group != s.write.Group {
		next.number++ // for the stay that the selection may have begun, so that operators are told of a gap
	}
	if !watched && last.number > 0 && next.since == now {
		next.since -= (now - last.until) / 2 // nothing dates it, and this shows how little is known
	}
	if watched && next.since == now {
		next.since = likeliest(max(last.until, now-unseen), now)
	}
	w.before, w.present = *last, next
}

// likeliest dates a switch that came between two times.
func likeliest(soonest, latest node.Time) node.Time {
	if latest-soonest <= promptReading {
		return latest
	}
	return soonest + (latest-soonest)/2
}

// mayHaveStrayed reports whether a selection may have put the device on a leased group since the last
// reading, and its timer have taken it off again. The node's previous life may have made one too.
func mayHaveStrayed(now node.Time, s *state, reading *device.Reading) bool {
	open := !s.started && s.spec.Leased() || s.selecting() && s.spec.leases(s.write.Group) && s.write.Group != reading.Group
	return open && now-s.asked >= node.AtLeast(s.spec.Timeout)
}

// moverOf says who moved a device onto a group that the state has yet to take in.
func moverOf(now node.Time, s *state, reading *device.Reading) node.Mover {
	written := s.selecting() && reading.Group == s.write.Group
	person, gap := node.ByPerson, now-s.asked
	if !s.readable || gap > longestUnwatched || s.spec.leases(s.Group) && reading.Group == s.spec.Default && gap >= node.AtLeast(s.spec.Timeout) {
		person = node.Found // it may have moved before or after their visit
	}
	switch {
	case !s.started:
		return node.Found
	case reading.Local:
		return person
	case written && s.write.cause == node.CauseGrant:
		return node.ByGrant
	case written:
		return node.ByFallback
	case s.Local: // it was handed back between two readings
		return person
	case s.spec.leases(s.Group) && reading.Group == s.spec.Default && now >= s.pulsed+node.AtLeast(s.spec.Timeout):
		if !s.readable { // it may have restarted instead
			return node.Found
		}
		return node.ByFallback
	}
	return node.ByOutside
}

// tell returns the stays for a report, oldest first. They are valid until the next call.
func (w *stays) tell(now node.Time) []wire.Stay {
	told := w.told[:0]
	for _, s := range [...]*stay{&w.before, &w.present} {
		if s.number > 0 {
			told = append(told, wire.Stay{
				Number: s.number, Group: s.group, Epoch: s.epoch, Mover: s.mover,
				Since: now - s.since, From: now - s.from, Until: now - s.until,
			})
		}
	}
	return told
}
