package history

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/epochrelay/epochrelay/internal/files"
)

// The files that only some runs leave.
const (
	UsageFile    = "usage.json"
	SeedsFile    = "seeds.json"
	PreparedFile = "run.json"
)

// ErrInTheWay says that a run's folder holds something that no run wrote.
var ErrInTheWay = errors.New("is in the way, and is not from an earlier run: choose another --out")

// Replace has write fill an empty folder, whose files then replace those of the run in dir, all or
// none. more names other files that the run owns.
func Replace(dir string, write func(stage string) error, more ...string) error {
	exists := func(name string) bool {
		_, err := os.Lstat(filepath.Join(dir, name))
		return err == nil
	}
	members := append([]string{GridFile, PlanFile, NextPlanFile, filepath.Dir(HeaderFile)}, more...)
	return files.ReplaceSet(dir, append(members, ReportFile, PageFile, UsageFile, SeedsFile), func(stage string) error {
		if i := slices.IndexFunc(members, exists); i >= 0 && !exists(HeaderFile) && !exists(PreparedFile) {
			return fmt.Errorf("%s %w", filepath.Join(dir, members[i]), ErrInTheWay)
		}
		return write(stage)
	})
}
