package spread

import (
	"bytes"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/testbed/launch"
	"github.com/epochrelay/epochrelay/internal/testbed/timeline"
)

// A finished share is two files, named after its machine.
const (
	summarySuffix = ".share.json"
	historySuffix = ".history.gz"
)

// Folders says where a share keeps its history, and where its agents' disks are. A loss of power
// may take unsynced writes from Data, but Out must keep them, since it holds the evidence.
//
// `--data` may lose unsynced writes. `--out` holds the evidence, and must not, so a real reboot or a replaced machine spoils
// the run. A new run needs a new `--out`.
//
//reference:testbed Losing a machine
type Folders struct{ Out, Data string }

// Play runs a machine's share, and leaves its history in two files. Started again after the machine
// lost power, it joins the scenario where that has got to or, if it is over, just writes those files.
//
// Partitions and freezes that are made from outside are not in the history, so the checker counts their delays against P4. Use
// the scenario's own events for those.
//
//reference:testbed Losing a machine
func (s *Share) Play(ctx context.Context, folders Folders, options launch.Options) error {
	if s.Version != version {
		return errors.New("this run was prepared by an older release: prepare it again")
	}
	name := s.Machines[s.Index].Name
	result := filepath.Join(folders.Out, name)
	if done := new(Summary); files.ReadJSON(result+summarySuffix, done) == nil && done.Run == s.name() {
		if work, err := launch.OpenWork(folders.Out, false); err == nil {
			_ = work.Remove() // with any keys that a kill left
			work.Close()
		}
		return fmt.Errorf("%s has already played its share into %s; another run needs a new --out", name, folders.Out)
	}
	summary, earlier, err := s.recall(folders.Out, name)
	if err != nil {
		return err
	}
	work, err := launch.OpenWork(folders.Out, !earlier)
	if err != nil {
		return err
	}
	defer work.Close()
	d, err := openMemory(work.Dir, summary, earlier)
	if err != nil {
		return err
	}
	defer func() { _ = d.readings.Close() }()

	options.Control, options.Pack, options.Serve, options.Devices = s.Options.Control, s.Options.Pack, s.Options.Serve, s.Options.Devices
	share := &launch.Share{Options: options, Secret: s.Secret, Work: work, Zero: d.Zero}
	if share.Data, err = filepath.Abs(folders.Data); err != nil {
		return err
	}
	if d.Zero != 0 && host.Now() >= d.Zero+s.Scenario.Duration+timeline.RunOut {
		err = launch.Abandon(work)
	} else {
		d.Usage, err = s.play(ctx, share, d)
	}
	if err != nil {
		return err
	}
	if err := errors.Join(d.measure(d.Zero+s.Scenario.Duration+timeline.RunOut), packHistory(work, result+historySuffix)); err != nil {
		return err
	}
	if err := files.ReplaceJSON(result+summarySuffix, d.Summary, files.Public); err != nil {
		return err
	}
	options.Say("%s: done; its clock was within %v of its parent's", name, d.Error)
	return work.Remove()
}

func (s *Share) play(ctx context.Context, share *launch.Share, d *memory) (launch.Usage, error) {
	m, err := s.newMachine(d)
	if err != nil {
		return nil, err
	}
	defer m.socket.Close()
	if share.Timeline, err = timeline.LoadStations(s.dir, s.Scenario, s.Stations); err != nil {
		return nil, err
	}
	m.findGrids(share.Timeline)
	share.Machine = m
	return share.Play(ctx)
}

// packHistory joins the raw files, without the lines that a kill tore.
func packHistory(work *launch.Work, path string) error {
	logs, err := work.Logs()
	if err != nil {
		return err
	}
	return files.Stream(path, files.Public, func(file io.Writer) error {
		packed := gzip.NewWriter(file)
		for _, log := range logs {
			text, err := os.ReadFile(log)
			if err == nil {
				_, err = packed.Write(text[:bytes.LastIndexByte(text, '\n')+1])
			}
			if err != nil {
				return err
			}
		}
		return packed.Close()
	})
}
