package api

import (
	"context"
	"maps"
	"sync"
	"time"
)

// A reading of every zone asks each leader, and describes each zone under the lock that orders need. So readers who ask the
// same share a round. One joins only a round that has yet to begin, and so gets all that was confirmed before it asked.

// Rounds begin restPerZone apart for each zone, and at most longestRest. A reader gives a quarter of its wait to that.
const restPerZone, longestRest = time.Millisecond, 250 * time.Millisecond

// rounds has the last one for each question.
type rounds struct {
	mutex sync.Mutex
	last  map[string]*round
}

type round struct {
	begins time.Time
	// readers wait for it. It is given up once they have all gone.
	readers int
	giveUp  context.CancelFunc
	// done is closed once there is an answer, which nobody may change.
	done   chan struct{}
	answer any
}

// shared answers a request from the next round of its kind.
func shared[T any](s *Server, c *call, read func(context.Context) T) (T, error) {
	rest := min(longestRest, restPerZone*time.Duration(len(s.Client.Watcher.InService)))
	r := s.rounds.join(c, c.request.URL.Path+"?"+c.query.Encode(), rest, func(ctx context.Context) any { return read(ctx) })
	defer s.rounds.leave(r)
	select {
	case <-r.done:
	case <-c.request.Context().Done():
		var none T
		return none, c.request.Context().Err()
	}
	answer, _ := r.answer.(T)
	return answer, nil
}

// join has a new round end with its first reader's wait. The wait is part of the question, so no other reader's ends sooner.
func (all *rounds) join(ctx context.Context, question string, rest time.Duration, read func(context.Context) any) *round {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	now := time.Now()
	maps.DeleteFunc(all.last, func(_ string, r *round) bool { return now.Sub(r.begins) >= rest })
	last := all.last[question]
	if last != nil && last.readers > 0 && now.Before(last.begins) {
		last.readers++
		return last
	}
	deadline, _ := ctx.Deadline()
	r := &round{begins: now, readers: 1, done: make(chan struct{})}
	if last != nil {
		r.begins = now.Add(min(last.begins.Add(rest).Sub(now), deadline.Sub(now)/4))
	}
	ctx, r.giveUp = context.WithDeadline(context.WithoutCancel(ctx), deadline)
	all.last[question] = r
	go func() {
		defer close(r.done)
		select {
		case <-time.After(time.Until(r.begins)):
		case <-ctx.Done():
		}
		r.answer = read(ctx)
	}()
	return r
}

func (all *rounds) leave(r *round) {
	all.mutex.Lock()
	defer all.mutex.Unlock()
	r.readers--
	if r.readers == 0 {
		r.giveUp()
	}
}
