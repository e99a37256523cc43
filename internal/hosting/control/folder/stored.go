// Package folder reads and writes the files that an API keeps on its own disk.
package folder

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"

	"github.com/epochrelay/epochrelay/internal/files"
)

// Folder is the path of an API's data folder. It is empty in training, where nothing is kept.
type Folder string

// unread has the paths of the files that Recall could not read. They are not replaced.
var unread sync.Map

// Recall reads one of the API's files into a value that has its version, and reports whether it could. A damaged one is set aside.
func (f Folder) Recall(log *slog.Logger, name string, into any, version *int, readable int) bool {
	if f == "" {
		return false
	}
	path := filepath.Join(string(f), name)
	err := files.ReadStoredJSON(path, into)
	if err == nil && *version != readable {
		err = fmt.Errorf("it has version %d, and this program reads %d", *version, readable)
	}
	unread.Delete(path)
	switch {
	case errors.Is(err, files.ErrUnread):
		unread.Store(path, true)
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		log.Warn("a file of this API's is damaged, and is set aside", "file", path, "error", errors.Join(err, os.Rename(path, path+".damaged")))
	}
	return err == nil
}

// Unread lists the paths of the files that Recall could not read.
func (f Folder) Unread() (paths []string) {
	for key := range unread.Range {
		if path, _ := key.(string); filepath.Dir(path) == filepath.Clean(string(f)) {
			paths = append(paths, path)
		}
	}
	return paths
}

// Store replaces one of the API's files, unless it is unread.
func (f Folder) Store(name string, value any) error {
	path := filepath.Join(string(f), name)
	if _, is := unread.Load(path); is {
		return fmt.Errorf("%s: %w", path, files.ErrUnread)
	}
	if err := os.MkdirAll(string(f), 0o700); err != nil {
		return err
	}
	return files.ReplaceJSON(path, value, files.Secret)
}
