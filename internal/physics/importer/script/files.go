package script

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
)

// Limits on a whole model. A file counts each time that it is read, so files that redirect to each other
// many times over are stopped as surely as a loop is.
const maxFiles = 10_000

// isTooLong says whether a line would take too much memory.
//
// A line may hold 2 million values. `Save Circuit` writes a shape on one line, and a year of minutes takes half a million.
//
//reference:opendss What is refused
func isTooLong(line string) bool {
	if len(line) <= maxLineValues {
		return false
	}
	count := 0
	for range strings.FieldsFuncSeq(line, func(c rune) bool { return strings.ContainsRune(" \t,|()[]{}\"'=", c) }) {
		count++
	}
	return count > maxLineValues
}

const maxLineValues = 2_000_000

type reading struct {
	folder       string
	open         []os.FileInfo
	count, bytes int
}

func (f *reading) read(path string) (string, error) {
	text, err := files.ReadText(path)
	return text, cmp.Or(f.spend(len(text)), err)
}

func (f *reading) isSpent() bool { return f.count > maxFiles || f.bytes > files.MaxBytes }

func (f *reading) spend(bytes int) error {
	f.count, f.bytes = f.count+1, f.bytes+bytes
	if f.isSpent() {
		return fmt.Errorf("the model is larger than the limit of %d files or %d MiB", maxFiles, files.MaxBytes>>20)
	}
	return nil
}

func (s *Script) runFile(path string) error {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is not a regular file", path)
	case slices.ContainsFunc(s.files.open, func(open os.FileInfo) bool { return os.SameFile(open, info) }):
		return fmt.Errorf("redirect loop: %s is already being read", path)
	}
	text, err := s.files.read(path)
	if err != nil {
		return err
	}
	s.files.folder, s.files.open = filepath.Dir(path), append(s.files.open, info)
	s.runText(path, text)
	s.files.open = s.files.open[:len(s.files.open)-1]
	return nil
}

func (s *Script) runText(path, text string) {
	at, commented := Place{File: path}, false
	for line := range strings.Lines(text) {
		at.Line++
		line = strings.TrimSpace(strings.TrimRight(line, "\x1a\n"))
		switch {
		case s.stopped || s.quit:
			return
		case isTooLong(line):
			s.failf(at, "the line has more than the limit of %d values", maxLineValues)
		case commented || strings.HasPrefix(line, "/*"): // a block comment takes whole lines
			commented = !strings.Contains(line, "*/")
		default:
			s.execute(at, line)
		}
		s.Next(s.active)
	}
}

// redirect runs another file. Compile differs only in staying in that file's folder.
func (s *Script) redirect(at Place, name string, stay bool) {
	folder := s.files.folder
	path, err := s.files.find(name)
	if err != nil {
		if withExtension, again := s.files.find(name + ".dss"); again == nil {
			path, err = withExtension, nil
		}
	}
	if err == nil {
		err = s.runFile(path)
	}
	if err != nil {
		s.failf(at, "%v", err)
		s.stopped = true
	}
	if !stay {
		s.files.folder = folder
	}
}

func (s *Script) changeFolder(at Place, name string) {
	folder, err := s.files.find(name)
	if err != nil {
		s.failf(at, "%v", err)
		s.stopped = true
	}
	s.files.folder = folder
}

// find resolves a path as Windows would, where most models are written: in any case, with either slash.
func (f *reading) find(name string) (string, error) {
	name = strings.ReplaceAll(strings.TrimSpace(name), `\`, "/")
	path := f.folder
	if filepath.IsAbs(name) {
		path = "/"
	}
	for part := range strings.SplitSeq(name, "/") {
		if _, err := os.Stat(filepath.Join(path, part)); errors.Is(err, os.ErrNotExist) {
			entries, _ := os.ReadDir(path)
			entries = slices.DeleteFunc(entries, func(e os.DirEntry) bool { return !strings.EqualFold(e.Name(), part) })
			if len(entries) != 1 {
				return "", fmt.Errorf("%s has no single file or folder named %.80q, in any letter case", path, part)
			}
			part = entries[0].Name()
		}
		path = filepath.Join(path, part)
	}
	return path, nil
}

// readCoordinates reads lines of bus, x and y. Coordinates change no current, so a problem is only noted.
func (s *Script) readCoordinates(at Place, name string, latitudeFirst bool) {
	text := ""
	path, err := s.files.find(name)
	if info, _ := os.Stat(path); info != nil && info.Mode().IsRegular() {
		text, err = s.files.read(path)
	}
	if err != nil {
		s.spend(at, maxSteps/maxFiles)
		s.Note("no coordinates", fmt.Sprintf("%s: %v", at, err))
	}
	unread := 0
	for line := range strings.Lines(text) {
		if fields := split(strings.TrimSpace(line)); len(fields) > 0 && !s.place(fields, latitudeFirst) {
			unread++
		}
	}
	if unread > 0 {
		s.Note("lines that are not a bus, an x and a y were left out", fmt.Sprintf("%d in %s", unread, path))
	}
}

func (s *Script) place(fields []field, latitudeFirst bool) bool {
	if len(fields) < 3 {
		return false
	}
	x, okX := parseNumber(fields[1].text)
	y, okY := parseNumber(fields[2].text)
	if latitudeFirst {
		x, y = y, x
	}
	if okX && okY {
		s.Coordinates[strings.ToLower(fields[0].text)] = [2]float64{x, y}
	}
	return okX && okY
}
