package timeline

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Agenda holds items in order of time, and items of one time in order of arrival.
// The zero Agenda is empty.
type Agenda[T any] struct {
	// heap is written out because container/heap would allocate for each item, and the
	// simulator puts every datagram through here.
	heap     []entry[T]
	arrivals uint64
}

type entry[T any] struct {
	at      time.Duration
	arrival uint64
	item    T
}

func (e *entry[T]) before(other *entry[T]) bool {
	return e.at < other.at || e.at == other.at && e.arrival < other.arrival
}

// Add puts in an item for a time.
func (a *Agenda[T]) Add(at time.Duration, item T) {
	a.arrivals++
	added := entry[T]{at, a.arrivals, item}
	a.heap = append(a.heap, added)
	i := len(a.heap) - 1
	for ; i > 0 && added.before(&a.heap[(i-1)/2]); i = (i - 1) / 2 {
		a.heap[i] = a.heap[(i-1)/2]
	}
	a.heap[i] = added
}

// Due returns the time of the first item, or node.Never.
func (a *Agenda[T]) Due() time.Duration {
	if len(a.heap) == 0 {
		return node.Never
	}
	return a.heap[0].at
}

// Take removes the first item.
func (a *Agenda[T]) Take() T {
	first, size := a.heap[0].item, len(a.heap)-1
	last := a.heap[size]
	i := 0
	for child := 1; child < size; i, child = child, 2*child+1 {
		if child+1 < size && a.heap[child+1].before(&a.heap[child]) {
			child++
		}
		if !a.heap[child].before(&last) {
			break
		}
		a.heap[i] = a.heap[child]
	}
	a.heap[i] = last
	a.heap[size] = entry[T]{}
	a.heap = a.heap[:size]
	return first
}
