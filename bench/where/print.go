package where

import (
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/bench/markdown"
)

var phaseNames = [phases]string{"The leader begins to write", "A first disk has it", "It is certified", "The first relay has moved", "The last relay has moved"}

// Print writes the tables of a run's folder. profiles, unless it is empty, has a ProfileFile for each machine.
func (run *Run) Print(w io.Writer, dir, profiles string) error {
	if err := run.read(dir); err != nil || len(run.jobs) == 0 {
		return err
	}
	run.printPhases(w)
	run.printTail(w)
	if profiles == "" {
		return nil
	}
	return run.printCores(w, profiles)
}

func ms(d time.Duration) string { return markdown.Short(float64(d) / float64(time.Millisecond)) }

func percentile(jobs []*job, phase, percent int) time.Duration {
	ends := make([]time.Duration, len(jobs))
	for i, j := range jobs {
		ends[i] = j.ends[phase]
	}
	slices.Sort(ends)
	return ends[(len(ends)*percent+99)/100-1]
}

func (run *Run) bursts() map[time.Duration][]*job {
	bursts := map[time.Duration][]*job{}
	for _, j := range run.jobs {
		bursts[j.at] = append(bursts[j.at], j)
	}
	return bursts
}

func (run *Run) printPhases(w io.Writer) {
	title := fmt.Sprintf("When each phase had ended, in ms, for %d feeders in %d bursts", len(run.jobs), len(run.bursts()))
	markdown.Table(w, title, "Phase", "50%", "90%", "99%", "Last")
	for phase, name := range phaseNames {
		cells := []string{name}
		for _, percent := range []int{50, 90, 99, 100} {
			cells = append(cells, ms(percentile(run.jobs, phase, percent)))
		}
		markdown.Row(w, cells...)
	}
}

// printTail sets the last tenth of the feeders beside the rest.
func (run *Run) printTail(w io.Writer) {
	markdown.Table(w, "What the feeders waited for, and how the last ones differ", "Mean", "First 90%", "Last 10%")
	split := len(run.jobs) * 9 / 10
	compare := func(name string, of func([]*job) float64) {
		markdown.Row(w, name, markdown.Short(of(run.jobs[:split])), markdown.Short(of(run.jobs[split:])))
	}
	wait := func(name string, from, to int) {
		compare(name+", ms", mean(func(j *job) float64 {
			took := j.ends[to]
			if from != to {
				took -= j.ends[from]
			}
			return float64(took) / float64(time.Millisecond)
		}))
	}
	wait("A link, and the leader's loop", writeBegun, writeBegun)
	wait("A disk, and then its agent's loop", writeBegun, written)
	wait("A follower: its links, loop and disk", written, certified)
	wait("The first relay: its link, disk and device", certified, firstMove)
	wait("The later waves", firstMove, lastMove)
	compare("Relays that moved", mean(func(j *job) float64 { return float64(j.relays) }))
	compare("The same in its substation", mean(func(j *job) float64 { return float64(j.neighbours) }))
	compare("% that met an election", mean(func(j *job) float64 { return percentIf(j.elected) }))
	// Each of these is the one that has most of the last tenth.
	share := func(name string, of func(*job) int) {
		counts, worst := map[int]int{}, of(run.jobs[split])
		for _, j := range run.jobs[split:] {
			if counts[of(j)]++; counts[of(j)] > counts[worst] {
				worst = of(j)
			}
		}
		compare(name, mean(func(j *job) float64 { return percentIf(of(j) == worst) }))
	}
	share("% in the worst burst", func(j *job) int { return int(j.at) })
	if len(run.header.Machines) > 1 {
		share("% led by the worst server", func(j *job) int { return j.server })
		share("% on the worst machine of the field", func(j *job) int { return j.field })
	}
}

func percentIf(holds bool) float64 {
	if holds {
		return 100
	}
	return 0
}

func mean(of func(*job) float64) func([]*job) float64 {
	return func(jobs []*job) (sum float64) {
		for _, j := range jobs {
			sum += of(j)
		}
		return sum / float64(len(jobs))
	}
}

// printCores shows what the cores did from each burst until 90% of its feeders had finished.
func (run *Run) printCores(w io.Writer, profiles string) error {
	bursts, machines := run.bursts(), make([]map[string]*process, len(run.header.Machines))
	var spans [][2]time.Duration
	var length time.Duration
	for _, at := range slices.Sorted(maps.Keys(bursts)) {
		if overlaps := len(spans) > 0 && spans[len(spans)-1][1] >= at; !overlaps {
			took := percentile(bursts[at], lastMove, 90)
			spans, length = append(spans, [2]time.Duration{at, at + took}), length+took
		}
	}
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for i, m := range run.header.Machines {
		readers.Go(func() (err error) {
			var own [][2]time.Duration
			for _, span := range spans {
				own = append(own, [2]time.Duration{m.Origin + span[0], m.Origin + span[1]})
			}
			machines[i], err = readProfile(ProfileFile(profiles, m.Name), own)
			return err
		})
	}
	if err := readers.Wait(); err != nil {
		return err
	}
	rows, columns := sumUp(machines), []string{"computing", "sending", "disk", "test bed", idle}
	title := fmt.Sprintf("Cores, until 90%% of each burst's feeders had finished: %s ms in the mean", ms(length/time.Duration(len(spans))))
	markdown.Table(w, title, slices.Concat([]string{"Machines: processes"}, columns, []string{"The busiest process"})...)
	for _, name := range slices.Sorted(maps.Keys(rows)) {
		cells := []string{name}
		for _, use := range append(columns, busiest) {
			cells = append(cells, markdown.Short(float64(rows[name][use])/float64(length)))
		}
		markdown.Row(w, cells...)
	}
	return nil
}

const busiest = "busiest"

// sumUp adds up the processes of one owner on machines of one kind.
func sumUp(machines []map[string]*process) map[string]map[string]time.Duration {
	rows := map[string]map[string]time.Duration{}
	for _, processes := range machines {
		kind := "The field's"
		if len(machines) == 1 {
			kind = "One"
		} else if slices.ContainsFunc(slices.Collect(maps.Values(processes)), func(p *process) bool { return owners[p.owner].name == agents }) {
			kind = "Servers"
		}
		for id, p := range processes {
			name := kind + ": " + owners[p.owner].name
			if rows[name] == nil {
				rows[name] = map[string]time.Duration{}
			}
			var total time.Duration
			for use, spent := range p.spent {
				rows[name][use] += spent
				total += spent
			}
			if id != "0" {
				rows[name][busiest] = max(rows[name][busiest], total)
			}
		}
	}
	return rows
}
