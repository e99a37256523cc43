package plan

// Envelope gives the cap of each of a zone's sites. It stands for every grid state with
// each site anywhere from off to its cap.
type Envelope []Level

// Table is the coordination table for one envelope. Ladders are monotone, so a least
// group says all that there is to say.
type Table struct {
	zone *Zone
	amps []int32
	// Floor is each relay's lowest valid group.
	Floor []Group
	// least[pair][p-1], for ordered pairs only.
	least [][]Group
}

// absent is the value of a bound whose topology cannot arise: below every limit.
const absent = -1 << 31

// NewTable returns a table to be filled by Evaluate.
func (z *Zone) NewTable() *Table {
	t := &Table{
		zone:  z,
		amps:  make([]int32, len(z.Bounds)),
		Floor: make([]Group, len(z.Relays)),
		least: make([][]Group, len(z.Pairs)),
	}
	for i := range z.Pairs {
		if z.Pairs[i].Ordered {
			t.least[i] = make([]Group, len(z.Pairs[i].Compatible))
		}
	}
	return t
}

// Evaluate fills the table for an envelope.
func (t *Table) Evaluate(caps Envelope) {
	z := t.zone
	for i := range z.Bounds {
		t.amps[i] = z.Bounds[i].over(caps)
	}
	for r := range z.Relays {
		t.Floor[r] = t.lowest(z.Relays[r].Valid)
	}
	for i, least := range t.least {
		for p := range least {
			least[p] = t.lowest(z.Pairs[i].Compatible[p])
		}
	}
}

func (b *Bound) over(caps Envelope) int32 {
	if b.Transfer != nil && caps[*b.Transfer] == 0 {
		return absent
	}
	amps := b.Base
	for _, term := range b.Terms {
		if level := caps[term.Site]; level > 0 {
			amps += term.Amps[level-1]
		}
	}
	return amps
}

// lowest returns the lowest group from which every higher one meets its conditions.
func (t *Table) lowest(byGroup []Conditions) Group {
	for g := len(byGroup) - 1; g >= 1; g-- {
		for _, c := range byGroup[g-1] {
			if c.Bound == Never || t.amps[c.Bound] > c.AtMost {
				return Group(g + 1)
			}
		}
	}
	return 1
}

// Least is the lowest group of an ordered pair's backup that is compatible with the
// primary's group.
func (t *Table) Least(pair int, primary Group) Group { return t.least[pair][primary-1] }

// Assign raises groups, in place, to the lowest assignment that the table allows with no
// relay below the group that it starts with. Start from zeros for the fastest.
func (t *Table) Assign(groups []Group) {
	for r, floor := range t.Floor {
		groups[r] = max(groups[r], floor)
	}
	for raised := true; raised; {
		raised = false
		for i := range t.zone.Pairs {
			pair := &t.zone.Pairs[i]
			if pair.Ordered && groups[pair.Backup] < t.Least(i, groups[pair.Primary]) {
				groups[pair.Backup], raised = t.Least(i, groups[pair.Primary]), true
			}
		}
	}
}
