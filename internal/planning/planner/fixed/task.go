package fixed

import (
	"cmp"
	"reflect"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/protection"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/optimiser"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// task is what one set of primaries asks of a unit, whatever is chosen for it.
type task struct {
	*unit
	all       needs
	deadlines [2][]optimiser.Deadline
	covers    []cover
	chosen    map[choice]*design
	// Most choices come to the same as another, and are fitted once.
	fitted map[aim]*design
	// grounds follow from an aim without its phase pickup.
	grounds map[aim]*protection.Element
}

// cover is a post whose lines a unit clears.
type cover struct {
	at   *place
	post *bounds.Post
	span *bounds.Span
}

// aim is what a choice comes to in a task.
type aim struct {
	pickupA  [2]float64
	lean     uint8
	outwaits bool
}

func (d *designer) newTask(u *unit, o *outcome) *task {
	t := &task{unit: u, chosen: map[choice]*design{}, fitted: map[aim]*design{}, grounds: map[aim]*protection.Element{}}
	all := append(d.needs[:0], u.rides...)
	d.eachSpan(u, o, func(at *place, post *bounds.Post, span *bounds.Span, primary *design) {
		for i := 0; i < len(span.Links) && primary != nil; i++ {
			all.add(d.linkOf(at.study, at.post.Unit, &span.Links[i], primary.setting)...)
		}
		if primary == nil {
			all.add(d.ridesOf(at.study, at.post.Unit, span.Cover)...)
			t.addDeadlines(span.Cover.Weakest, at.Part.Grid.Limits.PrimaryS)
			t.covers = append(t.covers, cover{at, post, span})
		}
	})
	d.needs, t.all = all, slices.Clone(all)
	for _, list := range t.deadlines {
		slices.SortFunc(list, func(a, b optimiser.Deadline) int { return cmp.Compare(a.Amps, b.Amps) })
	}
	return t
}

// addDeadlines keeps the weakest fault of each kind for each limit on time.
func (t *task) addDeadlines(weakest []study.Weak, limitS float64) {
	for _, weak := range weakest {
		kind := kindOf(&weak)
		list := t.deadlines[kind]
		if i := slices.IndexFunc(list, func(d optimiser.Deadline) bool { return d.Seconds == limitS }); i >= 0 {
			list[i].Amps = min(list[i].Amps, weak.Amps[kind])
		} else {
			t.deadlines[kind] = append(list, optimiser.Deadline{Amps: weak.Amps[kind], Seconds: limitS})
		}
	}
}

func (d *designer) design(t *task, c choice) *design {
	if given := &d.Defaults[t.Relay()]; t.relay.Fixed != nil || c.keeps && t.safe(given) {
		return d.judge(t, given)
	}
	c.outwaits = c.outwaits && slices.ContainsFunc(t.all, func(n need) bool { return n.sympathetic })
	brief, a := d.brief(t, c), aim{outwaits: c.outwaits}
	if len(t.above) > 0 {
		a.lean = c.lean
	}
	a.pickupA = d.fitter.Pickups(t.relay, brief)
	if t.fitted[a] == nil {
		ground := a
		ground.pickupA[study.Phase] = 0
		brief.Ground = t.grounds[ground]
		made := d.judge(t, new(d.fit(t, c, brief)))
		t.fitted[a], t.grounds[ground] = made, t.Element(&made.Settings, study.Ground)
	}
	return t.fitted[a]
}

func (d *designer) judge(t *task, s *protection.Settings) *design {
	made := &design{setting: d.known(t.unit, s), unsafe: !t.safe(s) && (t.relay.Fixed == nil || trips(t.Unit, s))}
	for _, c := range t.covers {
		made.add(c.at.clearing(t.Unit, s, c.post, c.span))
	}
	return made
}

// outline tells most elements apart.
type outline struct {
	pickupA, tms, backstopS float64
	stages                  protection.Stage
}

// known returns the one address of a unit's setting.
func (d *designer) known(u *unit, s *protection.Settings) *setting {
	var key [2]outline
	for _, kind := range study.Kinds() {
		e := u.Element(s, kind)
		key[kind] = outline{pickupA: e.PickupA, tms: e.TMS, backstopS: e.BackstopS}
		for _, stage := range e.Stages {
			key[kind].stages.PickupA += stage.PickupA
			key[kind].stages.DelayS += stage.DelayS
		}
	}
	for _, known := range u.settings[key] {
		if reflect.DeepEqual(&known.Settings, s) {
			return known
		}
	}
	d.made++
	made := &setting{*s, d.made}
	u.settings[key] = append(u.settings[key], made)
	return made
}

func (t *task) safe(s *protection.Settings) bool {
	return trips(t.Unit, s) && t.secure(s) && t.all.metBy(t.Unit, s)
}

func (u *unit) secure(s *protection.Settings) bool {
	for kind, amps := range u.standingA {
		for _, e := range u.Shots(s, study.Kind(kind)) {
			if e.PickupA > 0 && e.PickupA < study.Security*amps {
				return false
			}
		}
	}
	return true
}

// brief has all but the samples.
func (d *designer) brief(t *task, c choice) *optimiser.Brief {
	brief := &optimiser.Brief{UnseenS: d.Part.Grid.Limits.BackupS, FuseS: longestS[0], Brisk: !d.Selective, Deadlines: t.deadlines}
	for _, kind := range study.Kinds() {
		brief.Needs[kind] = t.all.of(d.listed[kind][:0], kind, c.outwaits, false)
		d.listed[kind] = brief.Needs[kind]
		raisedA := 0.0
		for _, n := range brief.Needs[kind] {
			raisedA = max(raisedA, min(n.UpToA+1, n.From(longestS[c.longest[kind]])))
		}
		if len(t.deadlines[kind]) > 0 {
			raisedA = min(raisedA, t.deadlines[kind][0].Amps*0.99-optimiser.FineStepA*t.relay.CTRatio)
		}
		brief.StandingA[kind] = max(t.standingA[kind], raisedA/study.Security)
	}
	return brief
}

func (d *designer) fit(t *task, c choice, brief *optimiser.Brief) (s protection.Settings) {
	u, lean := t.unit, leans[c.lean]
	if u.normal == nil {
		lean *= 20 // its own faults do not count
	}
	brief.Samples = d.samples[:0]
	for _, c := range t.covers {
		if c.at.Normal || u.normal == nil && c.post == c.at.post {
			brief.Samples = append(brief.Samples, c.post.Samples...)
		}
	}
	for i := 0; i < len(u.above) && lean > 0; i++ {
		brief.Samples = append(brief.Samples, study.Sample{Amps: u.above[i].Amps, Weight: lean * u.above[i].Weight})
	}
	d.samples = brief.Samples
	own := d.fitter.Fit(u.relay, brief)
	*u.Element(&s, study.Phase), *u.Element(&s, study.Ground) = own[study.Phase], own[study.Ground]
	if shots := u.relay.FastShots; shots > 0 && len(u.relay.OpenS) > 0 && !u.Reverse() {
		for _, kind := range study.Kinds() {
			brief.Needs[kind], brief.Upper[kind] = t.all.of(nil, kind, c.outwaits, shots <= len(u.relay.OpenS)), &own[kind]
			brief.StandingA[kind] = own[kind].PickupA / study.Security
		}
		brief.Ground = nil
		fast := d.fitter.Fit(u.relay, brief)
		s.Reclosing = &protection.Reclosing{OpenS: u.relay.OpenS, Fast: slices.Repeat([]protection.Shot{{Phase: fast[study.Phase], Ground: fast[study.Ground]}}, shots)}
	}
	return study.Complete(u.relay, s)
}
