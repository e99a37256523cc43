package service

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Folder keeps a runner's nodes in step with the configurations in a machine's folder. Any goroutine but the loop may use it.
type Folder struct {
	runner *Runner
	dir    string
	member func(node.ID) Member
	// marks, if set, is the file that keeps parked through a restart of the process.
	marks string

	// ordering is held for the whole of an order, and mu only for the maps, so that Statuses never waits for a node.
	ordering, mu sync.Mutex
	// listed has the nodes that had files at the last reload, and those started since.
	listed map[node.ID]bool
	// parked has those that a person has stopped. No reload starts them.
	parked map[node.ID]bool
}

// parkedNodes is the file of marks.
type parkedNodes struct {
	Version int       `json:"version"`
	Nodes   []node.ID `json:"nodes"`
}

// OpenFolder starts no node: the first Reload does. marks may be empty.
func OpenFolder(r *Runner, dir, marks string, member func(node.ID) Member) (*Folder, error) {
	f := &Folder{runner: r, dir: dir, member: member, marks: marks, parked: map[node.ID]bool{}}
	kept := parkedNodes{Version: nodeconfig.Version}
	err := files.ReadStoredJSON(marks, &kept)
	if errors.Is(err, files.ErrUnread) {
		return nil, err // a node that a person has stopped may be running elsewhere
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) && kept.Version == nodeconfig.Version {
		slog.Error("the list of stopped nodes is damaged, so every node starts, as after a reboot", "error", err)
		kept.Nodes = nil
	}
	if kept.Version != nodeconfig.Version {
		return nil, fmt.Errorf("%s: version is %d, and this build reads %d", marks, kept.Version, nodeconfig.Version)
	}
	for _, id := range kept.Nodes {
		f.parked[id] = true
	}
	if f.listed, err = NodesIn(f.dir); err != nil {
		return nil, err
	}
	return f, checkOpenFiles(union(f.listed))
}

// NodesIn returns the nodes that have configurations in a machine's folder. The API's is left to its own process.
func NodesIn(dir string) (map[node.ID]bool, error) {
	entries, err := os.ReadDir(dir)
	found := map[node.ID]bool{}
	for _, entry := range entries {
		var id node.ID
		named := id.UnmarshalText([]byte(strings.TrimSuffix(entry.Name(), ".json"))) == nil && entry.Name() == nodeconfig.FileName(id)
		if named && id.Role() != node.RoleOperator {
			found[id] = true
		}
	}
	return found, err
}

// Reload starts the nodes that are new in the folder, stops those that have left it, and renews the rest.
func (f *Folder) Reload() error {
	f.ordering.Lock()
	defer f.ordering.Unlock()
	found, err := NodesIn(f.dir)
	if err != nil {
		slog.Error("not reloaded", "error", err)
		return err
	}
	gone := map[node.ID]<-chan error{}
	for id := range f.listed {
		if !found[id] {
			gone[id] = f.stop(id, "its file has gone") // first, since another agent of its zone may have come
		}
	}
	all := union(found, f.listed)
	f.mu.Lock()
	f.listed = maps.Clone(found)
	f.mu.Unlock()
	short := checkOpenFiles(union(found))
	if short != nil {
		slog.Error("no new node is started", "error", short)
	}
	err = eachNode(slices.DeleteFunc(all, func(id node.ID) bool { return f.parked[id] }), func(id node.ID) error {
		switch {
		case !found[id]:
			return <-gone[id]
		case f.runner.wants(id):
			return f.runner.Renew(id)
		case short != nil:
			return nil
		}
		return f.start(id)
	})
	// A reboot starts those that a person has stopped, and must not start those that have gone.
	return errors.Join(short, err, f.runner.gates.syncCopiedOrGiveUp(filesOf(f.dir, union(f.parked)...)))
}

func (f *Folder) start(id node.ID) error { return <-f.runner.Start(f.member(id)) }

func (f *Folder) stop(id node.ID, why string) <-chan error {
	if f.runner.wants(id) {
		f.member(id).log().Info("stopped", "because", why)
	}
	return f.runner.Stop(id)
}

// Stop stops the nodes that match any of some patterns, until Start or Restart names them.
func (f *Folder) Stop(patterns []string) error {
	return f.order(patterns, true, func(id node.ID) error { return <-f.stop(id, "it was told to") })
}

// Start starts those of them that are not running.
func (f *Folder) Start(patterns []string) error {
	return f.order(patterns, false, func(id node.ID) error {
		if f.runner.Status(id).State == Running {
			return nil
		}
		return f.restart(id)
	})
}

// Restart gives each of them a new boot.
func (f *Folder) Restart(patterns []string) error { return f.order(patterns, false, f.restart) }

func (f *Folder) restart(id node.ID) error {
	f.runner.Stop(id) // the start waits for it
	return f.start(id)
}

// order notes whether some nodes are to stay stopped, and then acts on each.
func (f *Folder) order(patterns []string, park bool, act func(node.ID) error) error {
	f.ordering.Lock()
	defer f.ordering.Unlock()
	found, err := NodesIn(f.dir)
	known := union(found)
	if park { // a node can be stopped without its file
		known, err = union(found, f.listed, f.parked), nil
	}
	if err != nil {
		return err
	}
	ids, err := f.match(known, patterns)
	if err != nil {
		return err
	}
	return errors.Join(f.mark(ids, park), eachNode(ids, act))
}

// ErrNoSuchNode says that an order names a node that the folder does not have. It has changed nothing.
var ErrNoSuchNode = errors.New("no such node")

func (f *Folder) match(known []node.ID, patterns []string) ([]node.ID, error) {
	named := map[node.ID]bool{}
	for _, pattern := range patterns {
		found := false
		for _, id := range known {
			if matches, _ := path.Match(pattern, id.String()); matches {
				named[id], found = true, true
			}
		}
		if !found {
			return nil, fmt.Errorf("%q: %s has %w", pattern, f.dir, ErrNoSuchNode)
		}
	}
	return union(named), nil
}

func (f *Folder) mark(ids []node.ID, park bool) error {
	f.mu.Lock()
	for _, id := range ids {
		f.listed[id] = true
		delete(f.parked, id)
		if park {
			f.parked[id] = true
		}
	}
	f.mu.Unlock()
	if f.marks == "" {
		return nil
	}
	if err := files.ReplaceJSON(f.marks, parkedNodes{nodeconfig.Version, union(f.parked)}, files.Public); err != nil {
		return fmt.Errorf("a restart of the process would forget this order: %w", err)
	}
	return nil
}

// Statuses says how each of the folder's nodes stands.
func (f *Folder) Statuses() map[node.ID]Status {
	f.mu.Lock()
	defer f.mu.Unlock()
	statuses := map[node.ID]Status{}
	for id := range f.listed {
		statuses[id] = f.runner.Status(id)
	}
	return statuses
}

func union(sets ...map[node.ID]bool) []node.ID {
	all := map[node.ID]bool{}
	for _, set := range sets {
		maps.Copy(all, set)
	}
	return slices.Sorted(maps.Keys(all))
}
