package service

import (
	"sync/atomic"
	"time"
)

// hungAfter is how long a few writes and their sync may take.
const hungAfter = 10 * time.Second

// diskWork lets the loop see that a goroutine hangs on the disk, which that goroutine cannot report.
type diskWork struct{ began atomic.Pointer[time.Time] }

func (w *diskWork) do(work func()) {
	w.began.Store(new(time.Now()))
	defer w.began.Store(nil)
	work()
}

func (w *diskWork) hangs() bool {
	began := w.began.Load()
	return began != nil && time.Since(*began) > hungAfter
}
