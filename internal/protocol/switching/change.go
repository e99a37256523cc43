package switching

import (
	"slices"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// The rule for changing mode. The plan proves every state in which each move that has been made
// comes after only moves that have been made too. So a move is made only once all that it comes
// after are known to be made, and undone only once all that come after it are known to be undone.

// Change is one leader's knowledge of where the relays stand between normal and one mode.
type Change struct {
	moves []move
	// relays[r].path[0] is normal's default, and each of the relay's moves takes it one step on.
	relays []progress
}

// move takes a relay to a step of its path.
type move struct {
	relay, step   int
	after, before []int
}

type progress struct {
	path  []plan.Group
	moves []int
	// It is on a step from least to most. sure is the one last confirmed, or unsure.
	least, most, sure int
	// granted is the number of the last grant that could move it.
	granted uint64
}

const unsure = -1

// Direction is towards the mode, or back to normal.
type Direction int

// The directions.
const (
	Forward Direction = 1
	Back    Direction = -1
)

// NewChange returns the knowledge of a leader that finds a change open: none.
func NewChange(zone *plan.Zone, mode *plan.Mode) *Change {
	c := &Change{moves: make([]move, len(mode.Moves))}
	for _, path := range zone.Paths(mode) {
		c.relays = append(c.relays, progress{path: path, most: len(path) - 1, sure: unsure})
	}
	for i, m := range mode.Moves {
		p := &c.relays[m.Relay]
		p.moves = append(p.moves, i)
		c.moves[i] = move{relay: m.Relay, step: len(p.moves), after: m.After}
		for _, earlier := range m.After {
			c.moves[earlier].before = append(c.moves[earlier].before, i)
		}
	}
	return c
}

func (p *progress) end(d Direction) int {
	if d == Back {
		return 0
	}
	return len(p.path) - 1
}

func (p *progress) stand(step int) { p.least, p.most, p.sure = step, step, step }

// Closed notes that the log has every relay at one end.
func (c *Change) Closed(d Direction) *Change {
	for r := range c.relays {
		c.relays[r].stand(c.relays[r].end(d))
	}
	return c
}

// Knowing takes over what is known in the same change, but of one relay that it now does without.
func (c *Change) Knowing(old *Change, out int) *Change {
	for r := range c.relays {
		if p, was := &c.relays[r], &old.relays[r]; r != out {
			p.least, p.most, p.sure, p.granted = was.least, was.most, was.sure, was.granted
		}
	}
	return c
}

// Next is the group that an epoch should name for a relay: its next step, or else its last.
func (c *Change) Next(r int, d Direction) plan.Group {
	p := &c.relays[r]
	if p.sure == unsure || p.sure == p.end(d) {
		return p.path[p.end(d)]
	}
	return p.path[p.sure+int(d)]
}

// MayMove reports whether a relay may take its next step.
func (c *Change) MayMove(r int, d Direction) bool {
	p := &c.relays[r]
	switch {
	case p.sure == unsure || p.sure == p.end(d):
		return false
	case d == Forward:
		return p.least == p.sure && !slices.ContainsFunc(c.moves[p.moves[p.sure]].after, c.mayBeUndone)
	default:
		return p.most == p.sure && !slices.ContainsFunc(c.moves[p.moves[p.sure-1]].before, c.mayBeMade)
	}
}

func (c *Change) mayBeMade(m int) bool   { return c.relays[c.moves[m].relay].most >= c.moves[m].step }
func (c *Change) mayBeUndone(m int) bool { return c.relays[c.moves[m].relay].least < c.moves[m].step }

// Granted notes a grant of a relay's next step that is about to be sent.
func (c *Change) Granted(r int, number uint64, d Direction) {
	p := &c.relays[r]
	p.least, p.most, p.granted = min(p.least, p.sure+int(d)), max(p.most, p.sure+int(d)), number
}

// Answered takes in the group that a relay was read to be on after a grant of this term. Nothing else
// narrows what it may be on, and time least of all. It reports whether the leaders can have put it there.
func (c *Change) Answered(r int, number uint64, group plan.Group) bool {
	p := &c.relays[r]
	step := slices.Index(p.path, group)
	if step < p.least || step > p.most {
		return false
	}
	if number >= p.granted {
		p.stand(step)
	}
	return true
}

// Only reports whether a relay can be on no other group.
func (c *Change) Only(r int, group plan.Group) bool {
	p := &c.relays[r]
	return p.least == p.most && p.path[p.least] == group
}

// Arrived reports whether a relay is known to be at an end.
func (c *Change) Arrived(r int, d Direction) bool {
	p := &c.relays[r]
	return c.Only(r, p.path[p.end(d)])
}

// Belongs is where to put back a relay that a person has moved: the first step that the places of the
// others allow. There is none while that depends on a relay whose place is in doubt, unless a person has
// moved that one too. It is then put back by the same rule, so no two wait for each other.
func (c *Change) Belongs(r int, moved func(relay int) bool) (plan.Group, bool) {
	const undone, inDoubt, made = 0, 1, 2
	states := make([]int, len(c.moves))
	for i, m := range slices.Backward(c.moves) {
		switch own := c.relays[m.relay].moves; {
		case !c.mayBeUndone(i):
			states[i] = made
		case !c.mayBeMade(i):
		case !moved(m.relay):
			states[i] = inDoubt
		default:
			for _, later := range slices.Concat(m.before, own[m.step:]) {
				states[i] = max(states[i], states[later])
			}
		}
	}
	p, step := &c.relays[r], 0
	for ; step < len(p.moves) && states[p.moves[step]] != undone; step++ {
		if states[p.moves[step]] == inDoubt {
			return plan.Inactive, false
		}
	}
	return p.path[step], true
}

// Keep has a relay that a person has moved belong no further back than it is, if the moves before that are made too. Put back
// together, such relays would undo theirs in no order. seen gives the group of each of them, and Inactive for any other.
func (c *Change) Keep(r int, seen func(relay int) plan.Group) {
	made := make([]bool, len(c.moves))
	for i, m := range c.moves {
		p := &c.relays[m.relay]
		made[i] = !c.mayBeUndone(i) || c.mayBeMade(i) && slices.Index(p.path, seen(m.relay)) >= m.step &&
			!slices.ContainsFunc(slices.Concat(m.after, p.moves[:m.step-1]), func(earlier int) bool { return !made[earlier] })
		if made[i] && m.relay == r {
			p.least = max(p.least, m.step)
		}
	}
}

// Holds reports whether these groups are a state that the plan has proven, and takes them as confirmed.
func (c *Change) Holds(groups []plan.Group) bool {
	for r, group := range groups {
		if !c.Answered(r, 0, group) {
			return false
		}
	}
	for m := range c.moves {
		if c.mayBeMade(m) && slices.ContainsFunc(c.moves[m].after, c.mayBeUndone) {
			return false
		}
	}
	return true
}
