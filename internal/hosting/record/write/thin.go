package write

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
)

const (
	// thinAfter is how long after its end a day is thinned. By then its copies are whole.
	thinAfter = 10 * time.Minute
	// Zones take turns, thinTurn apart, since they share machines. A zone's agents all thin at once, so that their files go on matching.
	thinTurns, thinTurn = 1200, 3 * time.Second
)

// Thin takes the needless marks out of the days that have ended, in the agent's own record and in its copies. It does that once a day,
// and calls pause now and then. It belongs to the goroutine of the agent's Copier, and waits for the disk.
func (r *Recorder) Thin(now time.Time, pause func()) (err error) {
	s := r.settings
	present := now.Add(-thinAfter - time.Duration(s.Zone%thinTurns)*thinTurn).UTC().Truncate(record.DayLength)
	if present.Equal(r.thinned) {
		return nil
	}
	r.thinned = present
	for _, dir := range append(record.CopiesIn(s.Dir), s.Dir) {
		names, _ := record.Days(dir) // the copier and the recorder report such a folder
		past, _ := slices.BinarySearch(names, present.Format(record.FileLayout))
		for _, name := range names[:past] {
			noteLate := func() error { return record.NoteLate(s.Dir, name) } // so that it outlasts the disk of that day's leader
			for _, path := range record.Versions(filepath.Join(dir, name)) {
				r.disk.Lock() // by a wrong clock, the day may be one that is still written
				err = errors.Join(err, record.WithFile(path, s.Zone, func(f *record.DayFile) error { return makeThin(f, pause, noteLate) }))
				r.disk.Unlock()
			}
		}
	}
	return err
}

// makeThin leaves alone a file that an earlier release began, and one that shows an edit or damage.
func makeThin(f *record.DayFile, pause func(), noteLate func() error) error {
	if first := f.FirstHeader(); first.Thin || first.Signer == nil {
		return nil
	}
	return files.Stream(f.Name(), files.Secret, func(out io.Writer) error {
		var offset int64
		write := func(l *record.Line) {
			n, _ := out.Write(l.Text(offset)) // Stream returns the error
			offset += int64(n)
		}
		var kept []*record.Line
		late := false
		keep := func(l *record.Line) { kept, late = append(kept, &record.Line{Body: l.Body}), late || l.Late }
		err := f.ReadPassages(record.NowAndThen(pause), keep, func(p *record.Passage) {
			if len(kept) > 0 {
				kept[len(kept)-1].Signature = p.Signature
			}
			for _, l := range slices.Concat([]*record.Line{thinHead(p.Head)}, kept, p.Unsigned) {
				write(l)
			}
			kept = nil
		})
		if err == nil && f.Altered != "" {
			return record.AlteredAt(f.Altered)
		}
		if err == nil && late {
			return noteLate()
		}
		return err
	})
}

func thinHead(head *record.Line) *record.Line {
	thin := *head.Header
	thin.Thin = true
	object, _ := json.Marshal(&record.Entry{At: head.At, Header: &thin}) // it was read from JSON
	return &record.Line{Body: bytes.TrimSuffix(object, []byte("}"))}
}
