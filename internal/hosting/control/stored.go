package control

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/files"
)

// recall reads one of the API's files into a value that has its version, and reports whether it could. A damaged one is set aside.
func (d *Client) recall(log *slog.Logger, name string, into any, version *int, readable int) bool {
	if d.node.Config.Data == "" { // as in training
		return false
	}
	path := filepath.Join(d.node.Config.Data, name)
	err := files.ReadJSON(path, into)
	if err == nil && *version != readable {
		err = fmt.Errorf("it has version %d, and this program reads %d", *version, readable)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("a file of this API's cannot be read, and is set aside", "file", path, "error", errors.Join(err, os.Rename(path, path+".damaged")))
	}
	return err == nil
}

func (d *Client) store(name string, value any) error {
	if err := os.MkdirAll(d.node.Config.Data, 0o700); err != nil {
		return err
	}
	return files.ReplaceJSON(filepath.Join(d.node.Config.Data, name), value, files.Secret)
}
