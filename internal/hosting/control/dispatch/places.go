package dispatch

import (
	"sync"
	"time"
)

// A beginning costs the servers a hundred times what an order does, and takes seconds if they are busy. More zones at once
// would only add their repeats to the queue. So each of begunAtOnce keeps its place until it is done, or for longestPlace.
const begunAtOnce, longestPlace = 120, 10 * time.Second

// InPlaces is InTurns for such work. A thing gives its place up by calling leave, or by ending.
func InPlaces(count int, do func(i int, leave func())) {
	var doing sync.WaitGroup
	places := make(chan struct{}, begunAtOnce)
	for i := range count {
		places <- struct{}{}
		leave := sync.OnceFunc(func() { <-places })
		doing.Go(func() {
			defer time.AfterFunc(longestPlace, leave).Stop()
			defer leave()
			do(i, leave)
		})
	}
	doing.Wait()
}
