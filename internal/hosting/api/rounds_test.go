package api

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAHundredReadersShareRoundsThatBeginAfterTheyAsk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const span, takes = 10 * time.Second, 320 * time.Millisecond
		all, until := rounds{last: map[string]*round{}}, time.Now().Add(span)
		var begun atomic.Int64
		read := func(context.Context) any {
			begun.Add(1)
			defer time.Sleep(takes)
			return time.Now()
		}
		var readers sync.WaitGroup
		for i := range 100 {
			readers.Go(func() {
				for ; time.Now().Before(until); time.Sleep(time.Duration(i) * time.Millisecond) {
					asked := time.Now()
					ctx, cancel := context.WithTimeout(t.Context(), time.Second)
					r := all.join(ctx, "utility", longestRest, read)
					<-r.done
					all.leave(r)
					cancel()
					assert.False(t, r.answer.(time.Time).Before(asked))
					assert.LessOrEqual(t, time.Since(asked), longestRest+takes)
				}
			})
		}
		readers.Wait()
		require.LessOrEqual(t, begun.Load(), int64(span/longestRest)+1)
	})
}

func TestARoundThatItsReadersHaveLeftServesNobodyElse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := rounds{last: map[string]*round{}}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		join := func() *round {
			return all.join(ctx, "utility", longestRest, func(ctx context.Context) any { return ctx.Err() })
		}
		all.leave(join())
		all.leave(join())
		r := join()
		<-r.done
		require.Nil(t, r.answer)
	})
}
