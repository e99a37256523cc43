package record

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// copiesFolder, inside the record's own, has a folder for each agent.
const copiesFolder = "copies"

// CopiesOf is the folder of the copies of another agent's record.
func (s Settings) CopiesOf(agent node.ID) string {
	return filepath.Join(s.Dir, copiesFolder, agent.String())
}

// CopiesIn lists the folders in which a record keeps its copies.
func CopiesIn(dir string) (dirs []string) {
	copies, _ := os.ReadDir(filepath.Join(dir, copiesFolder))
	for _, of := range copies {
		dirs = append(dirs, filepath.Join(dir, copiesFolder, of.Name()))
	}
	return dirs
}

// SetAside is the path of an earlier version of a day's file.
func SetAside(path string, number int) string { return fmt.Sprintf("%s.%d", path, number) }

// Versions lists a day's file, and then those that were set aside for it.
func Versions(path string) []string {
	for paths := []string{path}; ; paths = append(paths, SetAside(path, len(paths))) {
		if _, err := os.Stat(SetAside(path, len(paths))); err != nil {
			return paths
		}
	}
}

// DayOf is when the day of a file's name began.
func DayOf(name string) time.Time {
	start, _ := time.Parse(FileLayout, name) // only such names are listed, or taken in a note
	return start
}

// DaysIn lists the days that any of some folders has, oldest first.
func DaysIn(dirs ...string) (all []string, err error) {
	for _, dir := range dirs {
		names, err := Days(dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		all = append(all, names...)
	}
	slices.Sort(all)
	return slices.Compact(all), nil
}

// A fresh install is a new deployment, whose agents set the old one's record aside. It may number the
// feeders and relays otherwise, so a relay is looked for there by its name, in the folders of any zone's agents.

// EarlierFolder is in an agent's data folder. It has a folder for each record that was set aside, laid out as a data folder is.
const EarlierFolder = "earlier"

// KeepsEarlier reports whether a data folder has a record that was set aside.
func KeepsEarlier(data string) bool { return len(EarlierIn(data)) > 0 }

// EarlierIn lists the folders of the records that a data folder has set aside.
func EarlierIn(data string) (folders []string) {
	entries, _ := os.ReadDir(filepath.Join(data, EarlierFolder))
	for _, entry := range entries {
		folders = append(folders, filepath.Join(data, EarlierFolder, entry.Name()))
	}
	return folders
}

// Expired counts files and not dates, so that a wall clock that jumps ahead cannot empty the record.
// Nor can the days that another clock has dated ahead, which do not count until they come.
func Expired(names []string, keep int, now time.Time) []string {
	past, _ := slices.BinarySearch(names, now.UTC().Format(FileLayout))
	return names[:max(0, past-keep)]
}

// Prune removes a folder's expired days, but for the current one.
func Prune(dir string, keep int, now time.Time, current string) error {
	names, err := Days(dir)
	for _, name := range Expired(names, keep, now) {
		if name != current {
			for _, path := range Versions(filepath.Join(dir, name)) {
				err = errors.Join(err, os.Remove(path))
			}
		}
	}
	return err
}

// IsDay reports whether a name is that of a day's file.
func IsDay(name string) bool {
	_, err := time.Parse(FileLayout, name)
	return err == nil
}

// Days lists a record's files, oldest first.
func Days(dir string) (names []string, err error) {
	files, err := os.ReadDir(dir)
	for _, file := range files {
		if IsDay(file.Name()) {
			names = append(names, file.Name())
		}
	}
	return names, err
}
