package record

import (
	"errors"
	"io/fs"
	"path/filepath"
	"syscall"
)

// Highest returns the highest term or epoch in the last day of a record and of its copies, which
// show that a zone has run though its log may be lost. It is 0 if there is no record, and at least 1
// if there is one that cannot be read.
func Highest(dir string, zone int) (highest uint64) {
	for _, dir := range append(CopiesIn(dir), dir) {
		names, err := Days(dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
			highest = max(highest, 1) // the zone may have run, and must then begin held
		}
		if len(names) > 0 {
			highest = max(highest, 1)
			_ = WithFile(filepath.Join(dir, names[len(names)-1]), zone, func(f *DayFile) error {
				return f.ReadSpans(f.Whole(), func(e *Entry, _ int64) {
					highest = max(highest, e.Term)
					if e.Certified != nil {
						highest = max(highest, e.Certified.Epoch)
					}
				})
			})
		}
	}
	return highest
}
