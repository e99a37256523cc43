package launch

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/rig"
)

// Usage is what each kind of process used: agent, relay, site, packed and grid.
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
	since  time.Duration
	before history.Cost
	cpu    []time.Duration
	usage  Usage
}

func (l *launcher) traffic() (cost history.Cost) {
	for i := range l.tallies.Slots {
		cost.Messages += l.tallies.Slots[i].Messages.Load()
		cost.RelayBytes += l.tallies.Slots[i].RelayBytes.Load()
	}
	return cost
}

// cpu is the processor time of all of a process's children so far.
func (p *process) cpu() time.Duration {
	var clock unix.Timespec
	if p.pid != 0 {
		// The clock that clock_getcpuclockid(3) names.
		_ = unix.ClockGettime(int32(^p.pid<<3|2), &clock)
	}
	return p.spent + time.Duration(clock.Nano())
}

func (l *launcher) startMeter() {
	l.meter = meter{since: host.Now(), before: l.traffic(), usage: Usage{}}
	for _, p := range l.processes {
		l.meter.cpu = append(l.meter.cpu, p.cpu())
	}
}

func (l *launcher) stopMeter() history.Cost {
	cost, elapsed := l.traffic(), host.Now()-l.meter.since
	cost.Messages -= l.meter.before.Messages
	cost.RelayBytes -= l.meter.before.RelayBytes
	var late int64
	for i := range l.tallies.Slots {
		late += l.tallies.Slots[i].Late.Load()
	}
	if late > 0 {
		l.Say("relays missed %d deadlines by more than %v; is this machine overloaded?", late, rig.Late)
	}
	cost.Machines, cost.Processes = 1, len(l.processes)
	for i, p := range l.processes {
		cores := (p.cpu() - l.meter.cpu[i]).Seconds() / elapsed.Seconds()
		cost.CPUCores += cores
		l.meter.usage.Add(p.role, Used{Processes: 1, Cores: cores})
	}
	return cost
}

// weigh adds memory and threads. Reading them holds each process up, so it waits until the end.
func (l *launcher) weigh(cost *history.Cost) {
	used := make([]Used, len(l.processes))
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for i, p := range l.processes {
		readers.Go(func() error {
			pss := float64(procNumber(fmt.Sprintf("/proc/%d/smaps_rollup", p.pid), "\nPss:")) / 1024
			used[i] = Used{PSSMiB: pss, MostPSSMiB: pss, MostThreads: procNumber(fmt.Sprintf("/proc/%d/status", p.pid), "\nThreads:")}
			return nil
		})
	}
	_ = readers.Wait()
	for i, p := range l.processes {
		cost.PSSMiB += used[i].PSSMiB
		l.meter.usage.Add(p.role, used[i])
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

// checkRoom refuses a run that would exhaust the machine, before it starts anything.
func checkRoom(processes int) error {
	const spare, threadsEach, kibEach = 200, 4, 2500
	var files unix.Rlimit
	_ = unix.Getrlimit(unix.RLIMIT_NOFILE, &files)
	for _, limit := range []struct {
		name       string
		need, have int
	}{
		{"open files (ulimit -n)", processes + spare, int(min(files.Cur, 1<<30))},
		{"threads (kernel.pid_max)", processes*threadsEach + procNumber("/proc/loadavg", "/"), procNumber("/proc/sys/kernel/pid_max", "")},
		{"MiB of free memory", processes * kibEach >> 10, procNumber("/proc/meminfo", "MemAvailable:") >> 10},
	} {
		if limit.have > 0 && limit.need > limit.have {
			return fmt.Errorf("%d processes need %d %s, and this machine has %d: use a larger --pack", processes, limit.need, limit.name, limit.have)
		}
	}
	return nil
}
