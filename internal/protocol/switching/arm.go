package switching

import "github.com/epochrelay/epochrelay/internal/protocol/wire"

// A step may be armed once each move that it waits for is known to be made, or is on its way. Its node then applies the rule
// for changing mode, to the reports that the leader would have needed. The step counts as granted from the start.

// arming says whether a relay's next step has been armed.
type arming uint8

const (
	unarmed arming = iota
	// armed lasts until that grant is answered, or a plain one follows it.
	armed
	// spent lasts until the relay has moved. Arming again could keep it from ever getting a plain grant.
	spent
)

// MayArm returns the cues of a relay's next step, or nil if it may not be armed. together says which relays it can take a cue from.
func (c *Change) MayArm(r int, d Direction, together func(a, b int) bool) []wire.Cue {
	p := &c.relays[r]
	atRest := p.least == p.most && p.sure == p.least
	if !atRest || p.sure == p.end(d) || p.arming != unarmed {
		return nil
	}
	var cues []wire.Cue
	moves, awaited := c.precedents(p, d)
	for _, m := range moves {
		if !awaited(m) {
			continue
		}
		other := c.moves[m].relay
		q := &c.relays[other]
		if !q.passes(c.moves[m].step, d) || !together(r, other) {
			return nil
		}
		cues = append(cues, wire.Cue{Relay: other, Number: q.first, Group: q.path[q.going]})
	}
	return cues
}

// passes reports whether the grant on its way makes the move to a step, or going back undoes it.
func (p *progress) passes(step int, d Direction) bool {
	switch {
	case p.first == 0:
		return false
	case d == Forward:
		return p.sure < step && step <= p.going
	}
	return p.going < step && step <= p.sure
}

// Armed follows Granted for a grant with cues.
func (c *Change) Armed(r int) { c.relays[r].arming = armed }

// Lapsed notes that a relay's armed grant has expired. If a move that its step waits for is known not to be made, the step has had no cue,
// and the relay is where it was. That move cannot have been made and undone, since no leader undoes it while the step may have followed.
// It reports whether the step is still in doubt.
func (c *Change) Lapsed(r int) (inDoubt bool) {
	p := &c.relays[r]
	if p.arming != armed || p.sure == unsure {
		return false
	}
	moves, mayHaveCued := c.moves[p.moves[max(p.sure, p.going)-1]].after, c.mayBeMade
	if p.going < p.sure {
		moves, mayHaveCued = c.moves[p.moves[p.sure-1]].before, c.mayBeUndone
	}
	for _, m := range moves {
		if !mayHaveCued(m) {
			p.stand(p.sure)
			return false
		}
	}
	return true
}
