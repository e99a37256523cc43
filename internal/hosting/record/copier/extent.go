package copier

import (
	"errors"
	"hash/crc32"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
)

// tailBytes is how much of a copy's end tells it from a file with another past.
const tailBytes = 768

// extent is how far a file goes.
type extent struct {
	Size int64
	Tail uint32
}

// room holds a file's tail and the longest answer. A process's copiers share a few, or these would be much of its garbage.
type room [tailBytes + mostPieces*pieceBytes]byte

var rooms = sync.Pool{New: func() any { return new(room) }}

// takeRoom returns one, which the caller puts back in rooms.
func takeRoom() *room {
	r, _ := rooms.Get().(*room)
	return r
}

// extentOf is zero for a file that is missing.
func extentOf(path string) (extent, error) {
	r := takeRoom()
	defer rooms.Put(r)
	e, _, err := r.endOf(path)
	return e, err
}

// endOf returns a file's extent, and the tail itself.
func (r *room) endOf(path string) (e extent, tail []byte, err error) {
	if info, missing := os.Stat(path); missing == nil && !info.IsDir() {
		tail, _, err = r.around(path, info.Size(), 0)
		e = extent{info.Size(), tailOf(tail)}
	}
	return e, tail, err
}

// covers reports whether a file goes at least as far as an extent, with the same past.
func covers(path string, e extent) bool {
	r := takeRoom()
	defer rooms.Put(r)
	before, _, err := r.around(path, e.Size, 0)
	return err == nil && tailOf(before) == e.Tail
}

func tailOf(text []byte) uint32 { return crc32.ChecksumIEEE(text[max(0, len(text)-tailBytes):]) }

// around returns the tail before an offset, and up to so many bytes after it. Those follow it in the room.
func (r *room) around(path string, offset, most int64) (before, after []byte, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = file.Close() }()
	back := min(offset, tailBytes)
	text := r[:back+most]
	count, err := file.ReadAt(text, offset-back)
	if errors.Is(err, io.EOF) {
		err = nil
	}
	back = min(back, int64(count))
	return text[:back], text[back:count], err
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

// firstDay is the first that any of some folders has from a day on, or "". A walk through a long record cannot list it at each step.
func firstDay(from string, dirs ...string) (string, error) {
	for i := 0; from != "" && i < len(dirs); i++ {
		if _, err := os.Lstat(filepath.Join(dirs[i], from)); err == nil {
			return from, nil
		}
	}
	names, err := record.DaysIn(dirs...)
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
	return record.DayOf(name).Add(record.DayLength).Format(record.FileLayout)
}
