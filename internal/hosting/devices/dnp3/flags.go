package dnp3

import "time"

const (
	// longestBoot is for how long after a restart an outstation may refuse what it will later give.
	longestBoot = 5 * time.Minute
	// quickAnswer is the longest that a needless request may add to every reading.
	quickAnswer = 25 * time.Millisecond
)

// flagless is an outstation that gives no flags, perhaps only while it boots. Asking for them again makes a
// reading late, so a slow one is asked ever less often.
type flagless struct {
	// booted is when it last showed a restart, or began to refuse flags: its restart may have gone unseen.
	booted, asked time.Time
	// takes is how long its last read took.
	takes time.Duration
}

// due reports whether to ask it for flags again.
func (f *flagless) due() bool {
	if f.takes <= quickAnswer && time.Since(f.booted) < longestBoot {
		return true
	}
	return time.Since(f.asked) >= max(time.Second, min(f.asked.Sub(f.booted), 1000*f.takes))
}
