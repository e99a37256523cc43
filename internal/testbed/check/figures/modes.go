package figures

import (
	"github.com/epochrelay/epochrelay/internal/testbed/report"
)

// This file measures what each mode does for the faults that strike in it, beside what other settings would have done.

// The schemes that are compared, in the order of report.Compared.
const (
	System = iota
	Fixed
	Selective
	NormalOnly
	SchemeCount
)

// schemeTally sums up one scheme's faults. ClearingS and customers leave out those that it misses.
type schemeTally struct {
	Missed               int
	ClearingS, Customers float64
	// OwnS and systemS are its time and the system's, over the faults that neither misses.
	OwnS, SystemS float64
}

// ModeTally sums up the faults of one mode.
type ModeTally struct {
	Faults              int
	LongestS, Customers float64
	Schemes             [SchemeCount]schemeTally
}

// Add takes in more faults.
func (t *ModeTally) Add(other *ModeTally) {
	t.Faults, t.LongestS, t.Customers = t.Faults+other.Faults, max(t.LongestS, other.LongestS), t.Customers+other.Customers
	for i, more := range other.Schemes {
		s := &t.Schemes[i]
		s.Missed, s.ClearingS, s.Customers = s.Missed+more.Missed, s.ClearingS+more.ClearingS, s.Customers+more.Customers
		s.OwnS, s.SystemS = s.OwnS+more.OwnS, s.SystemS+more.SystemS
	}
}

func compare[T any](t *ModeTally, of func(s *schemeTally) T) report.Compared[T] {
	return report.Compared[T]{System: of(&t.Schemes[System]), Fixed: of(&t.Schemes[Fixed]), Selective: of(&t.Schemes[Selective]), NormalOnly: of(&t.Schemes[NormalOnly])}
}

func (t *ModeTally) report() *report.Mode {
	return &report.Mode{
		Faults: t.Faults, LongestS: t.LongestS, CustomersShare: t.Customers / float64(t.Faults),
		Missed:    compare(t, func(s *schemeTally) int { return s.Missed }),
		ClearingS: compare(t, func(s *schemeTally) float64 { return share(s.ClearingS, float64(t.Faults-s.Missed)) }),
		Lost:      compare(t, func(s *schemeTally) float64 { return share(s.Customers, float64(t.Faults-s.Missed)) }),
		Gain:      compare(t, func(s *schemeTally) float64 { return share(s.OwnS-s.SystemS, s.OwnS) }),
	}
}
