package memory

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/task"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
)

// A memory's folder is a disk.Store, so storing facts overwrites one slot and takes one sync.
//
// Version 1 kept them in firstMemoryFile. While that is there it is the memory, whatever the slots hold. It is
// removed once they have been written, and before any write counts as done. So an upgrade may be cut short at any step.
const (
	memoryVersion   = 2
	firstMemoryFile = "facts.json"
)

// storedMemory is the blob in a slot.
type storedMemory struct {
	Version int `json:"version"`
	// Key is the node's, as of the last write.
	Key keys.Point `json:"key"`
	// Owner names the node and its deployment, if that has a name.
	Owner  string               `json:"owner,omitempty"`
	Facts  map[node.Fact]uint64 `json:"facts"`
	Ticket earlierTicket        `json:"ticket,omitzero"`
}

// readMemory changes nothing, since the folder may be another node's.
func (s *Store) readMemory(folder string) (storedMemory, error) {
	stored, copied, err := readFirstVersion(folder)
	if errors.Is(err, fs.ErrNotExist) {
		stored, copied, err = s.readSlots(folder)
	}
	if err == nil {
		stored, err = stored.redeem(folder, copied)
	}
	if err != nil {
		return storedMemory{}, fmt.Errorf("%s: %w", folder, err)
	}
	if copied {
		relay.Transplant(stored.Facts)
	}
	return stored, nil
}

func (s *Store) readSlots(folder string) (stored storedMemory, copied bool, err error) {
	found, err := disk.ReadIn(s.writer, folder)
	if err != nil {
		return stored, false, err
	}
	if err := found.Unreadable(); err != nil {
		return stored, false, err
	}
	if found.Damaged() || len(found.Blob) == 0 {
		return stored, false, errors.New("a slot is corrupt or missing")
	}
	if found.Lost != nil && !found.Copied() { // a copy may be old in any case
		return stored, false, found.Lost
	}
	stored, err = decodeMemory(found.Blob)
	return stored, found.Copied(), err
}

func (s *Store) setUnreadableAside() error {
	first := filepath.Join(s.folder, firstMemoryFile)
	if _, err := files.ReadFromDisk(first); !errors.Is(err, fs.ErrNotExist) {
		return cmp.Or(files.KeepUnreadable(first, err), err)
	}
	slots, _, err := disk.OpenSmall(s.writer, filepath.Base(s.folder), s.folder)
	if err != nil {
		return files.Unread(s.folder, err)
	}
	return slots.Close()
}

func decodeMemory(blob []byte) (stored storedMemory, err error) {
	err = files.DecodeJSON(blob, &stored)
	return stored, stored.check(memoryVersion, err)
}

func (m *storedMemory) encode() []byte {
	blob, _ := json.Marshal(m) //nolint:errchkjson // none of its fields can fail
	return blob
}

// encode writes a storedMemory without reflection, since each move waits for it. There is one write at a time.
func (s *Store) encode(key keys.Point, facts map[node.Fact]uint64) []byte {
	if s.head == nil || key != s.headKey {
		empty := storedMemory{Version: memoryVersion, Key: key, Owner: s.owner, Facts: map[node.Fact]uint64{}}
		s.head, s.headKey = bytes.TrimSuffix(empty.encode(), []byte("}}")), key
	}
	const usualFact = 48
	blob := append(make([]byte, 0, len(s.head)+usualFact*len(facts)), s.head...)
	for fact, value := range facts {
		if len(blob) > len(s.head) {
			blob = append(blob, ',')
		}
		blob = strconv.AppendUint(append(appendName(blob, fact), ':'), value, 10)
	}
	return append(blob, "}}"...)
}

func appendName(blob []byte, fact node.Fact) []byte {
	if needsEscape := func(r rune) bool { return r < ' ' || r > '~' || r == '"' || r == '\\' }; strings.ContainsFunc(string(fact), needsEscape) {
		quoted, _ := json.Marshal(fact) //nolint:errchkjson // a string cannot fail
		return append(blob, quoted...)
	}
	return append(append(append(blob, '"'), fact...), '"')
}

func readFirstVersion(folder string) (stored storedMemory, copied bool, err error) {
	var first struct {
		storedMemory
		// Inode is the folder's.
		Inode uint64 `json:"inode"`
	}
	err = files.ReadStoredJSON(filepath.Join(folder, firstMemoryFile), &first)
	var stat syscall.Stat_t
	if unseen := syscall.Stat(folder, &stat); err == nil && unseen != nil {
		return stored, false, files.Unread(folder, unseen)
	}
	return first.storedMemory, first.Inode != 0 && first.Inode != stat.Ino, first.check(1, err)
}

// check names another version as the cause, ahead of what decoding made of it.
func (m *storedMemory) check(version int, decoding error) error {
	if m.Version != version && (decoding == nil || m.Version != 0) {
		return fmt.Errorf("version is %d, and this build reads %d", m.Version, version)
	}
	return decoding
}

// put returns once the facts are on disk.
func (s *Store) put(key keys.Point, facts map[node.Fact]uint64) error {
	if s.unread != nil {
		return s.unread
	}
	defer s.turn()()
	if slots := s.slots.Load(); slots != nil {
		return slots.Write(s.encode(key, facts))
	}
	return s.openWith(s.encode(key, facts))
}

// turn waits for the memory's turn at its own slots, and returns what ends it.
func (s *Store) turn() (end func()) {
	if s.writer == nil {
		return func() {}
	}
	return s.writer.Turn()
}

// openWith opens the slots and writes a blob. It makes the folder, or upgrades it, if need be.
func (s *Store) openWith(blob []byte) error {
	open := s.reopen
	switch there, err := files.Exists(s.folder); {
	case err != nil:
		return err
	case !there:
		open = s.create
	case s.absent:
		return fmt.Errorf("%s: %w", s.folder, disk.ErrAppeared)
	}
	slots, err := open(blob)
	if err != nil {
		return err
	}
	s.slots.Store(slots)
	go s.tend(slots)
	return nil
}

func (s *Store) reopen(blob []byte) (*disk.Store, error) {
	folder := s.folder
	return s.startSlots(folder, blob, func(*disk.Store) error {
		if err := os.Remove(filepath.Join(folder, firstMemoryFile)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return files.Sync(folder)
	})
}

// looksPerSettling spaces out the writes to a memory's own slots. Each takes a sync, and only a copy of that folder alone needs it.
const looksPerSettling = 12

// tend settles what waits in the writer. It also keeps a backup program, or a removal, from costing the node its memory at the next start.
func (s *Store) tend(slots *disk.Store) {
	// Nodes start together, and must not all come to the disk together.
	look := time.NewTimer(toTending(time.Second + rand.N(disk.TendEvery-time.Second)))
	defer look.Stop()
	var tending task.Chore
	for turn := rand.N(looksPerSettling); ; {
		select {
		case <-look.C:
			putOff := tending.GivesWay(time.Now(), s.writer != nil && s.writer.Busy())
			if putOff {
				look.Reset(toTending(tendingsApart + rand.N(time.Second)))
				continue
			}
			if turn%looksPerSettling == 0 {
				_ = slots.Settle() // the next write reports it
			}
			turn++
			s.tell(slots.Tend()) // the next look tries again
			look.Reset(toTending(disk.TendEvery))
		case <-s.closed:
			return
		}
	}
}

// closeSlots leaves a stopped node's memory whole in its own folder.
func (s *Store) closeSlots() {
	if slots := s.slots.Swap(nil); slots != nil {
		defer s.turn()()
		_ = errors.Join(slots.Leave(), slots.Tend(), slots.Close()) // every write that counts has been synced
	}
}

// create has the folder appear with a blob in it.
func (s *Store) create(blob []byte) (*disk.Store, error) {
	folder := s.folder
	data := filepath.Dir(folder)
	draft := filepath.Join(data, "."+filepath.Base(folder))
	if os.Mkdir(data, 0o700) == nil { // otherwise it is there, or is made below
		if err := handOver(filepath.Dir(data), data); err != nil {
			return nil, err
		}
	}
	if err := errors.Join(os.RemoveAll(draft), os.MkdirAll(draft, 0o700)); err != nil {
		return nil, err
	}
	if err := handOver(data, draft); err != nil {
		return nil, err
	}
	return s.startSlots(draft, blob, func(slots *disk.Store) error {
		if err := slots.Rename(folder); err != nil {
			return err
		}
		s.absent = false
		return errors.Join(files.Sync(data), files.Sync(filepath.Dir(data)))
	})
}

// startSlots returns slots that have a blob, once a last step has worked too.
func (s *Store) startSlots(folder string, blob []byte, finish func(*disk.Store) error) (*disk.Store, error) {
	slots, _, err := disk.OpenSmall(s.writer, filepath.Base(s.folder), folder)
	if err != nil {
		return nil, err
	}
	// Before the write, since a later change of owner would make the slots look like a copy.
	if err = handOver(folder, filepath.Join(folder, disk.SlotFile(0)), filepath.Join(folder, disk.SlotFile(1))); err == nil {
		err = slots.Write(blob)
	}
	if err == nil {
		err = finish(slots)
	}
	if err != nil {
		return nil, errors.Join(err, slots.Close())
	}
	return slots, nil
}

// handOver gives what root has made in a folder to that folder's owner. Root may commission a relay whose node runs as another user.
func handOver(folder string, paths ...string) error {
	var owner syscall.Stat_t
	if err := syscall.Stat(folder, &owner); err != nil {
		return &fs.PathError{Op: "stat", Path: folder, Err: err}
	}
	if os.Geteuid() != 0 || owner.Uid == 0 {
		return nil
	}
	for _, path := range paths {
		if err := os.Lchown(path, int(owner.Uid), int(owner.Gid)); err != nil {
			return err
		}
	}
	return nil
}

const tendingsApart = 250 * time.Millisecond

// tendingOffset keeps processes that share a disk from coming to it together.
var tendingOffset = rand.N(tendingsApart)

// toTending shortens a wait of seconds a little, so that memories which are due at about the same time share a wake-up.
func toTending(wait time.Duration) time.Duration {
	now := time.Now().Add(tendingOffset)
	return now.Add(wait).Truncate(tendingsApart).Sub(now)
}
