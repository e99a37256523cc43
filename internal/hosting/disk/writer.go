package disk

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"sync"
	"time"
)

const (
	// TendEvery paces the check that no other program has touched a store's slots.
	TendEvery = 5 * time.Second
	// writerReserve has room for the states of a large process, and for some hundred flushes after them.
	writerReserve = 1 << 20
	// So many owners may work on their own stores at once. One that takes longer than longestTurn holds up no other.
	turns, longestTurn = 4, time.Second
	// A burst of writes is over once none has come for lull, which is longer than a wave of moves takes.
	lull = 100 * time.Millisecond
)

// Writer makes the blobs of a process's stores durable, with one write and one sync for all that are ready. Any goroutine may use it.
//
// Its folder is a store too. A slot has every store's last blob, and each flush adds to that slot's tail. When the tail is full, the
// other slot takes over. So no room waits for an owner, and one file is whole by itself, even in a copy of a running machine.
//
// One goroutine does all of its writing. A disk that hangs holds that one, and one write of each store. See journal/one-log.md.
type Writer struct {
	wake, done, turns chan struct{}
	// atWork has the owners that have a turn, or have outlasted it.
	atWork Gate
	// The goroutine owns these.
	store *Store
	room  []byte
	// states is the size of all accounts' entries, as last written together.
	states int

	mu      sync.Mutex
	batcher Batcher
	// answered is signalled after each flush, and flushed is when the last began.
	answered sync.Cond
	flushed  time.Time
	// prepared is when Prepare last asked for one.
	prepared time.Time
	closed   bool
}

// OpenWriter locks a folder, and takes up the blobs in it. It fails if the folder cannot be written.
func OpenWriter(dir string) (*Writer, error) {
	store := &Store{dir: dir, reserve: writerReserve, shared: true, gate: NewGate(), room: new(room)} // so that it waits behind no node
	found, err := store.open()
	if err != nil {
		return nil, err
	}
	w := &Writer{store: store, wake: make(chan struct{}, 1), done: make(chan struct{}), turns: make(chan struct{}, turns), atWork: NewGate()}
	w.batcher.accounts = map[uint64]*Account{}
	w.answered.L = &w.mu
	if err := w.resume(&found); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", dir, err), store.Close())
	}
	go w.run()
	return w, nil
}

// resume writes what it has found anew.
func (w *Writer) resume(found *Found) error {
	if err := w.store.Unusable(); err != nil {
		return err
	}
	if err := w.takeUp(found); err != nil {
		return err
	}
	return w.writeAll(nil)
}

// takeUp keeps the entries of a folder that has just been opened, with any doubt about them, since it looks sound after the next write.
// Those that it has already are no older.
func (w *Writer) takeUp(found *Found) error {
	last, err := found.replay()
	if err != nil {
		return err
	}
	w.mu.Lock()
	for number, e := range last {
		if w.batcher.accounts[number] == nil {
			w.batcher.accounts[number] = &Account{entry: e}
		}
	}
	w.mu.Unlock()
	if found.trust() != trustWhole { // both slots are overwritten whole, so that no write of another history is left in a tail
		w.store.doubt, w.store.sound = "it is new, damaged or a copy", [2]bool{}
		return nil
	}
	// If a late write has broken its seal, one more to another file would pass for a copy.
	return w.store.noteProgress(found.reached())
}

// Dir is the folder that it was opened on.
func (w *Writer) Dir() string { return w.store.dir }

// find returns the last entry of a ticket that is on disk.
func (w *Writer) find(number uint64) (e entry, found bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if a := w.batcher.accounts[number]; a != nil {
		return a.entry, true
	}
	return entry{}, false
}

// enrol returns a new account once a blob is on disk in it, or nil.
func (w *Writer) enrol(name string, number uint64, blob []byte) *Account {
	w.mu.Lock()
	a := w.batcher.NewAccount(name, number)
	w.mu.Unlock()
	taken, err := await(func(done func(error)) bool { return w.put(a, blob, done) })
	if !taken || err != nil {
		return nil
	}
	return a
}

// await waits for the outcome of a write, if that is taken.
func await(begin func(done func(error)) bool) (taken bool, err error) {
	outcome := make(chan error, 1)
	if !begin(func(err error) { outcome <- err }) {
		return false, nil
	}
	return true, <-outcome
}

// put does not wait. If it takes the blob, the writer's goroutine calls done, which must not block, after the sync.
// A failed flush fails every write in it. The blob may then be on disk or not.
func (w *Writer) put(a *Account, blob []byte, done func(error)) (taken bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed || !w.batcher.Put(a, blob, done) {
		return false
	}
	select {
	case w.wake <- struct{}{}:
	default:
	}
	return true
}

// Prepare starts the other slot if the last flush was long ago, so that the writes which are about to come need only its tail. It does not wait.
func (w *Writer) Prepare() {
	w.mu.Lock()
	now := time.Now()
	stale := min(now.Sub(w.flushed), now.Sub(w.prepared)) > tailWindow/2
	if stale {
		w.prepared = now
	}
	w.mu.Unlock()
	if stale {
		w.put(nil, nil, func(error) {})
	}
}

// try shows that a flush still works.
func (w *Writer) try() error {
	taken, err := await(func(done func(error)) bool { return w.put(nil, nil, done) })
	if !taken {
		return os.ErrClosed
	}
	return err
}

// latest returns an account's last entry, and whether it takes more.
func (w *Writer) latest(a *Account) (last entry, open bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return a.entry, a.open && !w.batcher.Failing()
}

// shut has an account take no more writes, waits for those that it has taken, and returns its last entry.
func (w *Writer) shut(a *Account) entry {
	w.mu.Lock()
	defer w.mu.Unlock()
	a.open = false
	for a.queued > 0 {
		w.answered.Wait()
	}
	return a.entry
}

// forget drops a store's accounts that are shut, but for the one that its slots name.
func (w *Writer) forget(name string, named uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	maps.DeleteFunc(w.batcher.accounts, func(number uint64, a *Account) bool {
		return !a.open && number != named && string(a.name) == name
	})
}

// Busy reports whether a burst of writes is under way, which work on the owners' stores would slow down.
func (w *Writer) Busy() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Since(w.flushed) < lull
}

// Turn waits for an owner's turn at its own store, and returns what ends it. Owners start and stop together, and
// hundreds of them in system calls would each take a thread, and keep the process's loop from its processor.
func (w *Writer) Turn() (end func()) {
	w.atWork <- struct{}{}
	w.turns <- struct{}{}
	free := sync.OnceFunc(func() { <-w.turns })
	hung := time.AfterFunc(longestTurn, free)
	return func() {
		hung.Stop()
		free()
		<-w.atWork
	}
}

// Close flushes what has been put, and unlocks the folder.
func (w *Writer) Close() error {
	w.mu.Lock()
	if !w.closed {
		w.closed = true
		close(w.wake)
	}
	w.mu.Unlock()
	<-w.done
	return w.store.Close()
}
