package record

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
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
	present := now.Add(-thinAfter - time.Duration(s.Zone%thinTurns)*thinTurn).UTC().Truncate(dayLength)
	if present.Equal(r.thinned) {
		return nil
	}
	r.thinned = present
	for _, dir := range append(copiesIn(s.Dir), s.Dir) {
		names, _ := days(dir) // the copier and the recorder report such a folder
		past, _ := slices.BinarySearch(names, present.Format(fileLayout))
		for _, name := range names[:past] {
			for _, path := range versions(filepath.Join(dir, name)) {
				r.disk.Lock() // by a wrong clock, the day may be one that is still written
				err = errors.Join(err, withFile(path, s.Zone, func(f *dayFile) error { return f.makeThin(pause) }))
				r.disk.Unlock()
			}
		}
	}
	return err
}

// makeThin leaves alone a file that an earlier release began, and one that shows an edit or damage.
func (f *dayFile) makeThin(pause func()) error {
	if first := f.firstHeader(); first.Thin || first.Signer == nil {
		return nil
	}
	return files.Stream(f.Name(), files.Secret, func(out io.Writer) error {
		var offset int64
		write := func(l *line) {
			n, _ := out.Write(l.text(offset)) // Stream returns the error
			offset += int64(n)
		}
		var kept []*line
		err := f.readPassages(nowAndThen(pause), func(l *line) { kept = append(kept, &line{body: l.body}) }, func(p *passage) {
			if len(kept) > 0 {
				kept[len(kept)-1].signature = p.signature
			}
			for _, l := range slices.Concat([]*line{thinHead(p.head)}, kept, p.unsigned) {
				write(l)
			}
			kept = nil
		})
		if err == nil && f.altered != "" {
			return alteredAt(f.altered)
		}
		return err
	})
}

func thinHead(head *line) *line {
	thin := *head.Header
	thin.Thin = true
	object, _ := json.Marshal(&entry{At: head.At, Header: &thin}) // it was read from JSON
	return &line{body: bytes.TrimSuffix(object, []byte("}"))}
}

// longestHeader is far more than one takes.
const longestHeader = 1 << 10

// firstHeader is empty if the file does not begin with one.
func (f *dayFile) firstHeader() header {
	text, _, _ := bytes.Cut(bytes.TrimLeft(f.bytes(0, longestHeader), "\n"), []byte("\n"))
	if e, err := decodeLine(text); err == nil && e.Header != nil {
		return *e.Header
	}
	return header{}
}
