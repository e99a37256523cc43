package disk

import (
	"errors"
	"fmt"
	"os"
)

// ErrAppeared says that a store found nothing when it was opened, and its folder now has a state. A disk may have been mounted late.
// The store writes nothing more, so that its owner can start again from that state.
var ErrAppeared = errors.New("a stored state has appeared since the node started without one")

// checkBlank returns ErrAppeared if it is due. An agent that has written is beyond that: it has recovered from the others, and may have acknowledged more.
func (s *Store) checkBlank() error {
	if !s.blank || s.appeared != nil || s.inItsFolder() {
		return s.appeared
	}
	found, err := s.read()
	if err != nil {
		return err
	}
	own := found.newest().stat.Dev == s.device && found.newest().stat.Ino == s.inodes[SlotOf(found.number)]
	if len(found.Blob) > 0 && !own && !found.Copied() {
		s.appeared = fmt.Errorf("%s: %w", s.dir, ErrAppeared)
	}
	return s.appeared
}

func (s *Store) inItsFolder() bool {
	if s.folder == nil {
		return false
	}
	held, heldErr := s.folder.Stat()
	named, namedErr := os.Stat(s.dir)
	return heldErr == nil && namedErr == nil && os.SameFile(held, named)
}
