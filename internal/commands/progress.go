package commands

import (
	"fmt"
	"io"
	"sync"
	"time"
)

// progress says what a long command is doing, every few seconds. A quick command prints nothing.
type progress struct {
	mu    sync.Mutex
	w     io.Writer
	doing string
	ended chan struct{}
	ticks sync.WaitGroup
}

// A long `plan` or `import` says what it is doing every 5 s, on standard error.
//
//reference:planning The output folder
const progressPeriod = 5 * time.Second

// showProgress starts it. The caller must call stop.
func showProgress(w io.Writer) *progress {
	p := &progress{w: w, doing: "working", ended: make(chan struct{})}
	started, ticks := time.Now(), time.Tick(progressPeriod)
	p.ticks.Go(func() {
		for {
			select {
			case <-p.ended:
				return
			case <-ticks:
				p.mu.Lock()
				fmt.Fprintf(w, "after %.0f s: %s\n", time.Since(started).Seconds(), p.doing)
				p.mu.Unlock()
			}
		}
	})
	return p
}

func (p *progress) set(doing string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.doing = doing
}

func (p *progress) print(text string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	fmt.Fprintln(p.w, text)
}

func (p *progress) stop() {
	close(p.ended)
	p.ticks.Wait()
}
