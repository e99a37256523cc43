package record

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
)

const lossesFile = "context/lost.json"

// Loss is the time from a backup to its restore. Leaders may have led then, but their record is gone.
type Loss struct {
	From time.Time `json:"from"`
	To   time.Time `json:"to"`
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

// findLoss notes the loss that covers the time asked for, if a record has one.
func (q *query) findLoss(dir string) {
	for _, loss := range lossesIn(dir) {
		if q.At.After(loss.From) && q.At.Before(loss.To) {
			q.Loss = &loss
		}
	}
}
