package disk

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/files"
)

// A ticket in a store's slot says that its last blob is in a Writer. Whoever reads the store, in any process, follows the
// ticket, and so finds the last blob that was confirmed, or knows that it may be lost. That rests on three rules:
//
//   - A ticket is on disk in the writer before it is in a slot. So a writer that lacks it has lost it.
//   - The writer keeps a ticket's last blob until the slots are known to name another ticket, or none.
//   - A write with another ticket or none begins only after the old one has had its last answer.
type ticket struct {
	// number is 0 for no ticket. serial is that of the slot's blob, among the writes under the ticket.
	number, serial uint64
	// writer is the writer's folder. It starts at the store's, so that the two can be moved together.
	writer string
}

const ticketHead = 8 + 8 + 2

func (t ticket) encode() []byte {
	head := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, t.number), t.serial)
	return append(binary.BigEndian.AppendUint16(head, uint16(len(t.writer))), t.writer...)
}

// cutTicket splits the content of a slot that has a ticket.
func cutTicket(content []byte) (t ticket, blob []byte, err error) {
	if len(content) >= ticketHead {
		t.number, t.serial = binary.BigEndian.Uint64(content), binary.BigEndian.Uint64(content[8:])
		if end := ticketHead + int(binary.BigEndian.Uint16(content[16:])); end <= len(content) {
			t.writer = string(content[ticketHead:end])
			return t, content[end:], nil
		}
	}
	return ticket{}, nil, errors.New("the stored state's ticket is cut short")
}

// redeem follows the ticket of the slots in dir.
func (f *Found) redeem(dir string, r *Reader) error {
	if f.ticket.number == 0 {
		return nil
	}
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	folder := filepath.Join(dir, f.ticket.writer)
	last, found, err := r.find(folder, f.ticket)
	if errors.Is(err, errLaterVersion) || errors.Is(err, files.ErrUnread) {
		return fmt.Errorf("%s: %w", folder, err)
	}
	older := last.serial < f.ticket.serial
	if found && !older {
		f.Blob = last.blob
	}
	// The two folders of a running machine are copied one after the other, so either copy may be the older.
	bothCopied := last.trust == trustCopied && f.Copied()
	sure := found && (bothCopied || (last.trust == trustWhole && !older))
	if !sure {
		f.Lost = fmt.Errorf("its last writes were in %s, which is missing, damaged or old", folder)
	}
	return nil
}

// find asks the process's writer only if it is the ticket's.
func (r *Reader) find(folder string, t ticket) (last entry, found bool, err error) {
	if r.writer != nil && r.writer.Dir() == folder {
		if last, found = r.writer.find(t.number); found { // or else the folder may have been mounted since its last flush
			return last, true, nil
		}
	}
	// Only a folder that is in use can have gone on since, and that is whole.
	if last, found = r.read[folder][t.number]; found && (last.serial >= t.serial || last.trust != trustWhole) {
		return last, true, nil
	}
	all, err := readEntries(folder)
	if r.read == nil {
		r.read = map[string]map[uint64]entry{}
	}
	r.read[folder] = all
	last, found = all[t.number]
	return last, found, err
}

// Submit is Write without the wait, if the store has a ticket that takes the blob. The writer then keeps the blob, and
// calls done, which must not block, after the sync. Submit itself never waits for the disk.
func (s *Store) Submit(blob []byte, done func(error)) (taken bool) {
	a := s.account.Load()
	if a == nil {
		return false
	}
	return s.writer.put(a, blob, func(err error) {
		if err != nil || !s.precious || s.seemsAttached() {
			done(err)
			return
		}
		go func() { done(s.Tend()) }() // without the slots, nothing would lead a restart to this blob
	})
}

// seemsAttached is attached for the writer's goroutine, which must not wait for one store.
func (s *Store) seemsAttached() bool {
	if !s.writing.TryLock() {
		return false
	}
	defer s.writing.Unlock()
	return s.attached()
}

// writeOwn writes a blob to the store's own slots, under a new ticket if it can have one.
func (s *Store) writeOwn(blob []byte) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.recall()
	if err := s.checkBlank(); err != nil { // first, or the writer would forget that state's account
		return err
	}
	a, t := s.enrol(blob)
	err := s.commit(t, blob)
	switch {
	case a != nil && err == nil:
		s.account.Store(a)
	case a != nil:
		s.writer.shut(a)
	}
	return err
}

// enrol gets no ticket unless it is known which one the slots name, or failed writes would pile accounts up.
func (s *Store) enrol(blob []byte) (*Account, ticket) {
	if s.writer == nil || s.closed || s.folder == nil || s.unsure {
		return nil, ticket{}
	}
	dir, dirErr := filepath.Abs(s.dir)
	path, pathErr := filepath.Rel(dir, s.writer.Dir())
	if dirErr != nil || pathErr != nil {
		return nil, ticket{}
	}
	s.writer.forget(s.name, s.ticket.number)
	t := ticket{number: rand.Uint64() | 1, serial: 1, writer: path}
	a := s.writer.enrol(s.name, t.number, bytes.Clone(blob))
	if a == nil {
		return nil, ticket{}
	}
	return a, t
}

// commit writes the slots, with a ticket or none. After a failure the next write goes to them too, and so reports it.
func (s *Store) commit(t ticket, blob []byte) error {
	if s.closed {
		return os.ErrClosed
	}
	if err := s.checkBlank(); err != nil {
		return err
	}
	keepsTicket := t.number != 0 && t.number == s.ticket.number // its first commit forgot the others
	s.ticket = t
	var err error
	s.gate.Pass(func() { err = s.replace(blob) })
	s.unsure, s.blank = err != nil, s.blank && (err != nil || !s.precious)
	switch {
	case err != nil:
		s.recall()
	case s.writer != nil && !keepsTicket:
		s.writer.forget(s.name, t.number)
	}
	return err
}

// recall has the store's ticket take no more writes, and notes the last that it took.
func (s *Store) recall() {
	if a := s.account.Swap(nil); a != nil {
		s.last = bytes.Clone(s.writer.shut(a).blob)
	}
}

// refresh writes the last blob to the slots. It keeps its ticket, if that still takes writes.
func (s *Store) refresh() error {
	if a := s.account.Load(); a != nil {
		if last, open := s.writer.latest(a); open {
			return s.commit(ticket{number: last.ticket, serial: last.serial, writer: s.ticket.writer}, last.blob)
		}
	}
	s.recall()
	return s.commit(ticket{}, s.last)
}

// Settle brings the slots up to date with the writer, so that the folder alone is never much older than the store.
// It gives up a ticket whose writer fails.
func (s *Store) Settle() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	a := s.account.Load()
	if a == nil {
		return nil
	}
	if last, open := s.writer.latest(a); open && last.serial == s.ticket.serial {
		return nil
	}
	return s.refresh()
}

// Leave makes the folder whole by itself, for an owner that stops. If that fails, the ticket still holds.
func (s *Store) Leave() error {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.recall()
	if s.ticket.number == 0 || len(s.last) == 0 {
		return nil
	}
	return s.refresh()
}
