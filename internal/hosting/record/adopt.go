package record

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/files"
)

// Adopt moves an earlier deployment's data folder among those that another has set aside. It can be cut short and given again.
func Adopt(data, old string) error {
	to := filepath.Join(data, EarlierFolder)
	if err := errors.Join(os.MkdirAll(to, 0o700), files.Sync(data)); err != nil {
		return err
	}
	for _, from := range append(EarlierIn(old), old) {
		if err := os.Rename(from, filepath.Join(to, rand.Text())); err != nil {
			return err
		}
		if err := files.SyncEach(to, filepath.Dir(from)); err != nil {
			return err
		}
	}
	return nil
}
