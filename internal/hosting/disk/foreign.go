package disk

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/epochrelay/epochrelay/internal/files"
)

// ForeignFolder keeps what a store's folder held that was a stranger's. The alarm stands until a person removes it.
const ForeignFolder = "foreign"

// SetAside moves a stranger's things out of the folder, and keeps its blob beside them. The slots
// are then empty. It can be cut short and given again.
func (s *Store) SetAside(blob []byte, names ...string) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	s.recall()
	s.last = nil
	if err := os.MkdirAll(s.path(ForeignFolder), 0o700); err != nil {
		return err
	}
	if s.aside == "" {
		made, err := os.MkdirTemp(s.path(ForeignFolder), "")
		if err != nil {
			return err
		}
		s.aside = made
	}
	aside := s.aside
	if len(blob) > 0 {
		if err := files.Replace(filepath.Join(aside, SlotFile(1)), Encode(1, blob), files.Secret); err != nil {
			return err
		}
	}
	for _, name := range names {
		if err := os.Rename(s.path(name), filepath.Join(aside, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	if err := errors.Join(files.Sync(aside), files.Sync(s.path(ForeignFolder)), files.Sync(s.dir)); err != nil {
		return err
	}
	s.doubt = "it was a stranger's" // so that both slots are written
	err := s.commit(ticket{}, nil)
	if err == nil {
		s.aside = ""
	}
	return err
}

// Rescue moves each lot that was set aside with something of a name into another folder, which no alarm is about.
// It can be cut short and given again.
func (s *Store) Rescue(name, to string) error {
	lots, err := os.ReadDir(s.path(ForeignFolder))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) {
		return nil
	}
	for _, lot := range lots {
		from := filepath.Join(s.path(ForeignFolder), lot.Name())
		if _, missing := os.Stat(filepath.Join(from, name)); missing == nil {
			err = errors.Join(err, os.MkdirAll(s.path(to), 0o700), os.Rename(from, filepath.Join(s.path(to), lot.Name())), files.Sync(s.path(to)), files.Sync(s.dir))
		}
	}
	return err
}

// HasForeign reports whether something has been set aside, and no person has yet removed it.
// Any goroutine may call it. It fails with files.ErrUnread.
func (s *Store) HasForeign() (bool, error) { return files.Exists(s.path(ForeignFolder)) }
