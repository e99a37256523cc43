package disk

import (
	"errors"
	"log/slog"
	"time"
)

// run is the writer's goroutine.
func (w *Writer) run() {
	defer close(w.done)
	looks := time.NewTicker(TendEvery)
	defer looks.Stop()
	for {
		select {
		case _, open := <-w.wake:
			if !open {
				w.tend()
				return
			}
			w.flush()
		case <-looks.C:
			w.tend()
		}
	}
}

// tend writes everything anew after a failure, or if another program has touched the slots.
func (w *Writer) tend() {
	if w.failure != nil || !w.store.attached() {
		w.batch = w.batch[:0]
		w.answer(nil, w.writeAll())
	}
}

// flush writes all that is ready, and answers it.
func (w *Writer) flush() {
	requests := w.take()
	if len(requests) == 0 {
		return
	}
	w.room = w.batch.encode(w.room)
	err := errTailBroken
	if w.store.mayExtend(len(w.room)) {
		err = w.store.extend(w.room)
	}
	if errors.Is(err, errTailBroken) {
		err = w.writeAll()
	}
	w.answer(requests, err)
}

// take empties the queue, and makes the batch of it. The batch has an entry for each request that has an account.
func (w *Writer) take() (requests []request) {
	w.mu.Lock()
	defer w.mu.Unlock()
	requests, w.queue, w.batch = w.queue, nil, w.batch[:0]
	for _, r := range requests {
		if r.account != nil {
			e := r.account.entry
			e.serial, e.blob = e.serial+1, r.blob
			w.batch, w.flushed = append(w.batch, e), time.Now()
		}
	}
	return requests
}

// writeAll starts the other slot, with every account's last entry and then the batch.
func (w *Writer) writeAll() error {
	w.mu.Lock()
	all := make(entries, 0, len(w.accounts)+len(w.batch))
	for _, a := range w.accounts {
		all = append(all, a.entry)
	}
	w.mu.Unlock()
	all = append(all, w.batch...)
	w.room = all.encode(w.room)
	return w.store.Write(w.room)
}

// answer takes in the outcome of a flush. An account that has met a failure is shut, so its store's next write goes to its own slots.
func (w *Writer) answer(requests []request, err error) {
	w.mu.Lock()
	batch, failedBefore := w.batch, w.failure != nil
	for _, r := range requests {
		a := r.account
		if a == nil {
			continue
		}
		if err == nil {
			a.entry, w.accounts[a.ticket] = batch[0], a
		}
		a.open, a.queued, batch = a.open && err == nil, a.queued-1, batch[1:]
	}
	w.failure = err
	w.answered.Broadcast()
	w.mu.Unlock()
	if err != nil && !failedBefore {
		slog.Error("the writer's folder cannot be written, so each node flushes for itself", "folder", w.store.dir, "error", err)
	}
	for _, r := range requests {
		r.done(err)
	}
}
