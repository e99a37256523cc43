package launch

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/check"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
	"github.com/epochrelay/epochrelay/internal/testbed/report"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

type storedUsage struct {
	Version int   `json:"version"`
	Kinds   Usage `json:"kinds"`
}

// Run plays a whole timeline on this machine, under out, and checks it into dir. An error means that
// the run itself failed; a broken promise is in the report.
func Run(ctx context.Context, t *timeline.Timeline, out, dir string, options Options) (*report.Report, Usage, error) {
	share, machine, err := openWhole(t, out, options)
	if err != nil {
		return nil, nil, err
	}
	defer machine.close(share)
	work := share.Work
	if share.Data, err = filepath.Abs(dir); err != nil {
		return nil, nil, err
	}
	if err := t.Save(dir); err != nil {
		return nil, nil, err
	}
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
	record := Recording{Header: Header(t, &options, share.Secret), Plan: cmp.Or(t.Scenario.Operation.Next, t.Plan), Zero: machine.zero, Length: t.Scenario.Duration, Usage: usage}
	record.Header.Machines = []history.Machine{{Name: "local", Origin: launched}}
	for _, log := range logs {
		record.Files = append(record.Files, history.Raw{Path: log})
	}
	var clearing errgroup.Group
	clearing.Go(func() error { return keepOnlyAgents(filepath.Join(dir, DisksFolder)) })
	verdict, err := record.Judge(dir)
	if err := errors.Join(err, clearing.Wait()); err != nil {
		return nil, nil, err
	}
	return verdict, usage, work.Remove()
}

// keepOnlyAgents removes the other nodes' disks. Nothing reads them after a run, and their thousands
// of files would each be synced and renamed into its output.
func keepOnlyAgents(disks string) error {
	entries, err := os.ReadDir(disks)
	var removals errgroup.Group
	removals.SetLimit(16)
	for _, entry := range entries {
		var id node.ID
		unnamed := id.UnmarshalText([]byte(entry.Name()))
		if unnamed != nil || id.Role() != node.RoleAgent {
			removals.Go(func() error { return os.RemoveAll(filepath.Join(disks, entry.Name())) })
		}
	}
	return errors.Join(err, removals.Wait())
}

// Recording is the raw history of a finished run.
type Recording struct {
	Header *history.Header
	// Plan says which substation each node is in, so it is the last, which has any site that was added.
	Plan  *plan.Plan
	Files []history.Raw
	// Zero is by the first machine's clock.
	Zero, Length time.Duration
	Usage        Usage
}

// Judge merges the history into dir, which has the grid and the plan, and checks it from there.
func (r *Recording) Judge(dir string) (*report.Report, error) {
	first, _ := history.Append(nil, &history.Record{At: r.Zero, Kind: history.Begin})
	marks, _ := history.Append(first, &history.Record{At: r.Zero + r.Length + timeline.RunOut, Kind: history.End})
	path := filepath.Join(dir, "marks.jsonl")
	if err := errors.Join(os.WriteFile(path, marks, 0o600), files.ReplaceJSON(filepath.Join(dir, history.UsageFile), storedUsage{1, r.Usage}, files.Public)); err != nil {
		return nil, err
	}
	if err := cmp.Or(history.Merge(dir, r.Header, r.Plan, append([]history.Raw{{Path: path}}, r.Files...)), os.Remove(path)); err != nil {
		return nil, err
	}
	verdict, err := check.Dir(dir, check.Options{Timelines: true})
	if err != nil {
		return nil, err
	}
	return verdict, report.Write(dir, verdict)
}
