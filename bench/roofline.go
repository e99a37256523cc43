package main

import (
	"io"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/bench/pool"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/testbed/check"
)

func ms(d time.Duration) float64 { return float64(d) / float64(time.Millisecond) }

// roofline prints the floors beside what was measured.
func (b *bench) roofline(w io.Writer) {
	if !b.sim {
		b.machine.print(w)
	}
	table(w, "p99 in ms against its floor: without routes between relays, with them, and with a substation's relays in one process",
		"Line", "Stage", "Today", "Floor", "Ratio", "With routes", "Ratio", "In one process", "Ratio")
	for _, l := range b.lines {
		if results := b.results[entry{l.name, ours}]; results != nil {
			l.stages(w, results)
		}
	}
	b.costs(w)
}

func (p *primitives) print(w io.Writer) {
	table(w, "This machine's primitives", "Primitive", "µs")
	for _, primitive := range []struct {
		name string
		took time.Duration
	}{
		{"A datagram, sent and received, that wakes nobody", p.Warm}, {"One that wakes its receiver, among forty", p.Waking},
		{"A synced write of a page", p.Sync}, {"The wait for it", p.SyncWait}, {"Ed25519: signing", p.Sign}, {"Ed25519: verifying", p.Verify},
		{"HMAC-SHA256 of 64 bytes", p.HMAC}, {"AES-GCM of 64 bytes", p.GCM},
	} {
		row(w, primitive.name, short(1000*ms(primitive.took)))
	}
}

func (l line) stages(w io.Writer, results []*result) {
	stage := func(title string, today, floor pool.Name) {
		took := pooled(results, today).Percentile(99)
		cells := []string{l.name, title, short(took)}
		for reach := range reaches {
			var drawn pool.Series
			for _, r := range results {
				drawn = append(drawn, r.Floors[reach][floor]...)
			}
			cells = append(cells, short(drawn.Percentile(99)), short(took/drawn.Percentile(99)))
		}
		row(w, cells...)
	}
	for _, name := range l.shows {
		of := measureOf(name)
		stage(string(name), name, pool.Name(of))
		if of == check.Feeder && !l.crowded && l.kills == nil {
			stage(string(pool.FirstWave), pool.FirstWave, pool.FirstWave)
			stage(string(pool.LaterWaves), pool.LaterWaves, pool.LaterWaves)
		}
		if of == check.Feeder || of == check.Permit {
			stage("were it three waves", name, pool.Name(threeWaves))
		}
	}
}

// costs gives the nodes' processor time, less what they take when idle, apart from the test bed's.
func (b *bench) costs(w io.Writer) {
	of := func(line string) []*result { return b.results[entry{line, ours}] }
	if slices.ContainsFunc([]string{costIdle, costPolled, costEpochs, costMoves}, func(line string) bool { return of(line) == nil }) {
		return
	}
	p, idle := &b.machine, of(costIdle)
	// per shares out what some processes took beyond their idling, in ms.
	per := func(line string, took func(*result) float64, count func(*result) int) float64 {
		return 1000 * (mean(of(line), took) - mean(idle, took)) / mean(of(line), func(r *result) float64 { return float64(count(r)) / r.Seconds })
	}
	// apiece is what each takes in a second, in ms.
	apiece := func(line string, took func(*result) float64, count func(*result) int) float64 {
		return 1000 * mean(of(line), func(r *result) float64 { return took(r) / float64(count(r)) })
	}
	epochs, moved, saved := func(r *result) int { return r.Epochs }, func(r *result) int { return r.Moves }, func(r *result) int { return r.Saved }
	relays, sites, zones := func(r *result) int { return r.Size.Relays }, func(r *result) int { return r.Size.Sites }, func(r *result) int { return r.Size.Zones }
	cost := func(name string, took float64, floor time.Duration, testBed string) {
		row(w, name, short(took), short(ms(floor)), short(took/ms(floor)), testBed)
	}
	agents, field := p.epoch()
	epochsPerStatus := total(of(costEpochs), func(r *result) float64 { return float64(r.Epochs) }) / total(of(costEpochs), func(r *result) float64 { return float64(r.Saved) })
	// A leased relay needs a datagram each way within P4's 5 s. Its node bears half of each.
	contact := p.datagram() / 5
	table(w, "Processor time in ms, with deployed drivers and the floors of a process for each node", "Work", "Nodes", "Floor", "Ratio", "Test bed besides")
	cost("A move", per(costMoves, nodeCores, moved), p.move(), short(per(costMoves, testBedCores, moved)))
	cost("An epoch", per(costEpochs, nodeCores, epochs), agents+field, short(per(costEpochs, testBedCores, epochs)))
	cost("Its agents' part", per(costEpochs, cores("agent"), epochs), agents, "")
	cost("Its relays' and sites' part", per(costEpochs, cores("relay", "site", "packed"), epochs), field, "")
	cost("A saved status, in all of its zones", per(costEpochs, nodeCores, saved), time.Duration(epochsPerStatus*float64(agents+field)), short(per(costEpochs, testBedCores, saved)))
	if b.serve {
		cost("An idle second: a relay that reports, with its share of the polled sites", apiece(costIdle, cores("packed"), relays), contact, "")
	} else {
		cost("An idle second: a site polled every 100 ms", apiece(costIdle, cores("site"), sites), 10*p.poll(), short(apiece(costIdle, testBedCores, sites)))
		cost("A relay that reports", apiece(costIdle, cores("relay"), relays), contact, "")
	}
	relaySeconds := func(r *result) int { return int(float64(r.Size.Relays) * r.Seconds) }
	cost("A polled relay, beyond that", per(costPolled, nodeCores, relaySeconds), time.Second/gateway.CalmPoll*p.poll(), short(apiece(costPolled, testBedCores, relays)))
	cost("A zone's agents", apiece(costIdle, cores("agent"), zones), 50*contact, "")
}
