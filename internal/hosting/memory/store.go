// Package memory keeps the few facts that a relay's or a site's node must know after a restart.
package memory

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/task"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
)

const (
	// A memory is a folder, which appears with its slots written. So one without readable slots has been lost.
	memoryPrefix = "memory-"
	// memoryRetry paces writes to a disk that fails.
	memoryRetry = time.Second
)

// Store keeps a node.Memory in the node's data folder. Two deployments may share that, since it has a default and
// both have an r0.0. So may two nodes. So a memory is named for its node and its configuration's folder, and follows its owner or its key if that folder is moved.
type Store struct {
	// Failed, if set, is told off the loop of each failure to write or to tend the memory.
	Failed func(error)

	folder, owner string
	// writer is the process's, or nil. slots is open from the first write that works.
	writer *disk.Writer
	slots  atomic.Pointer[disk.Store]
	// head is what comes before the facts in a blob, under headKey.
	head    []byte
	headKey keys.Point
	// unread is why Load could not tell what is stored. Nothing is written over that.
	unread error
	// absent is set from when Load found no memory until this store has made one.
	absent bool

	writing sync.WaitGroup
	closed  chan struct{}
	close   func()
	failing bool
}

// New returns a node's store, and reads nothing yet. writer may be nil.
func New(c *nodeconfig.Config, writer *disk.Writer) (*Store, error) {
	home, homeErr := filepath.Abs(c.Dir)
	data, dataErr := filepath.Abs(c.Data)
	digest, closed := sha256.Sum256([]byte(filepath.Join(home, c.Node.String()))), make(chan struct{})
	s := &Store{folder: filepath.Join(data, fmt.Sprintf("%s%x", memoryPrefix, digest[:6])), writer: writer, closed: closed, close: sync.OnceFunc(func() { close(closed) })}
	if c.Deployment != "" {
		s.owner = fmt.Sprint(c.Deployment, "/", c.Node)
	}
	return s, errors.Join(homeErr, dataErr)
}

// KeepPass puts a pass in the memory of a stopped relay's node, or with relay.NoPass takes the last one out. A memory that is damaged is replaced.
func KeepPass(c *nodeconfig.Config, pass uint64) error {
	_, err := SwapPass(c, relay.NoPass, pass)
	return err
}

// SwapPass is KeepPass, and reports whether the memory had a certain pass before.
func SwapPass(c *nodeconfig.Config, last, pass uint64) (had bool, _ error) {
	s, err := New(c, nil)
	if err != nil {
		return false, err
	}
	defer s.Finish()
	var key keys.Point
	if own, err := keys.Load(c.Key, c.Node); err == nil { // commissioning does not need it
		key = own.Public().Exchange
	}
	_ = files.Patiently(func() error { return s.Retry(key) }) // the write below refuses a memory that is still unread
	facts, _ := s.Load(key)
	memory := node.NewMemory(facts, false, func(edited map[node.Fact]uint64) { facts = edited })
	had = relay.Trusts(memory, last)
	relay.Trust(memory, pass)
	memory.Flush()
	return had, s.put(key, facts)
}

// Load returns no facts and no error if nothing was ever stored. After files.ErrUnread, every write fails.
func (s *Store) Load(key keys.Point) (map[node.Fact]uint64, error) {
	facts, err := s.load(key)
	if errors.Is(err, files.ErrUnreadable) { // its disk may be away as a whole, which only Retry can rule out
		err = files.Unread(s.folder, err)
	}
	s.unread = nil
	if errors.Is(err, files.ErrUnread) {
		s.unread = err
	}
	return facts, err
}

// Retry is Load for a node that runs without its memory. It sets a file that is unreadable aside, which the node's next start then finds lost.
func (s *Store) Retry(key keys.Point) error {
	_, err := s.load(key)
	if errors.Is(err, files.ErrUnreadable) {
		return s.setUnreadableAside()
	}
	return err
}

// Unread reports whether Load could not tell what is stored. s may be nil.
func (s *Store) Unread() bool { return s != nil && s.unread != nil }

func (s *Store) load(key keys.Point) (map[node.Fact]uint64, error) {
	there, err := files.Exists(s.folder)
	if err != nil {
		return nil, err
	}
	s.absent = !there
	if s.absent {
		return s.findMoved(key)
	}
	stored, err := s.readMemory(s.folder)
	if !s.owns(stored, key) { // the machine has served another deployment, whose terms may be higher
		maps.DeleteFunc(stored.Facts, func(fact node.Fact, _ uint64) bool { return fact.IsOfALog() })
	}
	return stored.Facts, err
}

// findMoved looks for the node's memory under another name. Any that is unread may be it.
func (s *Store) findMoved(key keys.Point) (_ map[node.Fact]uint64, unread error) {
	data := filepath.Dir(s.folder)
	entries, err := os.ReadDir(data)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
		return nil, files.Unread(data, err)
	}
	for _, entry := range entries {
		if !strings.HasPrefix(entry.Name(), memoryPrefix) {
			continue
		}
		other := filepath.Join(data, entry.Name())
		stored, err := s.readMemory(other)
		if err == nil && s.owns(stored, key) {
			if os.Rename(other, s.folder) != nil {
				s.folder = other
			}
			s.absent = false
			return stored.Facts, nil
		}
		// One that the node has no right to read is another user's.
		if errors.Is(err, files.ErrUnread) && !errors.Is(err, fs.ErrPermission) {
			unread = err
		}
	}
	return nil, unread
}

func (s *Store) owns(stored storedMemory, key keys.Point) bool {
	return stored.Key == key || s.owner != "" && stored.Owner == s.owner
}

// Write does not wait. It tells done, off the loop, whether the facts are on disk.
func (s *Store) Write(id node.ID, key keys.Point, facts map[node.Fact]uint64, done func(worked bool)) {
	s.writing.Add(1)
	end := func(err error) {
		defer s.writing.Done()
		if err == nil {
			s.failing = false
			done(true)
			return
		}
		s.writing.Go(func() {
			s.rest(id, err)
			done(false)
		})
	}
	slots := s.slots.Load()
	shared := s.writer != nil && slots != nil
	if !shared || !slots.Submit(s.encode(key, facts), end) {
		go func() { end(task.Catch(func() error { return s.put(key, facts) })) }()
	}
}

// rest takes its time after a write that failed.
func (s *Store) rest(id node.ID, err error) {
	if !s.failing {
		slog.Error("the data folder cannot be written, so a restart would forget what this node has seen", "node", id, "error", err)
	}
	s.failing = true
	s.tell(err)
	select {
	case <-time.After(memoryRetry):
	case <-s.closed:
	}
}

func (s *Store) tell(err error) {
	if err != nil && s.Failed != nil {
		s.Failed(err)
	}
}

// Finish waits for a write that is under way, and for no retry.
func (s *Store) Finish() {
	if s != nil {
		s.close()
		s.writing.Wait()
		s.closeSlots()
	}
}
