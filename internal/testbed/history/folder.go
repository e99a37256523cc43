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
	// UsageFile is what each kind of process used, in a run on real processes.
	UsageFile = "usage.json"
	// SeedsFile is the sum of a run of several seeds. The folder then has the whole run of the first seed that failed, or else of
	// the first.
	SeedsFile = "seeds.json"
	// PreparedFile is a run that is prepared for several machines.
	PreparedFile = "run.json"
)

// ErrInTheWay says that a run's folder holds something that no run wrote.
var ErrInTheWay = errors.New("is in the way, and is not from an earlier run: choose another --out")

// Replace has write fill an empty folder, whose files then replace those of the run in dir, all or
// none. more names other files that the run owns.
//
// A folder's last run is replaced only by a whole new one. A folder that has a grid or a plan but no run is refused, and so is
// one whose run holds an input of the new one.
//
//reference:history Files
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
