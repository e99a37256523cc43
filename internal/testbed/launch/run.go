package launch

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/check"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
	"github.com/epochrelay/epochrelay/internal/testbed/rig"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// UsageFile holds a run's Usage.
const UsageFile = "usage.json"

type storedUsage struct {
	Version int   `json:"version"`
	Kinds   Usage `json:"kinds"`
}

// Run plays a whole timeline on this machine, and checks it. An error means that the run itself
// failed; a broken promise is in the report.
func Run(ctx context.Context, t *timeline.Timeline, dir string, options Options) (*report.Report, Usage, error) {
	work, err := OpenWork(dir, true)
	if err != nil {
		return nil, nil, err
	}
	defer work.Close()
	dir = filepath.Dir(work.Dir)
	// An earlier run's history must not pass for this one's.
	for _, stale := range []string{history.HeaderFile, UsageFile} {
		_ = os.Remove(filepath.Join(dir, stale))
	}
	if err := t.Save(dir); err != nil {
		return nil, nil, err
	}
	machine, err := claimLoopback(t)
	if err != nil {
		return nil, nil, err
	}
	defer machine.claim.Close()
	share := Share{Options: options, Machine: machine, Timeline: t, Stations: t.Stations, Secret: NewSecret(), Dir: dir, Data: dir, Work: work}
	launched := host.Now()
	usage, err := share.Play(ctx)
	if err != nil {
		return nil, nil, err
	}
	options.Say("all processes have stopped; checking the history")
	logs, err := work.Logs()
	if err != nil {
		return nil, nil, err
	}
	record := Recording{Header: Header(t, options.Control, share.Secret), Plan: t.Plan, Zero: machine.zero, Length: t.Scenario.Duration, Usage: usage}
	record.Header.Machines = []history.Machine{{Name: "local", Origin: launched}}
	for _, log := range logs {
		record.Files = append(record.Files, history.Raw{Path: log})
	}
	verdict, err := record.Judge(dir, work.Dir)
	if err != nil {
		return nil, nil, err
	}
	return verdict, usage, work.Remove()
}

// Recording is the raw history of a finished run.
type Recording struct {
	Header *history.Header
	Plan   *plan.Plan
	Files  []history.Raw
	// Zero is by the first machine's clock.
	Zero, Length time.Duration
	Usage        Usage
}

// Judge merges the history into dir, which has the grid and the plan, and checks it from there.
func (r *Recording) Judge(dir, scratch string) (*report.Report, error) {
	first, _ := history.Append(nil, &history.Record{At: r.Zero, Kind: history.Begin})
	marks, _ := history.Append(first, &history.Record{At: r.Zero + r.Length + timeline.RunOut, Kind: history.End})
	path := filepath.Join(scratch, "marks.jsonl")
	if err := errors.Join(os.WriteFile(path, marks, 0o600), files.ReplaceJSON(filepath.Join(dir, UsageFile), storedUsage{1, r.Usage}, files.Public)); err != nil {
		return nil, err
	}
	if err := history.Merge(dir, r.Header, r.Plan, append([]history.Raw{{Path: path}}, r.Files...)); err != nil {
		return nil, err
	}
	verdict, err := check.Dir(dir, check.Options{Timelines: true})
	if err != nil {
		return nil, err
	}
	return verdict, report.Write(dir, verdict)
}

// loopback is a machine with all the nodes. Each run claims addresses of its own, 127.a.b.*, so
// runs do not clash, and a dead node's port stays free for it.
type loopback struct {
	claim  host.Socket
	prefix [4]byte
	number map[node.ID]int
	begin  func(time.Duration)
	zero   time.Duration
}

const (
	// These ports lie above those of deployments, and below those that Linux hands out to clients.
	firstPort, portsPerAddress = 24000, 2048
	// notice is the time from the last relay's first epoch to time zero, for the grid to hear of it.
	notice = 100 * time.Millisecond
)

func claimLoopback(t *timeline.Timeline) (m *loopback, err error) {
	m = &loopback{number: map[node.ID]int{}}
	for _, station := range t.Stations {
		for _, id := range station.Nodes() {
			m.number[id] = len(m.number) + 1
		}
	}
	for range 100 {
		m.prefix = [4]byte{127, byte(64 + rand.IntN(128)), byte(rand.IntN(256))}
		address, _ := host.NewAddress(m.address(0), m.address(0))
		if m.claim, err = host.Bind(address); err == nil {
			return m, nil
		}
	}
	return nil, os.NewSyscallError("bind on loopback", err)
}

func (m *loopback) address(number int) netip.AddrPort {
	ip := m.prefix
	ip[3] = byte(1 + number/portsPerAddress)
	return netip.AddrPortFrom(netip.AddrFrom4(ip), uint16(firstPort+number%portsPerAddress))
}

func (m *loopback) Hosts(node.ID) bool        { return true }
func (m *loopback) Listen(id node.ID) string  { return m.Address(id) }
func (m *loopback) Address(id node.ID) string { return m.address(m.number[id]).String() }
func (m *loopback) Tell(*rig.News)            {}

func (m *loopback) Join(_ *host.Loop, begin func(time.Duration), _ func(*rig.News)) error {
	m.begin = begin
	return nil
}

func (m *loopback) Ready() {
	m.zero = host.Now() + notice
	m.begin(m.zero)
}
