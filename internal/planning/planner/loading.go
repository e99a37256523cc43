package planner

import (
	"cmp"
	"math/bits"
	"reflect"
	"runtime"
	"slices"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/planner/bounds"
	"github.com/epochrelay/epochrelay/internal/planning/planner/crew"
	"github.com/epochrelay/epochrelay/internal/planning/planner/modes"
	"github.com/epochrelay/epochrelay/internal/planning/planner/proof"
	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// loading is a running part while its relays are loaded. The first mixture has every relay's old self, and the last every
// new one. Any two relays are in some mixture in each of their four combinations.
type loading []study.Mixture

// studyLoading takes the relays' new selves from the next grid. The next ladders are nil if they are yet to be made.
func studyLoading(part *grid.Part, after *grid.Grid, old, next []study.Ladder) (loading, error) {
	var selves [][2]grid.Relay
	var changed []int
	for r, index := range part.Relays {
		was := part.Grid.Relays[index]
		is := replaced(was, after)
		if study.Melts(&was) && study.Melts(&is) { // either plan's band holds meanwhile
			was.WaitS = shorterWait(was.WaitS, is.WaitS)
			is.WaitS = was.WaitS
		}
		if was = behaving(was, old[r]); next != nil {
			is = behaving(is, next[r])
		}
		if selves = append(selves, [2]grid.Relay{was, is}); !sameDevice(&was, &is) {
			changed = append(changed, r)
		}
	}
	var l loading
	for _, isNew := range mixings(len(changed)) {
		mixed, g := *part, *part.Grid
		mixed.Grid, g.Relays = &g, slices.Clone(g.Relays)
		m := study.Mixture{Old: make([]bool, len(selves)), New: make([]bool, len(selves))}
		for r, index := range part.Relays {
			c := slices.Index(changed, r)
			m.Old[r], m.New[r] = c < 0 || !isNew(c), c < 0 || isNew(c)
			if g.Relays[index] = selves[r][0]; !m.Old[r] {
				g.Relays[index] = selves[r][1]
			}
		}
		var err error
		if m.Study, err = bounds.Study(&mixed); err != nil {
			return nil, err
		}
		l = append(l, m)
	}
	return l, nil
}

// mixings divides some relays into old and new, in few ways: any two of them differ in some bit of their numbers.
func mixings(count int) []func(relay int) bool {
	ways := []func(int) bool{func(int) bool { return false }}
	if count == 0 {
		return ways
	}
	for bit := range bits.Len(uint(count - 1)) {
		ways = append(ways, func(r int) bool { return r>>bit&1 == 0 }, func(r int) bool { return r>>bit&1 == 1 })
	}
	return append(ways, func(int) bool { return true })
}

// replaced returns the device that another grid has under a relay's name, in the relay's own place. One that leaves its feeder stays as it is.
func replaced(relay grid.Relay, after *grid.Grid) grid.Relay {
	i := slices.IndexFunc(after.Relays, func(r grid.Relay) bool { return r.Name == relay.Name && r.Feeder == relay.Feeder })
	if i < 0 {
		return relay
	}
	is := after.Relays[i]
	is.Line, is.AtTo, is.NoBackup = relay.Line, relay.AtTo, relay.NoBackup
	return is
}

// behaving adds the shots, slow reset and want of direction that a ladder was made for, since the grid given may not be the plan's own.
func behaving(relay grid.Relay, ladder study.Ladder) grid.Relay {
	planned := ladder.Default()
	if planned.Shots() > study.Shots(&relay) {
		relay.OpenS = openS(planned)
	}
	if reset := cmp.Or(planned.Phase.Reset, planned.Ground.Reset); reset != "" && !study.Remembers(&relay) {
		relay.Type = new(relay.Spec())
		relay.Type.Reset = reset
	}
	relay.NonDirectional = relay.NonDirectional || planned.Fuse
	return relay
}

// sameDevice says whether two relays behave alike on the same settings.
func sameDevice(a, b *grid.Relay) bool {
	return reflect.DeepEqual(a.Spec(), b.Spec()) && reflect.DeepEqual(a.Fixed, b.Fixed) &&
		a.BreakerS == b.BreakerS && slices.Equal(a.OpenS, b.OpenS) && a.FastShots == b.FastShots && a.Fuses == b.Fuses
}

func (l loading) first() *study.Study { return l[0].Study }
func (l loading) last() *study.Study  { return l[len(l)-1].Study }

func (l loading) without(refused func(transfer int) bool) (fewer loading) {
	for _, m := range l {
		fewer = append(fewer, m.Without(refused))
	}
	return fewer
}

// formed adds the margins in the part's islands, and lists those.
func (l loading) formed(old []study.Ladder) (wider loading, islands []int) {
	part := l.first().Part
	if len(part.Islands) == 0 {
		return nil, nil
	}
	ahead := modes.Begin(part, modes.Room(part.Grid), crew.New(runtime.GOMAXPROCS(0)))
	defer ahead.End()
	m, err := ahead.Plan(l.first(), proof.Prove(l.first(), old).Ladders())
	if err != nil || m.FormedIslands() == nil { // today's proof may fault the running plan
		return nil, nil
	}
	for _, mixture := range l {
		mixture.Study = m.Formed(mixture.Study)
		wider = append(wider, mixture)
	}
	return wider, m.FormedIslands()
}

// crossings lists each two relays of which one may not be loaded first.
func (l loading) crossings(old, next []study.Ladder) (crossings []proof.Crossing) {
	add := func(c proof.Crossing) {
		if i := slices.IndexFunc(crossings, func(own proof.Crossing) bool { return own.Backup == c.Backup && own.Primary == c.Primary }); i >= 0 {
			own := &crossings[i]
			own.BackupFirst, own.PrimaryFirst = cmp.Or(own.BackupFirst, c.BackupFirst), cmp.Or(own.PrimaryFirst, c.PrimaryFirst)
		} else if c.BackupFirst != nil || c.PrimaryFirst != nil {
			crossings = append(crossings, c)
		}
	}
	for _, m := range l {
		for _, c := range proof.Cross(m.Study, old, next) {
			if !m.New[c.Backup] || !m.Old[c.Primary] {
				c.BackupFirst = nil
			}
			if !m.Old[c.Backup] || !m.New[c.Primary] {
				c.PrimaryFirst = nil
			}
			add(c)
		}
	}
	for _, u := range l.upsets(l.first(), old, func(m study.Mixture) []bool { return m.Old }) {
		add(proof.Crossing{Backup: u.relay, Primary: u.by, PrimaryFirst: u.failure})
	}
	for _, u := range l.upsets(l.last(), next, func(m study.Mixture) []bool { return m.New }) {
		add(proof.Crossing{Backup: u.relay, Primary: u.by, BackupFirst: u.failure})
	}
	return crossings
}

// upset is a default that fails while another relay is its other self, as a disk's does that must outwait a neighbour's shots.
type upset struct {
	relay, by int
	failure   *proof.Failure
}

// upsets finds how one plan's defaults fail in the mixtures, and not in its own study. fits says which relays can have them.
func (l loading) upsets(own *study.Study, ladders []study.Ladder, fits func(study.Mixture) []bool) (upsets []upset) {
	if len(l) == 1 {
		return nil
	}
	anyway, places := proof.Defaults(own, ladders), map[string]int{}
	for u := range study.Unit(2 * len(ladders)) {
		places[own.Name(u)] = u.Relay()
	}
	failures := make([][]proof.Failure, len(l))
	for i, m := range l {
		failures[i] = proof.Defaults(m.Study, ladders)
	}
	for i, m := range l {
		for _, f := range failures[i] {
			relay, primary := places[f.Relay], places[cmp.Or(f.Primary, f.Relay)]
			like := func(other proof.Failure) bool { return other.Relay == f.Relay && other.Primary == f.Primary }
			if !fits(m)[relay] || !fits(m)[primary] || slices.ContainsFunc(anyway, func(other proof.Failure) bool { return like(other) && other.Problem == f.Problem }) {
				continue
			}
			// A relay is not to blame if it is its other self in a mixture without the failure.
			var others, blamed []int
			for by := range ladders {
				if fits(m)[by] {
					continue
				}
				cleared := false
				for j, sound := range l {
					cleared = cleared || fits(sound)[relay] && fits(sound)[primary] && !fits(sound)[by] && !slices.ContainsFunc(failures[j], like)
				}
				if others = append(others, by); !cleared {
					blamed = append(blamed, by)
				}
			}
			if blamed == nil {
				blamed = others
			}
			for _, by := range blamed {
				upsets = append(upsets, upset{relay, by, &f})
			}
		}
	}
	return upsets
}
