package disk

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"sync"
	"time"
)

const (
	// TendEvery paces the check that no other program has touched a store's slots.
	TendEvery = 5 * time.Second
	// writerReserve has room for the memories of a large substation.
	writerReserve = 256 << 10
	// So many owners may work on their own stores at once. One that takes longer than longestTurn holds up no other.
	turns, longestTurn = 4, time.Second
	// A burst of writes is over once none has come for lull, which is longer than a wave of moves takes.
	lull = 100 * time.Millisecond
)

// Writer makes the small blobs of many stores durable with one write and one flush. It keeps them together in a store of
// its own, until their owners have put them in theirs at leisure. Any goroutine may use it.
//
// One flush after a write to each store's own file would be simpler, but the disk would still take each page by itself,
// and no file system promises that one file's flush covers another. See journal/one-writer.md.
type Writer struct {
	store             *Store
	wake, done, turns chan struct{}

	mu      sync.Mutex
	waiting Waiting
	// told are those who wait for the next flush.
	told []func(error)
	// flushed is when the last began.
	flushed time.Time
	closed  bool
}

// OpenWriter locks a folder, and takes up the blobs that wait in it. It fails if the folder cannot be written.
func OpenWriter(dir string) (*Writer, error) {
	store, blob, err := open(dir, writerReserve, 0)
	if err != nil {
		return nil, err
	}
	w := &Writer{store: store, wake: make(chan struct{}, 1), done: make(chan struct{}), turns: make(chan struct{}, turns)}
	if err := w.resume(blob); err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", dir, err), store.Close())
	}
	go w.run()
	return w, nil
}

// resume returns once the series is on disk, so that an owner can name it.
func (w *Writer) resume(blob []byte) (err error) {
	w.waiting, err = decodeWaiting(blob, w.store.Doubt() != "")
	if err != nil {
		return err
	}
	if w.waiting.series == 0 {
		w.waiting.series = rand.Uint64() | 1
	}
	return w.store.Write(w.waiting.encode(nil))
}

// Dir is the folder that it was opened on.
func (w *Writer) Dir() string { return w.store.dir }

// Series is what Find must be given later, to be sure of a blob that is put now.
func (w *Writer) Series() uint64 { return w.waiting.series }

// Find is Waiting.Find. The blob may have yet to be flushed.
func (w *Writer) Find(name string, series uint64) (blob []byte, sure bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.waiting.Find(name, series)
}

// Put replaces a name's blob, and does not wait. Another goroutine calls done, which must not block, once the blob is on disk.
// A failed flush fails every write in it. The blob may then be on disk or not.
func (w *Writer) Put(name string, blob []byte, done func(error)) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.closed {
		go done(os.ErrClosed)
		return
	}
	w.waiting.put(name, blob)
	w.told = append(w.told, done)
	select {
	case w.wake <- struct{}{}:
	default:
	}
}

// Drop forgets a blob that its owner needs no longer, unless a later one has replaced it. The disk keeps it until the next flush.
func (w *Writer) Drop(name string, blob []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if bytes.Equal(w.waiting.blobs[name], blob) {
		w.waiting.drop(name)
	}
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
	w.turns <- struct{}{}
	free := sync.OnceFunc(func() { <-w.turns })
	hung := time.AfterFunc(longestTurn, free)
	return func() {
		hung.Stop()
		free()
	}
}

func (w *Writer) run() {
	defer close(w.done)
	looks := time.NewTicker(TendEvery)
	defer looks.Stop()
	var room []byte
	for {
		select {
		case _, open := <-w.wake:
			if !open {
				return
			}
			room = w.flush(room)
		case <-looks.C:
			_ = w.store.Tend() // the next look tries again, and the next flush reports it
		}
	}
}

func (w *Writer) flush(room []byte) []byte {
	w.mu.Lock()
	told := w.told
	w.told = nil
	if len(told) == 0 {
		w.mu.Unlock()
		return room
	}
	w.flushed = time.Now()
	blob := w.waiting.encode(room)
	w.mu.Unlock()
	err := w.store.Write(blob)
	for _, done := range told {
		done(err)
	}
	return blob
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
	return errors.Join(w.store.Tend(), w.store.Close())
}
