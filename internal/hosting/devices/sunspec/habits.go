package sunspec

// Habits are what only a gateway's writes can show of an inverter.
type Habits struct {
	// NoCountdown says that model 704's countdown always reads 0.
	NoCountdown bool
	// KeepsTime says that a lift has landed and left the revert time, and so has an accepted one with no limit in force.
	KeepsTime bool
	// Lowest and Highest are of the limits that have read back, or 0 if none has.
	Lowest, Highest float64
}

// Habits are those that it has shown, or was assumed to have.
func (v *Inverter) Habits() Habits {
	h := Habits{NoCountdown: v.LacksCountdown(), KeepsTime: v.ledger.keepsTime}
	for limit := range v.ledger.faithful {
		switch {
		case limit == NoLimit || limit == 0:
		case h.Highest == 0:
			h.Lowest, h.Highest = limit, limit
		default:
			h.Lowest, h.Highest = min(h.Lowest, limit), max(h.Highest, limit)
		}
	}
	return h
}

// Assume takes an earlier life's word. A countdown that is seen to run still counts.
func (v *Inverter) Assume(h Habits) {
	l := &v.ledger
	if l.stuck, l.keepsTime = h.NoCountdown, h.KeepsTime; h.Highest != 0 {
		l.faithful[h.Lowest], l.faithful[h.Highest] = true, true
	}
}

// readsBack reports whether the device is known not to turn a limit into another. One that has taken the
// slightest has no steps of its own, but may have a least limit.
func (v *Inverter) readsBack(limit float64) bool {
	h := v.Habits()
	return v.ledger.faithful[limit] || h.Highest >= v.Slightest() && limit >= h.Lowest
}
