package service

import "time"

// longestGivingWay keeps a loop that never rests, or hundreds of nodes that start together, from putting a start off for long.
const longestGivingWay = 20 * time.Millisecond

// giveWay waits for a turn of the loop, and each turn lets one goroutine go on. Call it off the loop, between the pieces of long work.
// With one processor, Go does not look for the loop's inputs while other goroutines can run, so a few nodes that start would hold up all the rest.
func (p *Process) giveWay() {
	enough := time.NewTimer(longestGivingWay)
	defer enough.Stop()
	select {
	case p.yielding <- struct{}{}:
	case <-enough.C:
		return
	}
	turned := make(chan struct{})
	p.Post(func() { close(turned) })
	select {
	case <-turned:
	case <-enough.C:
	}
	<-p.yielding
}
