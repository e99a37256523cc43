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

// Cross checks the defaults of two sets of ladders in every state, each set alone and every
// pair with one relay from each. The failures are those of either set alone.
func Cross(s *study.Study, from, to []study.Ladder) (crossings []Crossing, failures []Failure) {
	p := &Proof{Study: s, ladders: from}
	p.listPairs()
	for _, p.ladders = range [...][]study.Ladder{from, to} {
		for r := range p.ladders {
			p.checkDefault(r)
		}
	}
	if len(p.Failures) > 0 {
		return nil, p.Failures
	}
	p.ladders = slices.Clone(from)
	for _, pair := range slices.Concat(p.pairs...) {
		c := Crossing{Backup: pair.backup, Primary: pair.primary}
		c.BackupFirst, c.PrimaryFirst = p.mix(pair, to, from), p.mix(pair, from, to)
		if c.BackupFirst != nil || c.PrimaryFirst != nil {
			crossings = append(crossings, c)
		}
	}
	return crossings, nil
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
