package service

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/hosting/disk"
)

// A ticket in a memory's slots says that later facts may wait in its process's disk.Writer. Those carry the same ticket.
// Facts that go straight to the slots get a new ticket or none, which voids whatever waited. So whoever reads the
// memory, in any process, finds the last facts that were confirmed, or knows that they are lost.
type ticket struct {
	// Writer is the writer's folder. It starts at the memory's, so that the two can be moved together.
	Writer string `json:"writer"`
	Series uint64 `json:"series"`
	Name   string `json:"name"`
	Number uint64 `json:"number"`
}

// newTicket returns none if the process has no writer.
func (s *memoryStore) newTicket() (ticket, error) {
	if s.writer == nil {
		return ticket{}, nil
	}
	path, err := filepath.Rel(s.folder, s.writer.Dir())
	return ticket{Writer: path, Series: s.writer.Series(), Name: s.name(), Number: rand.Uint64()}, err
}

func (s *memoryStore) name() string { return filepath.Base(s.folder) }

// redeem returns the facts that wait under the ticket of those in a folder's slots, or else those themselves.
// A copy may be old in any case, so it does not need the writer's folder.
func (s *memoryStore) redeem(folder string, stored storedMemory, copied bool) (storedMemory, error) {
	if stored.Ticket == (ticket{}) {
		return stored, nil
	}
	dir := filepath.Join(folder, stored.Ticket.Writer)
	blob, err := s.findWaiting(dir, stored.Ticket)
	if err != nil && !copied {
		return storedMemory{}, fmt.Errorf("its last facts were in %s: %w", dir, err)
	}
	if blob == nil {
		return stored, nil
	}
	return stored.after(blob)
}

// findWaiting returns what it can read even if later facts may have been lost, which is then its error.
func (s *memoryStore) findWaiting(dir string, t ticket) ([]byte, error) {
	find := s.writer.Find
	if s.writer == nil || s.writer.Dir() != dir {
		waiting, err := disk.ReadWaiting(dir)
		if err != nil {
			return nil, err
		}
		find = waiting.Find
	}
	blob, sure := find(t.Name, t.Series)
	if !sure {
		return blob, errors.New("that is missing, damaged or a copy")
	}
	return blob, nil
}

// settle moves the facts that wait in the writer to the memory's own slots. They keep their ticket.
func (s *memoryStore) settle() {
	s.own.Lock()
	defer s.own.Unlock()
	if s.written.Ticket == (ticket{}) || s.slots == nil {
		return
	}
	blob, _ := s.writer.Find(s.name(), s.written.Ticket.Series)
	if blob == nil {
		return
	}
	stored, err := s.written.after(blob)
	if err == nil {
		err = s.slots.Write(stored.encode())
	}
	if err != nil {
		s.ticket.Store(nil) // so the next write goes to the slots, and reports it
		return
	}
	s.written = stored
	s.writer.Drop(s.name(), blob)
}

// giveUpTicket leaves a stopped node's memory whole in its own folder. If that fails, the ticket still holds.
func (s *memoryStore) giveUpTicket() {
	s.own.Lock()
	defer s.own.Unlock()
	if s.written.Ticket == (ticket{}) || s.slots == nil {
		return
	}
	if last, err := s.redeem(s.folder, s.written, false); err == nil {
		last.Ticket = ticket{}
		_ = s.writeSlots(last)
	}
}
