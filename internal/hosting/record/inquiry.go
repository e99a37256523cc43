package record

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

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// inquiryHeading tells an inquiry from a search, and gives the version of it and of its answer.
//
// **An inquiry for a history, and its answers,** have their version in the inquiry's first words.
//
//reference:formats Sent
const inquiryHeading = "history 1 "

// An answer ends with the day that brings it to so many days, intervals or bytes read. It then fits a few datagrams, and comes soon.
const mostDays, mostIntervals, mostBytes = 64, 600, 16 << 20

// inquiry asks an agent for the evidence in its files, from the day First to the day Last.
type inquiry struct {
	First, Last string
	// Seen has the prints of files that another agent has read. Most of this one's are the same.
	Seen []uint64
	// Earlier has it read the records that were set aside, of the feeder of that name. With no days, it only lists their feeders.
	Earlier *string `json:",omitempty"`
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
	admits func(head *line, zone int) bool
}

func (v volume) withCopies() []string { return append(copiesIn(v.dir), v.dir) }

// witnessing is an agent's work on one inquiry.
type witnessing struct {
	inquiry
	evidence
	// volume is the one that is being read.
	volume
	pause, tick func()
	// losses are the deployment's and the volumes'.
	losses  []Loss
	endings []Ending
	// buffer goes from one file to the next.
	buffer []byte
	read   []filePrint
	// intervals and bytes count what has been found and read.
	intervals int
	bytes     int64
}

// Testify answers an inquiry from the agent's record and its copies. It calls pause now and then.
func (s Settings) Testify(question []byte, told Keys, pause func()) ([]byte, error) {
	w := &witnessing{evidence: newEvidence(), pause: pause, tick: nowAndThen(pause), losses: slices.Clip(told.Losses), endings: told.Endings}
	if err := json.Unmarshal(question[len(inquiryHeading):], &w.inquiry); err != nil {
		return nil, err
	}
	if w.Earlier == nil {
		return w.testify(testimony{}, volume{s.Dir, s.Zone, told.admits})
	}
	kept, err := earlierVolumes(filepath.Dir(s.Dir))
	if err != nil {
		return nil, err
	}
	return w.testify(testimony{Feeders: slices.Sorted(maps.Keys(kept))}, kept[*w.Earlier]...)
}

func (w *witnessing) testify(answer testimony, volumes ...volume) ([]byte, error) {
	var dirs []string
	for _, v := range volumes {
		dirs = append(dirs, v.withCopies()...)
		for _, loss := range lossesIn(v.dir) {
			w.losses = append(w.losses, loss)
			w.add(claim{Kind: unrecorded, Text: "the record is lost, since it was restored from a backup"}, within(loss.From, loss.To))
		}
	}
	names, err := daysIn(dirs...)
	if err != nil {
		return nil, err
	}
	if len(names) > 0 {
		answer.Earliest = names[0]
	}
	for i, name := range slices.DeleteFunc(names, func(name string) bool { return name < w.First || name > w.Last }) {
		if i >= mostDays || w.intervals >= mostIntervals || w.bytes >= mostBytes {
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
		for _, path := range versions(filepath.Join(dir, name)) {
			err := withFile(path, w.zone, func(f *dayFile) error { return w.readFile(f, name) })
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

func (w *witnessing) readFile(f *dayFile, name string) error {
	sum := w.print(f, name)
	if f.err != nil || slices.Contains(w.Seen, sum) {
		return nil
	}
	w.bytes += f.size
	var forged error
	r := newReading()
	err := f.readPassages(w.tick, func(l *line) { r.take(l.entry) }, func(p *passage) {
		switch unsigned := p.head.Header.Signer == nil; {
		case unsigned || p.signature != nil && w.admits(p.head, w.zone) && p.fits(w.zone, name):
			w.accept(r.finish(), name, unsigned || outlives(w.endings, p.head, dayOf(name)))
		case p.signature != nil && lostKeys(w.losses, p.head.At) && p.fits(w.zone, name):
			w.accept(r.finish(), name, true)
		case p.signature != nil:
			forged = alteredAt(f.Name() + misfit)
		}
		r = newReading()
	})
	if f.altered != "" {
		forged = alteredAt(f.altered)
	}
	if fault := cmp.Or(forged, err); fault != nil {
		w.add(claim{Kind: tampered, Text: fault.Error()}, within(dayOf(name), dayOf(name).Add(dayLength)))
		return nil
	}
	w.Seen, w.read = append(w.Seen, sum), append(w.read, filePrint{name, sum})
	return nil
}

// accept takes what a file says of its own day and of the one before, so that a period does not depend on how many days are asked for.
func (w *witnessing) accept(found evidence, name string, unsigned bool) {
	days := within(dayOf(name).Add(-dayLength), dayOf(name).Add(dayLength))
	for c, all := range found.claims {
		c.Unsigned = unsigned
		for _, during := range all {
			w.add(c, during.clip(days))
		}
		w.intervals += len(all)
	}
	for edition, deed := range found.cancelled {
		if !unsigned {
			w.cancel(edition, deed)
		}
	}
}

func (w *witnessing) print(f *dayFile, name string) uint64 {
	f.buffer = w.buffer
	sum := sha256.New()
	sum.Write([]byte(name))
	for from := int64(0); from < f.size; from += chunkBytes {
		if from > 0 {
			w.pause()
		}
		sum.Write(f.bytes(from, chunkBytes))
	}
	w.buffer = f.buffer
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
