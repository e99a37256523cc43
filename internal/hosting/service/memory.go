package service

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
	"syscall"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
)

const (
	// A memory is a folder, which appears with its file in it. So one without a readable file has been lost.
	memoryPrefix  = "memory-"
	memoryFile    = "facts.json"
	memoryVersion = 1
	// memoryRetry paces writes to a disk that fails.
	memoryRetry = time.Second
)

// storedMemory is the file's format.
type storedMemory struct {
	Version int `json:"version"`
	// Key is the node's, as of the last write.
	Key keys.Point `json:"key"`
	// Owner names the node and its deployment, if that has a name.
	Owner string `json:"owner,omitempty"`
	// Inode is the memory's folder's. A copy of the folder has another.
	Inode uint64               `json:"inode,omitempty"`
	Facts map[node.Fact]uint64 `json:"facts"`
}

// memoryStore keeps a node.Memory in the node's data folder. Two deployments may share that, since it has a default and
// both have an r0.0. So may two nodes. So a memory is named for its node and its configuration's folder, and follows its owner or its key if that folder is moved.
type memoryStore struct {
	folder, owner string
	writing       sync.WaitGroup
	closed        chan struct{}
	close         func()
	failing       bool
}

func newMemoryStore(c *Config) (*memoryStore, error) {
	home, err := filepath.Abs(c.Dir)
	digest, closed := sha256.Sum256([]byte(filepath.Join(home, c.Node.String()))), make(chan struct{})
	s := &memoryStore{folder: filepath.Join(c.Data, fmt.Sprintf("%s%x", memoryPrefix, digest[:6])), closed: closed, close: sync.OnceFunc(func() { close(closed) })}
	if c.Deployment != "" {
		s.owner = fmt.Sprint(c.Deployment, "/", c.Node)
	}
	return s, err
}

// remember gives the node's machine its memory.
func (n *Node) remember() error {
	c := n.Config
	s, err := newMemoryStore(c)
	if err != nil {
		return err
	}
	facts, err := s.load(n.ownKey())
	if err != nil {
		slog.Error("what this node remembered is lost, so it assumes the worst", "node", c.Node, "error", err)
	}
	n.memory, n.Setup.Memory = s, node.NewMemory(facts, err != nil, func(facts map[node.Fact]uint64) {
		s.writing.Go(func() {
			worked := s.write(c.Node, n.ownKey(), facts)
			n.Post(func(node.Time) { n.Setup.Memory.Stored(worked) })
		})
	})
	return nil
}

// Acquit ends the doubt that a stopped relay's node has of its device, which has just passed commissioning. Its memory may be damaged.
func Acquit(c *Config) error {
	s, err := newMemoryStore(c)
	own, keyErr := keys.Load(c.Key, c.Node)
	if err != nil {
		return err
	}
	var key keys.Point
	if keyErr == nil { // commissioning does not need it
		key = own.Public().Exchange
	}
	facts, lost := s.load(key)
	memory := node.NewMemory(facts, false, func(facts map[node.Fact]uint64) { err = s.putForOwner(key, facts) })
	if relay.Acquit(memory); lost != nil {
		return s.putForOwner(key, nil)
	}
	memory.Flush()
	return err
}

func (n *Node) ownKey() keys.Point {
	n.keys.Lock()
	defer n.keys.Unlock()
	return n.keys.own.Public().Exchange
}

// load returns no facts and no error if nothing was ever stored.
func (s *memoryStore) load(key keys.Point) (map[node.Fact]uint64, error) {
	data := filepath.Dir(s.folder)
	entries, err := os.ReadDir(data)
	// Nothing was stored in a folder that the node cannot use.
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, fs.ErrPermission) && !errors.Is(err, syscall.ENOTDIR) {
		return nil, err
	}
	for _, entry := range entries {
		if entry.Name() == filepath.Base(s.folder) {
			stored, err := readMemory(s.folder)
			if !s.owns(stored, key) { // the machine has served another deployment, whose terms may be higher
				maps.DeleteFunc(stored.Facts, func(fact node.Fact, _ uint64) bool { return fact.IsOfALog() })
			}
			return stored.Facts, err
		}
	}
	for _, entry := range entries {
		if other := filepath.Join(data, entry.Name()); strings.HasPrefix(entry.Name(), memoryPrefix) {
			if stored, err := readMemory(other); err == nil && s.owns(stored, key) {
				if os.Rename(other, s.folder) != nil {
					s.folder = other
				}
				return stored.Facts, nil
			}
		}
	}
	return nil, nil
}

func (s *memoryStore) owns(stored storedMemory, key keys.Point) bool {
	return stored.Key == key || s.owner != "" && stored.Owner == s.owner
}

func readMemory(folder string) (storedMemory, error) {
	var stored storedMemory
	path := filepath.Join(folder, memoryFile)
	err := files.ReadJSON(path, &stored)
	if stored.Version != memoryVersion && (err == nil || stored.Version != 0) {
		err = fmt.Errorf("%s: version is %d, and this build reads %d", path, stored.Version, memoryVersion)
	}
	if err != nil {
		return storedMemory{}, err
	}
	if stored.Inode != 0 && stored.Inode != inodeOf(folder) && stored.Facts != nil {
		relay.Transplant(stored.Facts)
	}
	return stored, nil
}

// inodeOf is 0 for a folder that cannot be seen.
func inodeOf(folder string) uint64 {
	var stat syscall.Stat_t
	_ = syscall.Stat(folder, &stat)
	return stat.Ino
}

// write reports whether it worked, and if not takes its time.
func (s *memoryStore) write(id node.ID, key keys.Point, facts map[node.Fact]uint64) bool {
	err := s.put(key, facts)
	if err != nil && !s.failing {
		slog.Error("the data folder cannot be written, so a restart would forget what this node has seen", "node", id, "error", err)
	}
	if s.failing = err != nil; s.failing {
		select {
		case <-time.After(memoryRetry):
		case <-s.closed:
		}
	}
	return err == nil
}

func (s *memoryStore) put(key keys.Point, facts map[node.Fact]uint64) error {
	stored := storedMemory{Version: memoryVersion, Key: key, Owner: s.owner, Inode: inodeOf(s.folder), Facts: facts}
	if _, err := os.Stat(s.folder); !errors.Is(err, fs.ErrNotExist) {
		return files.ReplaceJSON(filepath.Join(s.folder, memoryFile), stored, files.Public)
	}
	data, name := filepath.Split(s.folder)
	draft := filepath.Join(data, "."+name)
	err := os.MkdirAll(draft, 0o700)
	if stored.Inode = inodeOf(draft); err == nil {
		err = files.ReplaceJSON(filepath.Join(draft, memoryFile), stored, files.Public)
	}
	if err == nil {
		err = os.Rename(draft, s.folder)
	}
	if err != nil {
		return err
	}
	return errors.Join(files.Sync(data), files.Sync(filepath.Dir(filepath.Clean(data))))
}

// putForOwner is put by another user than the node's, such as root. The node must still be able to read the file.
func (s *memoryStore) putForOwner(key keys.Point, facts map[node.Fact]uint64) error {
	var folder syscall.Stat_t
	if err := syscall.Stat(s.folder, &folder); err != nil {
		return &fs.PathError{Op: "stat", Path: s.folder, Err: err}
	}
	if err := s.put(key, facts); err != nil || int(folder.Uid) == os.Geteuid() {
		return err
	}
	return os.Lchown(filepath.Join(s.folder, memoryFile), int(folder.Uid), int(folder.Gid))
}

// remembering is a machine whose memory is stored after each step, and under each new key.
type remembering struct {
	node.Machine
	node       *Node
	generation uint64
}

func (r *remembering) Step(now node.Time) node.Time {
	memory := r.node.Setup.Memory
	if generation := r.node.keyring.generation; generation != r.generation {
		r.generation = generation
		memory.Touch()
	}
	defer memory.Flush()
	return r.Machine.Step(now)
}

// Start runs a machine on the node.
func (n *Node) Start(machine node.Machine) error {
	if n.memory != nil {
		machine = &remembering{Machine: machine, node: n}
	}
	return n.Node.Start(machine)
}

// finish waits for a write that is under way, and for no retry.
func (s *memoryStore) finish() {
	if s != nil {
		s.close()
		s.writing.Wait()
	}
}
