package launch

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/testbed/cable"
	"github.com/epochrelay/epochrelay/internal/testbed/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// restartAfter is how long a process stays dead if something other than the scenario kills it.
const restartAfter = time.Second

// process is a place for a child: a grid process with its stations, or a process of nodes.
type process struct {
	role     string
	socket   string
	members  []*member
	stations []*station
	// pid is 0 unless there is a child, which may be dying.
	pid   int
	dying bool
	cable *cable.Cable
	// launched is set once its turn to start has come. Until then orders only change its members.
	launched bool
	// spent is the processor time of its dead children.
	spent time.Duration
}

func (p *process) packed() bool { return len(p.members) > 1 }

// title is what ps shows after the command.
func (p *process) title() []string {
	title := []string{p.role}
	for _, m := range p.members {
		title = append(title, m.id.String())
	}
	return title
}

// spawn starts a child and briefs it. The kernel kills the child, even a stopped one, when the
// launcher dies. It has a process group of its own, so Ctrl-C reaches only the launcher.
func (l *launcher) spawn(p *process, brief rig.Brief) error {
	ends, err := cable.Pair()
	if err != nil {
		return err
	}
	defer func() { _ = syscall.Close(ends[1]) }()
	output := l.Work.output.Fd()
	p.pid, err = syscall.ForkExec(l.Command[0], slices.Concat(l.Command, p.title()), &syscall.ProcAttr{
		Dir: l.Work.Dir, Env: p.environment(), Files: []uintptr{uintptr(ends[1]), output, output, uintptr(l.tallies.FD)},
		Sys: &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL},
	})
	if err != nil {
		_ = syscall.Close(ends[0])
		return fmt.Errorf("starting %v: %w", p.title(), err)
	}
	if p.cable, err = cable.Attach(l.loop, ends[0], l.hear, func() { l.ended(p) }); err != nil {
		return err
	}
	brief.Log, brief.Socket = l.newLog(), p.socket
	p.cable.Send(&rig.Order{Brief: &brief})
	return nil
}

func (l *launcher) startGrids() {
	for _, p := range l.grids {
		brief := rig.GridBrief{Dir: l.Dir, Scenario: l.Timeline.Scenario}
		if l.zero == l.Zero {
			brief.Outage = &rig.Outage{Zero: l.zero, Since: l.past.last, LastFault: l.past.lastFault}
		}
		for _, s := range p.stations {
			brief.Stations = append(brief.Stations, s.Index)
		}
		file := p.socket + ".json"
		if err := files.ReplaceJSON(filepath.Join(l.Work.Dir, file), brief, files.Secret); err != nil {
			l.loop.Stop(err)
			return
		}
		if err := l.spawn(p, rig.Brief{Grid: file}); err != nil {
			l.loop.Stop(err)
			return
		}
		// A real grid does not wait for a core. Without the privilege, breakers are slow under overload.
		_ = syscall.Setpriority(syscall.PRIO_PGRP, p.pid, -20)
	}
	l.spawnFrom(len(l.grids))
}

// spawnFrom makes the processes of nodes one by one, and lets the loop run in between. They idle
// until all are there, since on a small machine running nodes would leave the launcher no time.
func (l *launcher) spawnFrom(i int) {
	switch {
	case i == len(l.processes):
		l.launchFrom(len(l.grids))
	case l.processes[i].socket != "" && l.listening < len(l.grids):
		l.loop.At(host.Now()+time.Millisecond, func() { l.spawnFrom(i) })
	default:
		l.check(l.spawnNodes(l.processes[i]))
		l.loop.At(0, func() { l.spawnFrom(i + 1) })
	}
}

func (l *launcher) spawnNodes(p *process) error {
	err := l.spawn(p, rig.Brief{Control: l.Control, Packed: p.packed()})
	if err == nil && len(l.processes) > crowded*runtime.NumCPU() {
		p.rank(l.Pack > 1)
	}
	return err
}

func (l *launcher) launchFrom(i int) {
	if l.started = i == len(l.processes); !l.started {
		l.launch(l.processes[i])
		l.loop.At(0, func() { l.launchFrom(i + 1) })
	}
}

// launch brings a process whose nodes do not run to the state that they should be in.
func (l *launcher) launch(p *process) {
	if p.launched {
		return
	}
	p.launched = true
	for _, m := range p.members {
		if !m.dead {
			l.carryOut(m, timeline.Start)
		}
		if m.paused {
			l.carryOut(m, timeline.Pause)
		}
	}
}

// carryOut starts, kills, pauses, resumes or impairs a node. A node with a process to itself gets
// real signals; a packed one is dealt with by its process, so that no other is hit.
func (l *launcher) carryOut(m *member, verb timeline.Verb) {
	p := m.process
	if verb == timeline.Start && p.dying {
		l.reap(p)
	}
	if verb != timeline.Start && (p.pid == 0 || p.dying) {
		return
	}
	if !p.packed() {
		l.log.Note(verb, m.id)
		l.tallies.Slots[m.slot].Note(verb)
		signals := map[timeline.Verb]syscall.Signal{timeline.Kill: syscall.SIGKILL, timeline.Pause: syscall.SIGSTOP, timeline.Resume: syscall.SIGCONT}
		if signal, ok := signals[verb]; ok {
			p.dying = verb == timeline.Kill
			l.check(os.NewSyscallError("kill", syscall.Kill(p.pid, signal)))
			return
		}
	}
	if p.pid == 0 {
		if err := l.spawnNodes(p); err != nil {
			l.loop.Stop(err)
			return
		}
	}
	p.cable.Send(&rig.Order{Node: m.id, Verb: verb, Slot: m.slot, Impairment: m.station.director.Impairment(m.id)})
}

// reap waits for a child that has been killed or has closed its end.
func (l *launcher) reap(p *process) (status syscall.WaitStatus) {
	var usage syscall.Rusage
	for err := error(syscall.EINTR); errors.Is(err, syscall.EINTR); {
		_, err = syscall.Wait4(p.pid, &status, 0, &usage)
	}
	p.spent += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	if p.cable != nil {
		p.cable.Close()
	}
	p.pid, p.dying, p.cable = 0, false, nil
	return status
}

// ended deals with a child's death. One that someone else killed is started again, as a service
// manager would; one that failed by itself fails the run.
func (l *launcher) ended(p *process) {
	expected := p.dying
	status := l.reap(p)
	switch {
	case expected:
	case status.Signaled() && len(p.members) > 0 && !p.launched:
	case status.Signaled() && len(p.members) > 0:
		l.Say("%v was ended from outside (%v); starting it again in %v", p.title(), status.Signal(), restartAfter)
		for _, m := range p.members {
			if !m.dead {
				l.log.Note(timeline.Kill, m.id)
			}
		}
		p.launched = false
		l.loop.At(host.Now()+restartAfter, func() { l.launch(p) })
	case status.Signaled():
		l.loop.Stop(fmt.Errorf("the simulated grid was ended from outside (%v)", status.Signal()))
	default:
		l.loop.Stop(fmt.Errorf("process %v failed with status %d:\n%s", p.title(), status.ExitStatus(), l.Work.lastOutput()))
	}
}

func (l *launcher) killAll() {
	// Stopped first, so that the survivors do not fill the machine with elections meanwhile.
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} {
		for _, p := range l.processes {
			if p.pid != 0 {
				_ = syscall.Kill(p.pid, signal)
			}
		}
	}
	for _, p := range l.processes {
		if p.pid != 0 {
			l.reap(p)
		}
	}
}
