package dnp3

import "time"

const (
	// longestBoot is for how long after a restart an outstation may refuse what it will later give.
	longestBoot = 5 * time.Minute
	// quickAnswer is the longest that a needless request may add to every reading.
	quickAnswer = 25 * time.Millisecond
)

// flagless is an outstation that gives no flags, perhaps only while it boots. Asking for them again makes a
// reading late, so a slow one is asked only after a restart, and ever less often.
type flagless struct {
	booted, asked time.Time
	// takes is how long its last read took.
	takes time.Duration
}

// due reports whether to ask it for flags again.
func (f *flagless) due() bool {
	booting, since := time.Since(f.booted) < longestBoot, time.Since(f.asked)
	if f.takes <= quickAnswer {
		return booting || since >= time.Second
	}
	return booting && since >= max(time.Second, f.asked.Sub(f.booted))
}
