package main

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

const (
	// floorHops lead from a site to its leader, to a follower, and to a relay that moves. One that
	// stays hears through the leader, a hop later.
	floorHops = 3
	// waveHops lead from a relay that has moved to one that waits for it.
	waveHops = 2
	// promised is the p99 within which a rate counts as held.
	promised = 500
)

// figure is one number of a result.
type figure func(r *result) float64

func switchingP99(r *result) float64 { return float64(r.Settle.Switching.P99) }
func allP99(r *result) float64       { return float64(r.Settle.All.P99) }
func forcedP99(r *result) float64    { return float64(r.Settle.Forced.P99) }
func cores(r *result) float64        { return r.Cost.Cores }
func megabytes(r *result) float64    { return r.Cost.Bytes / 1e6 }
func seconds(r *result) float64      { return r.played.seconds }

func (f figure) sorted(results []result) (values []float64) {
	for i := range results {
		values = append(values, f(&results[i]))
	}
	slices.Sort(values)
	return values
}

func worst(results []result, f figure) float64 { return f.sorted(results)[len(results)-1] }

func median(results []result, f figure) float64 {
	values := f.sorted(results)
	return (values[(len(values)-1)/2] + values[len(values)/2]) / 2
}

func spread(results []result, f figure) string {
	return short(median(results, f)) + "/" + short(worst(results, f))
}

// short keeps two or three digits.
func short(value float64) string {
	switch {
	case math.IsNaN(value):
		return "-"
	case math.IsInf(value, 1):
		return "never"
	case value >= 20 || value == math.Trunc(value):
		return fmt.Sprintf("%.0f", value)
	case value >= 2:
		return fmt.Sprintf("%.1f", value)
	}
	return fmt.Sprintf("%.2f", value)
}

// compared returns the figures by which systems are compared on the line.
func (l line) compared() []figure {
	switch l.about {
	case speed:
		return []figure{seconds}
	case cost:
		return []figure{megabytes}
	case relays:
		return []figure{switchingP99, allP99}
	}
	return []figure{func(r *result) float64 { return float64(l.samples(r).P99) }}
}

func (l line) headline(r *result) string {
	var parts []string
	for _, f := range l.compared() {
		parts = append(parts, short(f(r)))
	}
	return strings.Join(parts, "/") + brokenIn(*r)
}

func brokenIn(results ...result) string {
	var broken []string
	for i := range results {
		broken = append(broken, results[i].broken()...)
	}
	if slices.Sort(broken); len(broken) > 0 {
		return " BROKE " + strings.Join(slices.Compact(broken), ",")
	}
	return ""
}

// noteRate takes a line's runs so far into the climb. A run that gave no result has not held its rate.
func (s *system) noteRate(l line, made int) {
	switch results := s.results[l.name]; {
	case !l.climb:
	case len(results) < made || max(worst(results, switchingP99), worst(results, allP99)) > promised || brokenIn(results...) != "":
		s.failed = l.rate
	case made == *runs:
		s.held = l.rate
	}
}

func summarise(w io.Writer, chosen []line, systems []*system, sync time.Duration) {
	fmt.Fprintln(w, "\np99 in ms of the median/worst run, or else the worst; x: its worst over the first system's")
	for _, l := range chosen {
		var first []result
		for _, s := range systems {
			results := s.results[l.name]
			if len(results) == 0 {
				continue
			}
			if first == nil {
				fmt.Fprintln(w, l.title(sync, &results[0]))
			}
			fmt.Fprintf(w, " %s %s%s", s.name, l.figures(results, s.etcd), brokenIn(results...))
			if first == nil {
				first = results
			} else {
				for _, f := range l.compared() {
					fmt.Fprintf(w, " x%s", short(worst(results, f)/worst(first, f)))
				}
			}
			fmt.Fprintln(w)
		}
	}
	for _, s := range systems {
		if s.held+s.failed > 0 {
			above := map[bool]string{false: "; no more was tried", true: fmt.Sprintf(", and not %d/s", s.failed)}
			fmt.Fprintf(w, "%s holds %d/s within %d ms%s\n", s.name, s.held, promised, above[s.failed > 0])
		}
	}
}

// title gives the floor: three hops and a sync to the first relay, the device's write, and in a
// change of mode the hops and the write of each further wave.
func (l line) title(sync time.Duration, first *result) string {
	hop, write := l.network.delay+l.network.jitter, model.WriteTime+model.ReportTime
	floor := floorHops*hop + sync + write
	switch order := first.Switches.ByCause["order"]; l.about {
	case relays:
		return fmt.Sprintf("%s (floor %s)", l.name, short(floor.Seconds()*1000))
	case wholeFeeders:
		floor += time.Duration(order.Waves+order.LeaseWaves-1) * (waveHops*hop + write)
		return fmt.Sprintf("%s (%d+%d waves, floor %s)", l.name, order.LeaseWaves, order.Waves, short(floor.Seconds()*1000))
	}
	return l.name
}

func (l line) figures(results []result, etcd bool) string {
	most := func(f figure) string { return short(worst(results, f)) }
	if l.about == speed {
		return fmt.Sprintf("%s s, %s MiB; check %s s, %s MiB", spread(results, seconds), most(func(r *result) float64 { return r.played.peakMiB }),
			most(func(r *result) float64 { return r.checked.seconds }), most(func(r *result) float64 { return r.checked.peakMiB }))
	}
	var parts []string
	add := func(name string, of func(r *result) samples) {
		if worst(results, func(r *result) float64 { return float64(of(r).Count) }) > 0 {
			parts = append(parts, name+" "+spread(results, func(r *result) float64 { return float64(of(r).P99) }))
		}
	}
	main := l.samples
	add([...]string{relays: "switching", wholeFeeders: "feeder", permits: "permit", cost: ""}[l.about], main)
	add("with_blocked", func(r *result) samples {
		if l.about == wholeFeeders {
			return r.Settle.FeederWithBlocked
		}
		return r.Settle.WithBlocked
	})
	if l.about == relays && worst(results, forcedP99) > 0 {
		parts = append(parts, "forced "+spread(results, forcedP99), "beyond it "+most(func(r *result) float64 { return float64(r.Settle.WithBlocked.P99) - forcedP99(r) }))
	}
	add("all", func(r *result) samples { return r.Settle.All })
	if l.about != cost {
		parts = append(parts, fmt.Sprintf("p50 %s, n %s, unfinished %s", most(func(r *result) float64 { return float64(main(r).P50) }),
			most(func(r *result) float64 { return float64(main(r).Count) }), most(func(r *result) float64 { return float64(main(r).Unfinished) })))
	}
	parts = append(parts, most(func(r *result) float64 { return float64(r.Activity.Elections) })+" elections")
	if !etcd {
		parts = append(parts, "zone "+most(func(r *result) float64 { return float64(r.Settle.WorstZone) }),
			most(func(r *result) float64 { return float64(r.Changes.Fallbacks) })+" fallbacks", most(cores)+" cores",
			most(func(r *result) float64 { return r.Cost.MiB })+" MiB", most(megabytes)+" MB/relay/day",
			"busiest "+most(func(r *result) float64 { return r.Cost.MostBytes / 1e6 }))
	}
	return strings.Join(parts, ", ")
}

// samples returns those that the line is about.
func (l line) samples(r *result) samples {
	switch l.about {
	case wholeFeeders:
		return r.Settle.Feeder
	case permits:
		return r.Permit
	}
	return r.Settle.Switching
}
