package host

import (
	"sync"
	"time"
)

// Beat wakes goroutines together, once in each period of the loop's clock. A Go timer would also
// rouse the runtime's monitor thread, which costs more than the poll of a device. Any goroutine may use it.
type Beat struct {
	loop           *Loop
	period, offset time.Duration

	mu   sync.Mutex
	next chan time.Time
}

// NewBeat returns one that costs nothing while nobody waits for it.
func (l *Loop) NewBeat(period, offset time.Duration) *Beat {
	return &Beat{loop: l, period: period, offset: offset}
}

// Next returns a channel that is closed at the next beat.
func (b *Beat) Next() <-chan time.Time {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == nil {
		b.next = make(chan time.Time)
		at := (b.loop.Now() - b.offset + b.period).Truncate(b.period) + b.offset
		b.loop.Post(func() { b.loop.At(at, b.strike) })
	}
	return b.next
}

func (b *Beat) strike() {
	b.mu.Lock()
	defer b.mu.Unlock()
	close(b.next)
	b.next = nil
}
