package worker

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/hosting/disk"
)

// Disk is what takes the place of a dead agent's data folder.
type Disk struct {
	Dir   string    `json:"dir"`
	Slots [2][]byte `json:"slots"`
}

// Install leaves the folder with only these slots.
func (d *Disk) Install() error {
	err := errors.Join(os.RemoveAll(d.Dir), os.MkdirAll(d.Dir, 0o700))
	for slot, content := range d.Slots {
		if content != nil {
			err = errors.Join(err, os.WriteFile(filepath.Join(d.Dir, disk.SlotFile(slot)), content, 0o600))
		}
	}
	return err
}
