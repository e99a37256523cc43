package record

import "time"

const (
	// mostPieces may answer one question, which is enough for a long link.
	mostPieces = 16
	// longestTrain is how long an answer's further pieces may take up a link, since heartbeats wait behind them.
	longestTrain = 40 * time.Millisecond
)

// pace sizes a stream's answers by the least time between two of their pieces. That shows how narrow
// the link is, whatever its delay and its loss.
type pace struct {
	// extra is how many pieces are asked for beyond one.
	extra int
	// came counts the full pieces of the answer under way, the last of which came at last.
	came  int
	last  time.Time
	least time.Duration
}

func (p *pace) pieces() int { return 1 + p.extra }

func (p *pace) take(now time.Time) {
	if p.came++; p.came == 2 || now.Sub(p.last) < p.least {
		p.least = now.Sub(p.last)
	}
	p.last = now
}

// end takes in that the answer is over, or overdue.
func (p *pace) end() {
	switch {
	case p.came > 1:
		p.extra = min(p.extra+1, int(longestTrain/max(p.least, 1)), mostPieces-1)
	case p.came == 1:
		p.extra = max(p.extra, 1)
	}
	p.came = 0
}
