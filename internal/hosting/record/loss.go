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
const reloadTakes = dayLength

// lostKeys reports whether keys may have been in use at a time that the deployment has since lost, with a backup that lacked them.
//
// Lines that were signed between a backup and its restore, with a key that the backup lacks, count as `unsigned`.
//
//reference:record Edits
func lostKeys(losses []Loss, at time.Time) bool {
	return slices.ContainsFunc(losses, func(l Loss) bool { return at.After(l.From) && at.Before(l.To.Add(reloadTakes)) })
}

type losses struct {
	Version int    `json:"version"`
	Losses  []Loss `json:"losses"`
}

// lossesIn takes a damaged list for none. Answers about those times are in doubt all the same.
func lossesIn(dir string) []Loss {
	var known losses
	if files.ReadJSON(filepath.Join(dir, lossesFile), &known) != nil || known.Version != version {
		return nil
	}
	return known.Losses
}

// NoteLoss adds a loss to the record in a folder.
func NoteLoss(dir string, loss Loss) error {
	path := filepath.Join(dir, lossesFile)
	return errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), files.ReplaceJSON(path, losses{version, append(lossesIn(dir), loss)}, files.Public))
}

// findLoss gathers a record's losses and the deployment's, and notes the one of the record's that covers the time asked for.
func (q *query) findLoss(dir string) {
	all := lossesIn(dir)
	for _, loss := range all {
		if q.At.After(loss.From) && q.At.Before(loss.To) {
			q.Loss = &loss
		}
	}
	if q.lines != nil && q.lines.Told != nil {
		all = append(all, q.lines.Told.Losses...)
	}
	for _, loss := range all {
		if !slices.ContainsFunc(q.Losses, func(known Loss) bool { return known.To.Equal(loss.To) }) {
			q.Losses = append(q.Losses, loss)
		}
	}
}
