package record

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
)

const lossesFile = "context/lost.json"

// Loss is the time from a backup to its restore. Leaders may have led then, but their record is gone.
type Loss struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
}

// reloadTakes is how long after a restore or a revocation a machine may still have its earlier keys.
const reloadTakes = DayLength

// LostKeys reports whether keys may have been in use at a time that the deployment has since lost, with a backup that lacked them.
//
// Lines that were signed between a backup and its restore, with a key that the backup lacks, count as `unsigned`.
//
//reference:record Edits
func LostKeys(losses []Loss, at time.Time) bool {
	return slices.ContainsFunc(losses, func(l Loss) bool { return at.After(l.From) && at.Before(l.To.Add(reloadTakes)) })
}

type losses struct {
	Version int    `json:"version"`
	Losses  []Loss `json:"losses"`
}

// LossesIn takes a damaged list for none. Answers about those times are in doubt all the same.
func LossesIn(dir string) []Loss {
	var known losses
	if files.ReadJSON(filepath.Join(dir, lossesFile), &known) != nil || known.Version != Version {
		return nil
	}
	return known.Losses
}

// NoteLoss adds a loss to the record in a folder.
func NoteLoss(dir string, loss Loss) error {
	path := filepath.Join(dir, lossesFile)
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), files.ReplaceJSON(path, losses{Version, append(LossesIn(dir), loss)}, files.Public))
}
