package main

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"
)

const (
	// floorHops lead from a site to its leader, to a follower, and to a relay that moves. One that
	// stays hears through the leader, a hop later.
	floorHops = 3
	// promised is the p99 within which a rate counts as held.
	promised = 500
	// lowestClimb is a line in its own right, so holding it alone is not news.
	lowestClimb = 500
)

// figure is one number of a result.
type figure func(r *result) float64

func switchingP99(r *result) float64 { return float64(r.Settle.Switching.P99) }
func allP99(r *result) float64       { return float64(r.Settle.All.P99) }
func cores(r *result) float64        { return r.Cost.Cores }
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
	case math.IsInf(value, 1):
		return "never"
	case value >= 20 || value == math.Trunc(value):
		return fmt.Sprintf("%.0f", value)
	case value >= 2:
		return fmt.Sprintf("%.1f", value)
	}
	return fmt.Sprintf("%.2f", value)
}

func (l line) idle() bool { return l.sim == "" && l.rate == 0 && l.more == "" }

// compared returns the figures by which systems are compared on the line.
func (l line) compared() []figure {
	switch {
	case l.sim != "":
		return []figure{seconds}
	case l.idle():
		return []figure{cores}
	}
	return []figure{switchingP99, allP99}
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

// highestRate is the highest that every run held, with all the lower ones that were tried.
func (s *system) highestRate() (rate int, failedAbove bool) {
	for _, l := range lines {
		if results := s.results[l.name]; l.climb && len(results) > 0 {
			if max(worst(results, switchingP99), worst(results, allP99)) > promised || brokenIn(results...) != "" {
				return rate, true
			}
			rate = l.rate
		}
	}
	return rate, false
}

func summarise(w io.Writer, chosen []line, systems []*system, sync time.Duration) {
	fmt.Fprintln(w, "\nmedian/worst run, or else the worst; times in ms; x: its worst over the first system's")
	for _, l := range chosen {
		var first []result
		for _, s := range systems {
			results := s.results[l.name]
			if len(results) == 0 {
				continue
			}
			if first == nil {
				fmt.Fprintln(w, l.title(sync))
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
		if rate, failed := s.highestRate(); rate > lowestClimb || failed {
			fmt.Fprintf(w, "%s holds %d/s within %d ms%s\n", s.name, rate, promised, map[bool]string{false: "; no more was tried"}[failed])
		}
	}
}

func (l line) title(sync time.Duration) string {
	if l.sim != "" || l.idle() {
		return l.name
	}
	floor := floorHops*l.network.delay + sync
	return fmt.Sprintf("%s (floor %s)", l.name, short(floor.Seconds()*1000))
}

func (l line) figures(results []result, etcd bool) string {
	most := func(f figure) string { return short(worst(results, f)) }
	settling := fmt.Sprintf("p99 switching %s all %s, p50 %s", spread(results, switchingP99), spread(results, allP99),
		most(func(r *result) float64 { return float64(r.Settle.Switching.P50) }))
	elections := most(func(r *result) float64 { return float64(r.Activity.Elections) }) + " elections"
	traffic := most(func(r *result) float64 { return r.Cost.Messages / 1000 }) + "k msg/s"
	if l.idle() || l.network.delay > fibre.delay {
		traffic += ", " + most(func(r *result) float64 { return r.Cost.Bytes / 1e6 }) + " MB/relay/day"
	}
	switch {
	case etcd:
		return settling + ", " + elections
	case l.sim != "":
		return fmt.Sprintf("%s s, %s times real time, %s MiB; check %s s, %s MiB", spread(results, seconds),
			short(results[0].DurationS/worst(results, seconds)), most(func(r *result) float64 { return r.played.peakMiB }),
			most(func(r *result) float64 { return r.checked.seconds }), most(func(r *result) float64 { return r.checked.peakMiB }))
	case l.idle():
		thousands, mib := float64(results[0].Size.Relays)/1000, worst(results, func(r *result) float64 { return r.Cost.MiB })
		return fmt.Sprintf("%s cores, %s MiB (%s, %s per 1,000 relays), %s", spread(results, cores), short(mib),
			short(worst(results, cores)/thousands), short(mib/thousands), traffic)
	}
	return fmt.Sprintf("%s, zone %s, %s fallbacks (%s%%), %s, %s cores, %s", settling,
		most(func(r *result) float64 { return float64(r.Settle.WorstZone) }),
		most(func(r *result) float64 { return float64(r.Changes.Fallbacks) }), most(func(r *result) float64 { return r.Fallback * 100 }),
		elections, most(cores), traffic)
}
