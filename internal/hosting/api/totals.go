package api

import (
	"io"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/physics/sheet"
	"github.com/epochrelay/epochrelay/internal/protocol/achieved"
)

// fireTotals is how long some feeders were in a fast trip, were known to fall short of an order for one, or are not vouched for.
type fireTotals struct{ fastTrip, short, unknown time.Duration }

// add counts a period, and reports whether a fast trip was had or ordered in it, or may have been.
func (t *fireTotals) add(p *query.Period) bool {
	switch length := p.To.Sub(p.From); {
	case achieved.IsFastTrip(p.Achieved):
		t.fastTrip += length
	case p.Achieved == record.ModeUnknown:
		t.unknown += length
	case achieved.IsFastTrip(p.Ordered):
		t.short += length
	default: // a hold can keep a partial one after its order, which counts towards no total
		return p.OnFastTrip
	}
	return true
}

// asTotals gives each feeder's periods that bear on a fast trip, and then its total. The last row is the total of them all.
// Totals have columns of their own, so that a sum of a column counts no period twice.
func (r report) asTotals(out io.Writer) error {
	table := sheet.NewWriter(out, "row", "feeder", "from", "to", "seconds", "fast_trip_s", "short_s", "unknown_s", "ordered", "achieved", "order", "by", "reason", "exceptions", "doubt")
	seconds := func(d time.Duration) float64 { return float64(d.Milliseconds()) / 1000 }
	total := func(row, feeder string, t fireTotals) {
		cells := []any{row, feeder, milliseconds(r.from), milliseconds(r.to), "", seconds(t.fastTrip), seconds(t.short), seconds(t.unknown)}
		table.Row(append(cells, slices.Repeat([]any{""}, 7)...)...)
	}
	var all fireTotals
	for feeder := range r.feeders {
		var own fireTotals
		for _, p := range feeder.Periods {
			if !own.add(&p) {
				continue
			}
			all.add(&p)
			table.Row("period", feeder.Feeder, milliseconds(p.From), milliseconds(p.To), seconds(p.To.Sub(p.From)), "", "", "", p.Ordered, p.Achieved,
				cell(p.Orders, func(o record.Order) string { return o.ID }),
				cell(p.Orders, func(o record.Order) string { return o.Given.By }),
				cell(p.Orders, func(o record.Order) string { return o.Given.Reason }),
				cell(p.Exceptions, func(s achieved.Shortfall) string { return s.Text }), p.Doubt)
		}
		total("total", feeder.Feeder, own)
		if err := table.Flush(); err != nil {
			return err
		}
	}
	total("grand total", "", all)
	return table.Flush()
}
