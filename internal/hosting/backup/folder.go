package backup

import (
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/durable"
)

// folder is a data folder that has an agent's name. path is empty if it has neither a log nor a record.
type folder struct {
	path string
	blob []byte
	log  durable.Copy
	// counts says that it has all that the agent has confirmed.
	counts bool
	// recorded is when its record last grew.
	recorded time.Time
}

// A folder does not count towards most of a zone's agents if its agent has since had another machine or key. Nor does one that
// is damaged, was copied from a running machine without its `writes-*`, or is restored and not yet begun. A removed feeder's needs no log.
//
//reference:deployment Backups
func readFolder(stores *disk.Reader, path string, a *deploy.Agent, d *deploy.Deployment) (folder, error) {
	found, err := stores.Read(path)
	if err != nil {
		return folder{}, fmt.Errorf("%s: %w", path, err)
	}
	f := folder{path: path, blob: found.Blob, counts: a.Retired, recorded: lastChange(filepath.Join(path, record.Folder))}
	if len(f.blob) == 0 {
		if _, err := os.Stat(filepath.Join(path, record.MembersFile)); err != nil {
			return folder{}, nil //nolint:nilerr // no agent has run there
		}
		members, _ := record.ReadMembers(path) // a damaged one names no deployment
		if isStrangers(members.Label, d) {
			return folder{}, nil
		}
		return f, nil
	}
	if f.log, err = durable.ReadCopy(f.blob); err != nil {
		return folder{}, fmt.Errorf("%s: %w", path, err)
	}
	if isStrangers(f.log.Label, d) {
		return folder{}, fmt.Errorf("%s is another deployment's", path)
	}
	whole := !found.Damaged() && found.Lost == nil
	f.counts = a.Retired || (whole && !a.HasLeft(f.log.Label))
	return f, nil
}

func isStrangers(label durable.Label, d *deploy.Deployment) bool {
	return durable.Owner{Label: durable.Label{Deployment: d.Deployment, Feeder: label.Feeder}, Upgraded: d.Upgraded}.Disowns(label)
}

func lastChange(dir string) (last time.Time) {
	entries, _ := os.ReadDir(dir) // copying it will show a failure
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && info.ModTime().After(last) {
			last = info.ModTime()
		}
	}
	return last
}

func (f *folder) hasNewerLog(than *folder) bool {
	return len(f.blob) > 0 && (len(than.blob) == 0 || f.log.Newer(than.log))
}

// better compares two folders of one agent.
func (f *folder) better(than *folder) bool {
	switch {
	case f.counts != than.counts:
		return f.counts
	case f.hasNewerLog(than) || than.hasNewerLog(f):
		return f.hasNewerLog(than)
	}
	return f.recorded.After(than.recorded)
}
