package proof

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/planner/study"
)

// Crossing is a pair that is not coordinated while only one of its relays has its new default.
type Crossing struct {
	// Backup and Primary index Part.Relays.
	Backup, Primary int
	// BackupFirst and PrimaryFirst say what goes wrong if that relay changes first; nil if nothing.
	BackupFirst, PrimaryFirst *Failure
}

// Defaults checks the defaults of a set of ladders in every state.
func Defaults(s *study.Study, ladders []study.Ladder) []Failure {
	p := &Proof{Study: s, ladders: Complete(s, ladders)}
	p.listPairs()
	for r := range ladders {
		p.checkDefault(r)
	}
	return p.Failures
}

// Cross checks every pair in every state, with one relay's default from each of two sets of ladders.
func Cross(s *study.Study, from, to []study.Ladder) (crossings []Crossing) {
	from, to = Complete(s, from), Complete(s, to)
	p := &Proof{Study: s, ladders: slices.Clone(from)}
	p.listPairs()
	for _, pair := range slices.Concat(p.pairs...) {
		c := Crossing{Backup: pair.backup, Primary: pair.primary}
		for i, l := range pair.links {
			pair.links[i].Link = new(s.Inheriting(l.backup, *l.Link, from[pair.backup].Default(), from[pair.primary].Default()))
		}
		c.BackupFirst, c.PrimaryFirst = p.mix(pair, to, from), p.mix(pair, from, to)
		if c.BackupFirst != nil || c.PrimaryFirst != nil {
			crossings = append(crossings, c)
		}
	}
	return crossings
}

// mix checks a pair with the backup's default from one set and the primary's from another.
func (p *Proof) mix(pair *pair, backups, primaries []study.Ladder) *Failure {
	p.ladders[pair.backup], p.ladders[pair.primary] = backups[pair.backup], primaries[pair.primary]
	for _, l := range pair.links {
		if at := (setting{l, p.top(pair.primary), p.top(pair.backup), p.Top()}); !p.holds(at) {
			p.failMargin(at)
			return new(p.Failures[len(p.Failures)-1])
		}
	}
	return nil
}
