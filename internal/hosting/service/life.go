package service

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/nodelog"
	"github.com/epochrelay/epochrelay/internal/hosting/task"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// life is one boot of a node. Its files are opened and closed off the loop, so that a slow disk delays no neighbour.
type life struct {
	process *Process
	gates   startGates
	log     *slog.Logger
	// alive ends with the first failure, or when the node is stopped.
	alive context.Context
	fail  context.CancelCauseFunc
	// tasks are all of its goroutines. Stopping waits only for talking, since the others may hang on a disk.
	tasks, talking sync.WaitGroup

	// These are set as far as begin has come.
	essence [sha256.Size]byte
	claim   io.Closer
	node    *Node
	work    Work
}

func newLife(wanted context.Context, p *Process, gates startGates, log *slog.Logger) *life {
	l := &life{process: p, gates: gates, log: log}
	l.alive, l.fail = context.WithCancelCause(wanted)
	return l
}

// guard returns the error of some work. A panic in it also ends the life.
func (l *life) guard(work func() error) (err error) {
	panicked := task.Catch(func() error {
		err = work()
		return nil
	})
	if panicked != nil {
		l.fail(panicked)
	}
	return cmp.Or(panicked, err)
}

// Go starts a goroutine of the node's. Under a Runner, its panic ends only this node.
func (n *Node) Go(work func()) {
	if n.life == nil {
		go work()
		return
	}
	n.life.tasks.Go(func() {
		_ = n.life.guard(func() error { // the life's end is logged, with its cause
			work()
			return nil
		})
	})
}

// Fail ends the life of a node that a Runner runs. Any goroutine may call it.
func (n *Node) Fail(cause error) { n.life.fail(cause) }

// begin starts the node, or else ends the life.
func (l *life) begin(m Member) error {
	err := context.Canceled
	l.gates.of(m.ID).PassUnless(l.alive, func() { err = l.open(m) })
	if err == nil {
		l.process.giveWay()
		err = l.process.Call(l.start)
	}
	if err != nil {
		l.fail(err)
	}
	return err
}

func (l *life) open(m Member) error {
	giveWay := l.process.giveWay
	giveWay()
	c, err := m.Load()
	if err != nil {
		return err
	}
	giveWay()
	l.essence = essence(c)
	if l.claim, err = claimRelay(c); err != nil {
		return err
	}
	n, err := l.process.read(c, giveWay)
	if err != nil {
		return err
	}
	l.node, n.life = n, l
	n.openRuntime(m.Runtime, l.log)
	n.Observe(nodelog.Observer(l.log))
	if err := l.process.Call(func() error { return l.listen(m) }); err != nil {
		return err
	}
	giveWay()
	build := m.Build
	if build == nil {
		build = (*Node).NewWork
	}
	if l.work, err = build(n, l.log); err != nil {
		return fmt.Errorf("%s: %w", c.Node, err)
	}
	if err := l.syncFiles(c); err != nil {
		l.log.Error("the node starts on files that may not be on disk", "error", err)
	}
	return nil
}

func (l *life) listen(m Member) error {
	n := l.node
	if err := l.process.listen(n, m.Surroundings); err != nil {
		return err
	}
	n.Unsent, n.Failed = n.Emit, l.fail
	l.process.checkedBuffers.Do(func() {
		if err := n.CheckBuffers(); err != nil {
			l.log.Warn("the socket's buffers are small, so a burst of datagrams may be lost", "error", err)
		}
	})
	return nil
}

// start is the last part of begin, on the loop.
func (l *life) start() error {
	if l.alive.Err() != nil {
		return context.Cause(l.alive)
	}
	n, work := l.node, l.work
	if work.Agent != nil {
		work.Agent.start()
	}
	if work.Started != nil {
		work.Started()
	}
	if err := n.Start(n.hailed(work)); err != nil {
		return err
	}
	l.process.presence.join(n)
	l.log.Info("started", "listen", n.Config.Listen, "plan", n.Config.Plan)
	if len(n.unread) > 0 {
		n.Go(l.restartOnceRead)
	}
	if work.Talk != nil {
		l.talking.Add(1)
		n.Go(func() {
			defer l.talking.Done()
			work.Talk(l.alive)
		})
	}
	return context.Cause(l.alive) // its first step may have panicked
}

// end frees whatever begin has taken, once the life is over.
func (l *life) end() (err error) {
	if l.claim != nil {
		defer func() { err = errors.Join(err, l.claim.Close()) }()
	}
	n, agent := l.node, l.work.Agent
	if n == nil {
		return nil
	}
	defer n.memory.Finish()
	if n.Node == nil {
		return nil
	}
	stopped := errors.Is(context.Cause(l.alive), context.Canceled)
	if agent != nil && stopped {
		agent.handOverRecord(l.process)
	}
	err = l.process.Call(func() error {
		l.process.presence.leave(n)
		n.halt()
		if agent != nil && stopped {
			agent.signOff()
		}
		return nil
	})
	l.talking.Wait()
	if agent != nil {
		err = errors.Join(err, agent.closeFiles())
	}
	return err
}

// reload takes up a configuration, unless loading it has failed. The revocations beside it count all the same.
func (l *life) reload(c *nodeconfig.Config, err error) error {
	adopt := func() {}
	if err == nil && essence(c) != l.essence {
		err = takesRestart(l.node.Config, c)
	}
	if err == nil && l.work.Prepare != nil {
		adopt, err = l.work.Prepare(c)
	}
	rekey, err := l.node.prepare(c, err)
	if l.work.Revoke != nil {
		l.work.Revoke()
	}
	l.node.Post(func(node.Time) {
		rekey()
		if err != nil {
			l.log.Error("not reloaded", "error", err)
			return
		}
		adopt()
		l.log.Info("reloaded")
	})
	if err != nil {
		return err
	}
	return l.syncFiles(c) // last, so that no revocation waits for the disk
}

// essence is a digest of all in a configuration that only a restart takes up.
func essence(c *nodeconfig.Config) [sha256.Size]byte { return sha256.Sum256(fixedPart(c)) }

// takesRestart names the keys in which two configurations differ in essence.
func takesRestart(running, next *nodeconfig.Config) error {
	var before, after map[string]json.RawMessage
	_, _ = json.Unmarshal(fixedPart(running), &before), json.Unmarshal(fixedPart(next), &after) // both have just been written
	changed := map[string]bool{}
	for _, key := range slices.Concat(slices.Collect(maps.Keys(before)), slices.Collect(maps.Keys(after))) {
		if !bytes.Equal(before[key], after[key]) {
			changed[key] = true
		}
	}
	keys := strings.Join(slices.Sorted(maps.Keys(changed)), ", ")
	return fmt.Errorf("%s: its configuration has changed in %s, which takes a restart. It runs on as it was", running.Node, keys)
}

func fixedPart(c *nodeconfig.Config) []byte {
	fixed := *c
	fixed.Peers, fixed.Machines, fixed.RecordDays, fixed.Identity = nil, nil, 0, nodeconfig.Identity{}
	fixed.Also, fixed.Losses, fixed.Endings, fixed.Succession, fixed.Standbys, fixed.Retired = nil, nil, nil, nil, nil, nil
	fixed.Machine = "" // only an alarm's text has it
	if c.API != nil {
		fixed.API = &inventory.API{Listen: c.API.Listen} // it reloads its credentials
	}
	if c.Zone != nil {
		fixed.Moves = 0 // an agent only labels its state with it
	}
	text, _ := json.Marshal(&fixed) // it is plain data
	return text
}

// couldRestart makes those checks of a start that change nothing, while the node still runs.
func (n *Node) couldRestart(c *nodeconfig.Config) error {
	if err := n.couldListen(c); err != nil {
		return fmt.Errorf("%s: %w", c.Node, err)
	}
	n.keys.Lock()
	defer n.keys.Unlock()
	n.keys.learn()
	_, badKey := n.keys.ownKey(c)
	_, badPlan := parseDigest(c.Plan)
	known, path, _ := readTurns(c) // a list that cannot be read stops no start
	return cmp.Or(badKey, badPlan, known.admit(c, path), staysWithdrawn(c), n.couldClaim(c))
}

// couldListen binds a new address for a moment.
func (n *Node) couldListen(c *nodeconfig.Config) error {
	old := n.addresses.listen
	next, err := resolveIn(host.OrLinux(c.World), c.Listen)
	if err != nil || next == old {
		return err
	}
	if next.Port() == old.Port() && (next.Addr().IsUnspecified() || old.Addr().IsUnspecified()) {
		// Its neighbours share the old socket, so the new one can be neither tried nor opened while any of them runs.
		return fmt.Errorf("listen changes from %s to %s, which overlap, and so take a restart of the whole process. It runs on as it was", old, next)
	}
	return n.life.process.Call(func() error {
		trial, err := n.life.process.Listen(c.Node, next, nil)
		if err == nil {
			trial.Close()
		}
		return err
	})
}
