package record

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// copiesFolder, inside the record's own, has a folder for each agent.
	copiesFolder = "copies"
	// tailBytes is how much of a copy's end tells it from a file with another past.
	tailBytes = 768
)

// extent is how far a file goes.
type extent struct {
	Size int64
	Tail uint32
}

func (s Settings) copiesOf(agent node.ID) string {
	return filepath.Join(s.Dir, copiesFolder, agent.String())
}

// copiesIn lists the folders in which a record keeps its copies.
func copiesIn(dir string) (dirs []string) {
	copies, _ := os.ReadDir(filepath.Join(dir, copiesFolder))
	for _, of := range copies {
		dirs = append(dirs, filepath.Join(dir, copiesFolder, of.Name()))
	}
	return dirs
}

// extentOf is zero for a file that is missing.
func extentOf(path string) (extent, error) {
	e, _, err := endOf(path)
	return e, err
}

// endOf returns a file's extent, and the tail itself.
func endOf(path string) (e extent, tail []byte, err error) {
	if info, missing := os.Stat(path); missing == nil && !info.IsDir() {
		tail, _, err = around(path, info.Size(), 0)
		e = extent{info.Size(), tailOf(tail)}
	}
	return e, tail, err
}

// covers reports whether a file goes at least as far as an extent, with the same past.
func covers(path string, e extent) bool {
	before, _, err := around(path, e.Size, 0)
	return err == nil && tailOf(before) == e.Tail
}

func tailOf(text []byte) uint32 { return crc32.ChecksumIEEE(text[max(0, len(text)-tailBytes):]) }

// around returns the tail before an offset, and up to so many bytes after it.
func around(path string, offset, most int64) (before, after []byte, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = file.Close() }()
	back := min(offset, tailBytes)
	text := make([]byte, back+most)
	count, err := file.ReadAt(text, offset-back)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	back = min(back, int64(count))
	return text[:back:back], text[back:count], err
}

func appendTo(path string, text []byte) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	return errors.Join(err, file.Close())
}

func setAside(path string, number int) string { return fmt.Sprintf("%s.%d", path, number) }

// versions lists a day's file, and then those that were set aside for it.
func versions(path string) []string {
	for paths := []string{path}; ; paths = append(paths, setAside(path, len(paths))) {
		if _, err := os.Stat(setAside(path, len(paths))); err != nil {
			return paths
		}
	}
}

// firstDay is the first that any of some folders has from a day on, or "". A walk through a long record cannot list it at each step.
func firstDay(from string, dirs ...string) (string, error) {
	for i := 0; from != "" && i < len(dirs); i++ {
		if _, err := os.Lstat(filepath.Join(dirs[i], from)); err == nil {
			return from, nil
		}
	}
	names, err := daysIn(dirs...)
	if i, _ := slices.BinarySearch(names, from); i < len(names) {
		return names[i], nil
	}
	return "", err
}

// dayAfter leaves "" as it is, which comes before every day.
func dayAfter(name string) string {
	if name == "" {
		return ""
	}
	return dayOf(name).Add(dayLength).Format(fileLayout)
}

// dayOf is when the day of a file's name began.
func dayOf(name string) time.Time {
	start, _ := time.Parse(fileLayout, name) // only such names are listed, or taken in a note
	return start
}

// daysIn lists the days that any of some folders has, oldest first.
func daysIn(dirs ...string) (all []string, err error) {
	for _, dir := range dirs {
		names, err := days(dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		all = append(all, names...)
	}
	slices.Sort(all)
	return slices.Compact(all), nil
}
