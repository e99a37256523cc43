package record

import (
	"os"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/files"
)

// An order or a remark can reach a zone days after it was given. A history of the days between must then read that later day too.

// lateFolder, inside the record's own, has an empty file for each such day, with the name of that day's file.
const lateFolder = "late"

// NoteLate lists a day whose file, or a copy of another agent's, has a line that is Late.
func NoteLate(dir, day string) error {
	if err := os.MkdirAll(filepath.Join(dir, lateFolder), 0o700); err != nil {
		return err
	}
	return files.Replace(filepath.Join(dir, lateFolder, day), nil, files.Public)
}

// LateDays returns that list.
func LateDays(dir string) ([]string, error) { return DaysIn(filepath.Join(dir, lateFolder)) }
