package launch

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// Usage is what each kind of process used: agent, relay, site, packed, and grid for the launcher.
//
// `usage.json` has the cores, memory and threads of each kind of process. `grid` is the launcher, and a `packed` process has
// several relays and sites.
//
//reference:history Files
type Usage map[string]Used

// Used is what the processes of one kind used. Cores are the mean over the scenario; memory and
// threads are as at its end.
type Used struct {
	Processes   int     `json:"processes"`
	Cores       float64 `json:"cpu_cores"`
	PSSMiB      float64 `json:"pss_mib"`
	MostPSSMiB  float64 `json:"most_pss_mib"`
	MostThreads int     `json:"most_threads"`
}

// Add counts more processes of a kind.
func (u Usage) Add(role string, more Used) {
	sum := u[role]
	u[role] = Used{
		Processes: sum.Processes + more.Processes, Cores: sum.Cores + more.Cores, PSSMiB: sum.PSSMiB + more.PSSMiB,
		MostPSSMiB: max(sum.MostPSSMiB, more.MostPSSMiB), MostThreads: max(sum.MostThreads, more.MostThreads),
	}
}

// Print writes the usage as a table.
func (u Usage) Print(w io.Writer) {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\tprocesses\tcores\tMiB each (PSS)\tmost MiB\tmost threads\t")
	for _, role := range slices.Sorted(maps.Keys(u)) {
		r := u[role]
		fmt.Fprintf(table, "%s\t%d\t%.2f\t%.1f\t%.1f\t%d\t\n", role, r.Processes, r.Cores, r.PSSMiB/float64(r.Processes), r.MostPSSMiB, r.MostThreads)
	}
	_ = table.Flush()
}

// meter holds the readings at the scenario's start.
type meter struct {
	since    time.Duration
	before   []traffic
	readings []reading
	usage    Usage
}

type traffic struct{ messages, relayBytes int64 }

func (l *launcher) traffic() (nodes []traffic) {
	for i := range l.tallies.Slots {
		nodes = append(nodes, traffic{l.tallies.Slots[i].Messages.Load(), l.tallies.Slots[i].RelayBytes.Load()})
	}
	return nodes
}

// sent is the traffic since the meter started.
func (l *launcher) sent() (cost history.Cost) {
	now := l.traffic()
	for i, before := range l.meter.before {
		cost.AddNode(now[i].messages-before.messages, now[i].relayBytes-before.relayBytes)
	}
	return cost
}

// reading is a process's role, its id, and the processor time of all its lives so far.
type reading struct {
	role string
	pid  int
	cpu  time.Duration
}

// read returns a reading of the launcher, which has the simulated grid, and of each process.
func (l *launcher) read() (readings []reading) {
	take := func(p *process) {
		var clock unix.Timespec
		if p.pid != 0 {
			// The clock that clock_getcpuclockid(3) names.
			_ = unix.ClockGettime(int32(^p.pid<<3|2), &clock)
		}
		readings = append(readings, reading{p.role, p.pid, p.spent + time.Duration(clock.Nano())})
	}
	take(&process{role: "grid", pid: os.Getpid()})
	for _, s := range l.stations {
		s.call(func() {
			for _, p := range s.processes {
				take(p)
			}
		})
	}
	return readings
}

func (l *launcher) startMeter() {
	l.meter = meter{since: host.Now(), before: l.traffic(), readings: l.read(), usage: Usage{}}
}

func (l *launcher) stopMeter() history.Cost {
	cost, elapsed := l.sent(), host.Now()-l.meter.since
	cost.Machines, cost.Processes = 1, len(l.meter.readings)
	for i, r := range l.read() {
		cores := (r.cpu - l.meter.readings[i].cpu).Seconds() / elapsed.Seconds()
		cost.CPUCores += cores
		l.meter.usage.Add(r.role, Used{Processes: 1, Cores: cores})
	}
	return cost
}

// weigh adds memory and threads. Reading them holds each process up, so it waits until the end.
func (l *launcher) weigh(cost *history.Cost) {
	readings := l.read()
	used := make([]Used, len(readings))
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for i, r := range readings {
		readers.Go(func() error {
			pss := float64(procNumber(fmt.Sprintf("/proc/%d/smaps_rollup", r.pid), "\nPss:")) / 1024
			used[i] = Used{PSSMiB: pss, MostPSSMiB: pss, MostThreads: procNumber(fmt.Sprintf("/proc/%d/status", r.pid), "\nThreads:")}
			return nil
		})
	}
	_ = readers.Wait()
	for i, r := range readings {
		cost.PSSMiB += used[i].PSSMiB
		l.meter.usage.Add(r.role, used[i])
	}
}

// procNumber reads the number after a label in one of the kernel's files, or 0 if there is none,
// as for a process that is dead.
func procNumber(path, label string) (number int) {
	text, _ := os.ReadFile(path)
	_, rest, _ := bytes.Cut(text, []byte(label))
	_, _ = fmt.Sscan(string(rest), &number)
	return number
}

// threadsOf estimates the threads of so many nodes. Each has four, a few start a fifth, and cgo costs each another.
func threadsOf(processes int, cgo bool) int {
	threads := 4*processes + processes/4
	if cgo {
		threads += processes
	}
	return threads
}

func hasCgo() bool {
	build, _ := debug.ReadBuildInfo()
	return slices.Contains(build.Settings, debug.BuildSetting{Key: "CGO_ENABLED", Value: "1"})
}

// checkRoom refuses a run that would exhaust the machine, before it starts anything.
//
// A run that would exhaust the machine's threads, open files or memory is refused before it starts.
//
//reference:testbed Real processes
func checkRoom(processes int) error {
	const spare, kibEach = 200, 2500
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files)
	for _, limit := range []struct {
		name       string
		need, have int
	}{
		{"open files (ulimit -n)", processes + spare, int(min(files.Cur, 1<<30))},
		{"threads (kernel.pid_max)", threadsOf(processes, hasCgo()) + procNumber("/proc/loadavg", "/"), procNumber("/proc/sys/kernel/pid_max", "")},
		{"MiB of free memory", processes * kibEach >> 10, procNumber("/proc/meminfo", "MemAvailable:") >> 10},
	} {
		if limit.have > 0 && limit.need > limit.have {
			return fmt.Errorf("%d processes need %d %s, and this machine has %d: use --serve, or a larger --pack", processes, limit.need, limit.name, limit.have)
		}
	}
	return nil
}
