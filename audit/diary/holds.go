package diary

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file checks holds, and that each epoch assigns what its sites and holds call for.

// order is a hold or a release. It has epochs, by zone, once it is confirmed.
type order struct {
	held              bool
	called, confirmed time.Duration
	epochs            map[string]uint64
}

func (j *judge) confirm(call Entry, answer *Answer) {
	o := j.orders[call.Node][len(j.orders[call.Node])-1]
	o.confirmed, o.epochs = j.now, map[string]uint64{}
	for _, in := range answer.Epochs {
		o.epochs[in.Zone] = in.Epoch
	}
	if o.held && len(answer.Unconfirmed) == 0 {
		j.holds[call.Node] = true
		j.judgeHolds(j.plan.Zones)
	}
}

// judgePutOff wants a cause for a hold that a release with no id has left.
//
// A release with no id may leave a relay's hold only if the relay has had a person, or if it, its node or its zone's agents have had a
// failure, since 10 s before the hold. That is checked as `hold shown, in time`.
//
//reference:audit What a check allows
func (j *judge) judgePutOff(call Entry) {
	zone, _, _ := j.relay(call.Node)
	var since time.Duration
	for _, o := range j.orders[call.Node] {
		if o.held {
			since = o.called - 2*notice
		}
	}
	hasCause := j.visits[call.Node] != visit{} || j.hadFailure(call.Node, since) || j.agentsHadFailure(zone, since)
	j.check("hold shown"+InTime, hasCause, "%s leaves its hold, though nothing has failed there since t=%v", call.Path, since)
}

// hadFailure reports whether a node or its device has had one since a time, or has started.
func (j *judge) hadFailure(node string, since time.Duration) bool {
	return len(j.outage(node)) > 0 || j.healed[node] >= since || j.starts[node] >= since || j.interrupted(node, since, j.now)
}

func (j *judge) agentsHadFailure(zone int, since time.Duration) bool {
	for i := range j.plan.Zones[zone].Agents {
		if j.hadFailure(fmt.Sprintf("a%d.%d", zone, i), since) {
			return true
		}
	}
	return false
}

// inForce is the order that was confirmed by the start of a span, and the last given by its end.
// It is nil if there is none such. What has had no order is not held.
func (j *judge) inForce(subject string, from, to time.Duration) *order {
	for _, o := range slices.Backward(j.orders[subject]) {
		if o.called > to {
			continue
		} else if o.epochs == nil || o.confirmed > from {
			return nil
		}
		return o
	}
	return new(order)
}

func (j *judge) judgeHolds(zones []*spec.Zone) {
	for _, z := range zones {
		whole := j.holds[fmt.Sprint("z", z.Index)]
		for i := range z.Relays {
			if node := relayNode(z.Index, i); whole || j.holds[node] {
				j.check("hold kept", !z.Relays[i].Leased(j.Group(z.Index, i)), "%s is held, and off its default", node)
			}
		}
	}
}

func (j *judge) judgeShownHolds(z *spec.Zone, answer *Answer) {
	judge := func(subject string, shown bool) {
		if o := j.inForce(subject, j.now, j.now); o != nil && o.epochs[z.Name] <= answer.Certificate.Epoch {
			j.check("hold shown", shown == o.held, "epoch %d of %s has held=%t for %s, against the order confirmed at t=%v", answer.Certificate.Epoch, z.Name, shown, subject, o.confirmed)
		}
	}
	judge(fmt.Sprint("z", z.Index), answer.Held)
	for _, r := range answer.Relays {
		if judge(r.Node, r.Held); (r.Held || answer.Held) && !j.former(z, answer) {
			_, i, planned := j.relay(r.Node)
			j.check("hold assigned", !planned.Leased(answer.Certificate.Groups[i]), "epoch %d of %s holds %s, and assigns %v", answer.Certificate.Epoch, z.Name, r.Node, answer.Certificate.Groups)
		}
	}
	for _, s := range answer.Sites {
		judge(s.Node, s.Held)
	}
}

// assignment is an epoch as a spec.State. Other zones' relays count as on their defaults.
type assignment struct {
	plan   *spec.Plan
	zone   int
	levels map[int]int
	groups []int
}

func (a *assignment) Level(site int) int { return a.levels[site] }

func (a *assignment) Group(zone, relay int) int {
	if zone == a.zone {
		return a.groups[relay]
	}
	return len(a.plan.Zones[zone].Relays[relay].Ladder)
}

// former reports whether an answer has a certificate from before its zone's change of plan, whose table has other bounds.
func (j *judge) former(z *spec.Zone, answer *Answer) bool {
	changed := j.change != nil && j.plan == j.change.Plan && j.changing(z.Index)
	return changed && !answer.Certificate.SignedUnder(j.plan, z.Index, j.keys)
}

// slowTripS is a round trip above which a group may be withheld, since its lease could not be kept.
const slowTripS = 0.05

// justWithdrawn reports whether a request for a switch has ended in the last moments.
func (j *judge) justWithdrawn(node string) bool {
	sent := j.sent[node]
	for i := len(sent) - 1; i > 0 && sent[i].T > j.now-around; i-- {
		if sent[i].Value == Off && sent[i-1].Value != Off {
			return true
		}
	}
	return false
}

// judgeAssignment wants groups that fit every wish, and the nameplate of a site that is held or
// unbound. No relay that is free to move may fit one group faster.
func (j *judge) judgeAssignment(z *spec.Zone, answer *Answer) {
	// While relays are being loaded, no one table has all of their groups.
	if len(z.Modes) > 0 && answer.Mode != spec.Normal || j.former(z, answer) || j.mixed() {
		return
	}
	c := answer.Certificate
	a := &assignment{j.plan, z.Index, map[int]int{}, slices.Clone(c.Groups)}
	for _, s := range answer.Sites {
		switch site := j.site(s.Node); {
		case site.Refused != "":
		case s.Held || s.Unbound || site.Control == "nameplate":
			a.levels[site.Index] = len(site.Bands)
		case s.Connected && site.Transfer && site.Control != spec.Switched && s.Wish == 0:
			// It has been declined for good. Should it close all the same, P1 table would tell.
		case s.Connected:
			a.levels[site.Index] = site.Level(int(math.Round(1000 * max(s.Wish, math.Abs(s.Output)))))
		case site.Control == spec.Switched && len(z.Serving(site.Index).Moves) == 0 && j.justWithdrawn(s.Node):
			// Its end is logged one epoch before the zone stops allowing for it.
			j.slowUntil[z.Index] = j.now + 1
		}
	}
	fault := z.Conflict(a)
	for _, r := range answer.Relays {
		if r.RoundTripS > slowTripS {
			j.slowUntil[z.Index] = j.now + notice
		}
	}
	for _, r := range answer.Relays {
		_, i, _ := j.relay(r.Node)
		free := !r.Pinned && z.Relays[i].Dwell == 0 && z.Relays[i].Budget == 0 && j.now > j.slowUntil[z.Index]
		if a.groups[i]--; free && a.groups[i] > 0 && z.Conflict(a) == "" {
			fault = fmt.Sprintf("%s could be on group %d", r.Node, a.groups[i])
		}
		a.groups[i]++
	}
	j.check("fastest allowed", fault == "", "epoch %d of %s assigns %v, but %s", c.Epoch, z.Name, c.Groups, fault)
}
