// Package backup puts all of a deployment that cannot be made again into one file, and takes it out again.
// The file is a gzipped tar archive, encrypted with age.
package backup

import (
	"archive/tar"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const version = 1

// These are in the archive, and in the folder that is restored from it.
const (
	SiteFolder    = "site"
	InventoryFile = "inventory.toml"
	// DataFolder has a folder for each machine with agents, laid out as that machine's own is.
	DataFolder = "data"
)

// headFile comes first in the archive.
const headFile = "backup.json"

type head struct {
	Version int       `json:"version"`
	Taken   time.Time `json:"taken"`
	// Logs has, by zone, the newest state that any of its agents had stored.
	Logs map[int][]byte `json:"logs"`
}

// Mistake is an error in what the user has given, and no failure of the machine.
type Mistake struct{ error }

func mistake(format string, args ...any) error { return Mistake{fmt.Errorf(format, args...)} }

func dataOf(machine string, agent node.ID) string {
	return path.Join(DataFolder, machine, agent.String())
}

type archive struct{ *tar.Writer }

// add copies a file, or all in a folder. It follows links, and passes over what is not there: a running agent prunes its record.
func (a archive) add(name, from string) error {
	info, err := os.Stat(from)
	switch {
	case err != nil:
	case info.IsDir():
		err = a.addFolder(name, from)
	case info.Mode().IsRegular():
		err = a.addFile(name, from)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (a archive) addFolder(name, from string) error {
	entries, err := os.ReadDir(from)
	for _, entry := range entries {
		if err == nil && !strings.HasSuffix(entry.Name(), files.Staging) {
			err = a.add(path.Join(name, entry.Name()), filepath.Join(from, entry.Name()))
		}
	}
	return err
}

// addFile takes a file as far as it went when it was opened.
func (a archive) addFile(name, from string) error {
	file, err := os.Open(from)
	if err != nil {
		return err
	}
	defer file.Close() //nolint:errcheck // read only
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err := a.put(&tar.Header{Name: name, Size: info.Size(), Mode: int64(info.Mode().Perm()), ModTime: info.ModTime()}, file); err != nil {
		return fmt.Errorf("copying %s: %w", from, err)
	}
	return nil
}

func (a archive) put(header *tar.Header, content io.Reader) error {
	if err := a.WriteHeader(header); err != nil {
		return err
	}
	_, err := io.CopyN(a, content, header.Size)
	return err
}
