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
		j.judgeHolds()
	}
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

func (j *judge) judgeHolds() {
	for subject := range j.holds {
		for _, z := range j.plan.Zones {
			for i := range z.Relays {
				if node := fmt.Sprintf("r%d.%d", z.Index, i); node == subject || subject == fmt.Sprint("z", z.Index) {
					j.check("hold kept", j.Group(z.Index, i) == len(z.Relays[i].Ladder), "%s is held, and %s is off its default", subject, node)
				}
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
		if judge(r.Node, r.Held); r.Held || answer.Held {
			_, i, planned := j.relay(r.Node)
			j.check("hold assigned", answer.Certificate.Groups[i] == len(planned.Ladder), "epoch %d of %s holds %s, and assigns %v", answer.Certificate.Epoch, z.Name, r.Node, answer.Certificate.Groups)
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

// slowTripS is a round trip above which a group may be withheld, since its lease could not be kept.
const slowTripS = 0.05

// judgeAssignment wants groups that fit every wish, and the nameplate of a site that is held or
// unbound. No relay that is free to move may fit one group faster.
func (j *judge) judgeAssignment(z *spec.Zone, answer *Answer) {
	c := answer.Certificate
	a := &assignment{j.plan, z.Index, map[int]int{}, slices.Clone(c.Groups)}
	for _, s := range answer.Sites {
		switch site := j.site(s.Node); {
		case site.Refused != "":
		case s.Held || s.Unbound || site.Control == "nameplate":
			a.levels[site.Index] = len(site.Bands)
		case s.Connected:
			a.levels[site.Index] = site.Level(int(math.Round(1000 * max(s.Wish, math.Abs(s.Output)))))
		}
	}
	fault := z.Conflict(a)
	for _, r := range answer.Relays {
		if r.RoundTripS > slowTripS {
			j.slowUntil[z.Index] = j.now + notice
		}
	}
	for i, r := range answer.Relays {
		free := !r.Pinned && z.Relays[i].Dwell == 0 && z.Relays[i].Budget == 0 && j.now > j.slowUntil[z.Index]
		if a.groups[i]--; free && a.groups[i] > 0 && z.Conflict(a) == "" {
			fault = fmt.Sprintf("%s could be on group %d", r.Node, a.groups[i])
		}
		a.groups[i]++
	}
	j.check("fastest allowed", fault == "", "epoch %d of %s assigns %v, but %s", c.Epoch, z.Name, c.Groups, fault)
}
