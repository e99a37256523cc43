package live

import (
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"time"
)

// dice is a stream of draws. Each goroutine has its own, so that what it draws does not depend on when the others run.
type dice struct{ *rand.Rand }

// dice starts the stream that has a name.
func (a Audit) dice(name ...any) dice {
	hash := fnv.New64a()
	fmt.Fprintln(hash, a.Part, name)
	return dice{rand.New(rand.NewPCG(a.Seed, hash.Sum64()))}
}

func (d dice) below(length time.Duration) time.Duration {
	return time.Duration(d.Int64N(int64(length)))
}

// belowOrNone is 0 half of the time.
func (d dice) belowOrNone(length time.Duration) time.Duration {
	return d.below(length) * d.below(2)
}
