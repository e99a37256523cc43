// Package folder reads and writes the files that an API keeps on its own disk.
package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/files"
)

// Folder is the path of an API's data folder. It is empty in training, where nothing is kept.
type Folder string

// Recall reads one of the API's files into a value that has its version, and reports whether it could. A damaged one is set aside.
func (f Folder) Recall(log *slog.Logger, name string, into any, version *int, readable int) bool {
	if f == "" {
		return false
	}
	path := filepath.Join(string(f), name)
	err := files.ReadJSON(path, into)
	if err == nil && *version != readable {
		err = fmt.Errorf("it has version %d, and this program reads %d", *version, readable)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("a file of this API's cannot be read, and is set aside", "file", path, "error", errors.Join(err, os.Rename(path, path+".damaged")))
	}
	return err == nil
}

// Store replaces one of the API's files.
func (f Folder) Store(name string, value any) error {
	if err := os.MkdirAll(string(f), 0o700); err != nil {
		return err
	}
	return files.ReplaceJSON(filepath.Join(string(f), name), value, files.Secret)
}
