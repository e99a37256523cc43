package optimiser

import (
	"math"
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// room is some headroom for the units with up to so many relays below them. That of the others costs the most reach.
type room struct {
	headroom study.Headroom
	upTo     int
	resort   resort
}

// rooms are tried in turn.
func rooms() []room {
	const all = math.MaxInt
	return []room{
		{study.Ample, all, fittingOnly}, {study.Slight, all, fittingOnly}, {study.Ample, all, outwaiting}, {study.Slight, all, insisting},
		{study.Scant, all, insisting}, {study.Slight, 2, outwaiting}, {study.Slight, 1, outwaiting}, {study.Slight, 0, outwaiting}, {study.None, all, searching},
	}
}

func (r room) at(height int) study.Headroom {
	if height > r.upTo {
		return study.None
	}
	return r.headroom
}

// chooseRoomyDefaults gives some units the most headroom that they can have. Their ladders are then designed with the same.
func (o *optimiser) chooseRoomyDefaults(units []study.Unit) {
	if o.Roomy == nil || slices.ContainsFunc(units, func(u study.Unit) bool { return !o.Roomy(o.Relay(u).Feeder) }) {
		o.chooseDefaults(units, searching)
		return
	}
	unpressed := slices.Clone(o.objectives)
	for _, step := range rooms() {
		o.best = nil
		for _, u := range units {
			o.objectives[u] = [2][]weighted{slices.Clone(unpressed[u][study.Phase]), slices.Clone(unpressed[u][study.Ground])}
			o.leave(u, step.at(o.height[u]))
		}
		if step.headroom != study.None && o.hopeless(units) {
			continue
		}
		met := o.chooseDefaults(units, step.resort)
		if met {
			o.loosen(units, step)
			return
		}
	}
}

// leave gives a unit's duties some headroom.
func (o *optimiser) leave(u study.Unit, headroom study.Headroom) {
	o.Duties[u] = nil
	for _, duty := range o.exact.Duties[u] {
		o.Duties[u] = append(o.Duties[u], headroom.Duty(duty))
	}
}

// loosen gives more headroom to each unit whose limits and backups allow it. Usually just one chain of a feeder is tight.
func (o *optimiser) loosen(units []study.Unit, has room) {
	for _, u := range slices.Backward(units) {
		duties, tight := o.Duties[u], o.defaults[u]
		for _, headroom := range [...]study.Headroom{study.Ample, study.Slight, study.Scant} {
			if headroom <= has.at(o.height[u]) || o.mayKeep(u) || o.keepsAnElement(u) {
				break
			}
			o.leave(u, headroom)
			o.designDefault(task{unit: u, anchor: o.Top(), everywhere: true, style: o.styles[u], primary: func(p study.Unit) *group { return &o.defaults[p] }}, o.defaults)
			if o.late(u, &o.defaults[u])+o.broken(u, o.defaults) == 0 && o.isTrailed(u, units) {
				break
			}
			o.Duties[u], o.defaults[u] = duties, tight
		}
	}
}

// isTrailed says whether every link to or from a unit holds, on the defaults.
func (o *optimiser) isTrailed(u study.Unit, units []study.Unit) bool {
	return !slices.ContainsFunc(units, func(backup study.Unit) bool {
		return o.anyLink(backup, func(link study.Link) bool {
			return (link.Primary == u || backup == u) && !o.holdsInEveryShot(backup, &link, o.defaults)
		})
	})
}

func (o *optimiser) anyLink(u study.Unit, is func(study.Link) bool) bool {
	return slices.ContainsFunc(o.Duties[u], func(duty study.Duty) bool { return slices.ContainsFunc(duty.Links, is) })
}
