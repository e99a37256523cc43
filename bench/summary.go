package main

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/bench/markdown"
	"github.com/epochrelay/epochrelay/bench/pool"
	"github.com/epochrelay/epochrelay/internal/testbed/check"
)

var short, row, table = markdown.Short, markdown.Row, markdown.Table

// measureOf is the checker's measure of which a series is all or part.
func measureOf(name pool.Name) check.Measure {
	first, _, _ := strings.Cut(string(name), " ")
	return check.Measure(first)
}

// p99 is with its interval.
func p99(results []*result, name pool.Name) string {
	all := pooled(results, name)
	if all.Count() == 0 {
		return ""
	}
	low, high := pool.Interval(runs(results, name), 99)
	return fmt.Sprintf("%s (%s-%s)", short(all.Percentile(99)), short(low), short(high))
}

func worstRun(results []*result, name pool.Name) (worst float64) {
	for _, series := range runs(results, name) {
		if series.Count() > 0 {
			worst = max(worst, series.Percentile(99))
		}
	}
	return worst
}

// blocked gives how many of a measure's samples were, and the p99 with them left in.
func blocked(results []*result, of check.Measure) string {
	whole := pooled(results, pool.WithBlocked(of))
	count := whole.Count() - pooled(results, pool.Name(of)).Count()
	if count == 0 {
		return "0"
	}
	return fmt.Sprintf("%d: %s", count, short(whole.Percentile(99)))
}

func (l line) progress(r *result) string {
	parts := []string{fmt.Sprint(moves([]*result{r}), " moves")}
	for _, name := range l.shows {
		parts = append(parts, fmt.Sprint(name, " ", short(r.Series[name].Percentile(50)), "/", short(r.Series[name].Percentile(99))))
	}
	parts = append(parts, fmt.Sprint(r.Elections, " elections"), short(nodeCores(r))+" cores")
	return strings.Join(slices.Concat(parts, r.Broken), ", ")
}

func (b *bench) summarise(w io.Writer) {
	headings := []string{"Line", "Measure", "Samples", "p50", "p99", "Worst run", "Blocked: p99 with them"}
	for _, s := range b.systems[1:] {
		headings = append(headings, s.name+": p50, p99")
	}
	table(w, "Times in ms, pooled, with each p99's 95% interval", headings...)
	for _, l := range b.lines {
		own := b.results[entry{l.name, ours}]
		for i := 0; i < len(l.shows) && own != nil; i++ {
			name := l.shows[i]
			all := pooled(own, name)
			cells := []string{l.name, string(name), fmt.Sprint(all.Count()), short(all.Percentile(50)), p99(own, name), short(worstRun(own, name)), blocked(own, measureOf(name))}
			for _, s := range b.systems[1:] {
				other := b.results[entry{l.name, s.name}]
				cells = append(cells, strings.TrimPrefix(short(pooled(other, name).Percentile(50))+", "+p99(other, name), ", "))
			}
			row(w, cells...)
		}
	}
	table(w, "What the runs did", "Line", "Planned with", "System", "Runs", "Moves", "Blocked: p99 with them", "Saved/s", "Elections", "Fallbacks", "Cores: nodes, test bed", "MB/relay/day", "Broken")
	for _, l := range b.lines {
		for _, s := range b.systems {
			if results := b.results[entry{l.name, s.name}]; results != nil && l.shows != nil {
				row(w, append([]string{l.name, l.utility.planning(), s.name}, activity(results)...)...)
			}
		}
	}
}

func activity(results []*result) []string {
	var broken []string
	for _, r := range results {
		for _, breach := range r.Broken {
			broken = append(broken, strings.Fields(breach)[0])
		}
	}
	return []string{
		fmt.Sprint(len(results)), fmt.Sprint(moves(results)), blocked(results, check.Switching),
		short(mean(results, func(r *result) float64 { return float64(r.Saved) / r.Seconds })),
		short(total(results, func(r *result) float64 { return float64(r.Elections) })),
		short(total(results, func(r *result) float64 { return float64(r.Fallbacks) })),
		short(mean(results, nodeCores)) + ", " + short(mean(results, testBedCores)),
		short(mean(results, func(r *result) float64 { return r.RelayBytesPerDay / 1e6 })), strings.Join(broken, " "),
	}
}
