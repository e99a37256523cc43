package disk

import (
	"errors"
	"log/slog"
	"math/bits"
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
	if w.batcher.Failing() || !w.store.attached() {
		w.answer(Flush{}, w.writeAll(nil))
	}
}

// flush writes all that is ready, and answers it.
func (w *Writer) flush() {
	f, ready := w.take()
	if !ready {
		return
	}
	w.room = f.batch.encode(w.room)
	err := errTailBroken
	if w.store.mayExtend(len(w.room)) {
		err = w.store.extend(w.room)
	}
	if errors.Is(err, errTailBroken) {
		w.widenIfFull(len(w.room))
		err = w.writeAll(f.batch)
	}
	w.answer(f, err)
}

func (w *Writer) take() (f Flush, ready bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	f, ready = w.batcher.Take()
	if len(f.batch) > 0 {
		w.flushed = time.Now()
	}
	return f, ready
}

// writeAll starts the other slot, with every account's last entry and then a batch.
// It opens the folder anew if that has been changed, or another has taken its place, as when a disk is mounted late.
func (w *Writer) writeAll(batch entries) error {
	if err := w.tryWritingAll(batch); !errors.Is(err, errTailBroken) {
		return err
	}
	found, err := w.store.attach()
	if err != nil {
		return err
	}
	if err := w.takeUp(&found); err != nil {
		return errors.Join(err, w.store.detach())
	}
	return w.tryWritingAll(batch)
}

func (w *Writer) tryWritingAll(batch entries) error {
	w.mu.Lock()
	all := make(entries, 0, len(w.batcher.accounts)+len(batch))
	for _, a := range w.batcher.accounts {
		all = append(all, a.entry)
	}
	w.mu.Unlock()
	all = append(all, batch...)
	w.room = all.encode(w.room)
	w.states = len(w.room)
	return w.store.Write(w.room)
}

// widenIfFull gives the next slot more room, once a tail has run full and the states have over a quarter of the file. That takes as
// long as dozens of flushes, and tails run full in bursts, so it is not worth doing for a little more.
func (w *Writer) widenIfFull(flush int) {
	const mostShare = 4
	crowded := mostShare*w.states > w.store.sizes[SlotOf(w.store.number+1)]
	if crowded && !w.store.tailFits(flush) {
		w.store.widen(roomFor(w.states))
	}
}

// roomFor is the size of a file in which so many bytes of states leave a long tail. With a short one, most flushes would write them all.
func roomFor(states int) int {
	const timesOver = 6
	return max(writerReserve, 1<<bits.Len(uint(timesOver*states)))
}

func (w *Writer) answer(f Flush, err error) {
	w.mu.Lock()
	failedBefore := w.batcher.Failing()
	w.batcher.Answer(f, err)
	w.answered.Broadcast()
	w.mu.Unlock()
	if err != nil && !failedBefore {
		slog.Error("the writer's folder cannot be written, so each node flushes for itself", "folder", w.store.dir, "error", err)
	}
	f.Tell(err)
}
