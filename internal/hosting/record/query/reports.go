package query

import (
	"cmp"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
)

// A leader that neither a tie's node nor the API could reach has recorded the tie as it last knew it.

const closedUnheard = "a tie or an island had been reported closed, and that report had yet to reach the feeder's leader"

// heldUpReport is how long a line's report of a closed tie was on its way. It is empty for any other line.
func heldUpReport(e *record.Entry) interval {
	if !e.Late || e.Act == nil || !e.Act.ReportsClosed() {
		return interval{}
	}
	return within(e.Act.At, cmp.Or(e.OutdatedBy, e.At))
}

func (i interval) has(at time.Time) bool { return i[0] <= at.UnixMilli() && at.UnixMilli() < i[1] }
