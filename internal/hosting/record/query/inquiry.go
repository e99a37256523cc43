package query

import (
	"bytes"
	"cmp"
	"compress/flate"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// inquiryHeading tells an inquiry from a search, and gives the version of it and of its answer.
//
// **An inquiry for a history, and its answers,** have their version in the inquiry's first words.
//
//reference:formats Sent
const inquiryHeading = "history 1 "

// An answer ends with the day that brings it to so many days, intervals or bytes read. It then fits a few datagrams, and comes soon.
const (
	MostDays      = 64
	mostIntervals = 600
	mostBytes     = 16 << 20
)

// inquiry asks an agent for the evidence in its files, from the day First to the day Last, and in any later one that has a late line.
type inquiry struct {
	First, Last string
	// Seen has the prints of files that another agent has read. Most of this one's are the same.
	Seen []uint64
	// Earlier has it read the records that were set aside, of the feeder of that name. With no days, it only lists their feeders.
	Earlier *string `json:",omitempty"`
	// Actions asks for what people have done, and not for modes and groups.
	Actions bool `json:",omitzero"`
}

// testimony answers an inquiry, up to the day Next if that is set.
type testimony struct {
	Claims    []claimed
	Cancelled map[uint64]node.Deed
	Read      []filePrint
	Next      string
	// Earliest is the first day that the agent has.
	Earliest string
	// Feeders are those whose records it has set aside.
	Feeders []string `json:",omitempty"`
}

type claimed struct {
	claim
	During intervals
}

// filePrint stands for a day's file, by its name and its text.
type filePrint struct {
	Day string
	Sum uint64
}

// IsInquiry reports whether a question is for Testify, and not a search.
func IsInquiry(question []byte) bool { return bytes.HasPrefix(question, []byte(inquiryHeading)) }

// volume is one record's folder, with its zone and what judges its headers' keys.
type volume struct {
	dir    string
	zone   int
	admits func(head *record.Line, zone int) bool
}

func (v volume) withCopies() []string { return append(record.CopiesIn(v.dir), v.dir) }

// witnessing is an agent's work on one inquiry.
type witnessing struct {
	inquiry
	evidence
	// volume is the one that is being read.
	volume
	pause, tick func()
	// losses are the deployment's and the volumes'.
	losses  []record.Loss
	endings []record.Ending
	// buffer goes from one file to the next.
	buffer []byte
	read   []filePrint
	// intervals and bytes count what has been found and read.
	intervals int
	bytes     int64
}

// Testify answers an inquiry from the agent's record and its copies. It calls pause now and then.
func Testify(s record.Settings, question []byte, told record.Keys, pause func()) ([]byte, error) {
	w := &witnessing{evidence: newEvidence(), pause: pause, tick: record.NowAndThen(pause), losses: slices.Clip(told.Losses), endings: told.Endings}
	if err := json.Unmarshal(question[len(inquiryHeading):], &w.inquiry); err != nil {
		return nil, err
	}
	if w.Earlier == nil {
		return w.testify(testimony{}, volume{s.Dir, s.Zone, told.Admits})
	}
	kept, err := earlierVolumes(filepath.Dir(s.Dir))
	if err != nil {
		return nil, err
	}
	return w.testify(testimony{Feeders: slices.Sorted(maps.Keys(kept))}, kept[*w.Earlier]...)
}

func (w *witnessing) testify(answer testimony, volumes ...volume) ([]byte, error) {
	var dirs, late []string
	for _, v := range volumes {
		days, err := record.LateDays(v.dir)
		if err != nil {
			return nil, err
		}
		late = append(late, days...)
		dirs = append(dirs, v.withCopies()...)
		for _, loss := range record.LossesIn(v.dir) {
			w.losses = append(w.losses, loss)
			w.add(claim{Kind: unrecorded, Text: "the record is lost, since it was restored from a backup"}, within(loss.From, loss.To))
		}
	}
	names, err := record.DaysIn(dirs...)
	if err != nil {
		return nil, err
	}
	if len(names) > 0 {
		answer.Earliest = names[0]
	}
	isNeedless := func(name string) bool {
		return w.Last == "" || name < w.First || (name > w.Last && !slices.Contains(late, name))
	}
	for i, name := range slices.DeleteFunc(names, isNeedless) {
		if i >= MostDays || w.intervals >= mostIntervals || w.bytes >= mostBytes {
			answer.Next = name
			break
		}
		for _, w.volume = range volumes {
			if err := w.readDay(name); err != nil {
				return nil, err
			}
		}
	}
	for c, all := range w.claims {
		answer.Claims = append(answer.Claims, claimed{c, all.joined()})
	}
	answer.Cancelled, answer.Read = w.cancelled, w.read
	return answer.pack()
}

func (w *witnessing) readDay(name string) error {
	for _, dir := range w.withCopies() {
		for _, path := range record.Versions(filepath.Join(dir, name)) {
			err := record.WithFile(path, w.zone, func(f *record.DayFile) error { return w.readFile(f, name) })
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

func (w *witnessing) readFile(f *record.DayFile, name string) error {
	sum := w.print(f, name)
	if f.Err != nil || slices.Contains(w.Seen, sum) {
		return nil
	}
	w.bytes += f.Size
	var forged error
	r := newReading(w.Actions)
	err := f.ReadPassages(w.tick, func(l *record.Line) { r.take(l.Entry) }, func(p *record.Passage) {
		switch unsigned := p.Head.Header.Signer == nil; {
		case unsigned || (p.Signature != nil && w.admits(p.Head, w.zone) && p.Fits(w.zone, name)):
			w.accept(r.finish(), name, unsigned || record.Outlives(w.endings, p.Head, record.DayOf(name)))
		case p.Signature != nil && record.LostKeys(w.losses, p.Head.At) && p.Fits(w.zone, name):
			w.accept(r.finish(), name, true)
		case p.Signature != nil:
			forged = record.AlteredAt(f.Name() + record.Misfit)
		}
		r = newReading(w.Actions)
	})
	if f.Altered != "" {
		forged = record.AlteredAt(f.Altered)
	}
	if fault := cmp.Or(forged, err); fault != nil {
		w.add(claim{Kind: tampered, Text: fault.Error()}, within(record.DayOf(name), record.DayOf(name).Add(record.DayLength)))
		return nil
	}
	w.Seen, w.read = append(w.Seen, sum), append(w.read, filePrint{name, sum})
	return nil
}

// accept takes what a file says of its own day and of the one before, so that a period does not depend on how many days are asked for.
func (w *witnessing) accept(found evidence, name string, unsigned bool) {
	days := within(record.DayOf(name).Add(-record.DayLength), record.DayOf(name).Add(record.DayLength))
	for c, all := range found.claims {
		c.Unsigned = unsigned
		for _, during := range all {
			if c.Kind != acted && c.Kind != owed && c.Kind != reportedClosed { // which may be written days later, if its zone had no leader
				during = during.clip(days)
			}
			w.add(c, during)
		}
		w.intervals += len(all)
	}
	for edition, deed := range found.cancelled {
		if !unsigned {
			w.cancel(edition, deed)
		}
	}
}

func (w *witnessing) print(f *record.DayFile, name string) uint64 {
	f.Buffer = w.buffer
	sum := sha256.New()
	sum.Write([]byte(name))
	for from := int64(0); from < f.Size; from += record.ChunkBytes {
		if from > 0 {
			w.pause()
		}
		sum.Write(f.Bytes(from, record.ChunkBytes))
	}
	w.buffer = f.Buffer
	return binary.BigEndian.Uint64(sum.Sum(nil))
}

// packers are reused, since each takes a megabyte.
var packers = sync.Pool{New: func() any {
	packer, _ := flate.NewWriter(nil, flate.DefaultCompression) // the level is valid
	return packer
}}

func (t *testimony) pack() ([]byte, error) {
	var packed bytes.Buffer
	packer := packers.Get().(*flate.Writer)
	defer packers.Put(packer)
	packer.Reset(&packed)
	err := errors.Join(json.NewEncoder(packer).Encode(t), packer.Close())
	return packed.Bytes(), err
}

// put asks an agent.
func (q inquiry) put(ask Ask) (t testimony, err error) {
	text, _ := json.Marshal(q) // it is plain data
	answer := ask(append([]byte(inquiryHeading), text...))
	err = json.NewDecoder(flate.NewReader(bytes.NewReader(answer))).Decode(&t)
	if err == nil && t.Next != "" && t.Next <= q.First {
		err = fmt.Errorf("the answer goes back to %s", t.Next)
	}
	return t, err
}
