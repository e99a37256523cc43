package copier

import (
	"time"
)

const (
	// mostPieces may answer one question, which is enough for a long link.
	mostPieces = 16
	// longestTrain is how long an answer's further pieces may take up a link, since heartbeats wait behind them.
	longestTrain = 40 * time.Millisecond
	// A short link gains little by more than fewPieces, and may be a narrow one whose shaper is letting a burst through.
	// It gets another for each tripPerPiece.
	fewPieces, tripPerPiece = 3, 2 * time.Millisecond
	// What an answer shows of its link is taken to hold for lessonLasts more.
	lessonLasts = 8
)

// pace sizes a stream's answers by the least time between two of their pieces. That shows how narrow
// the link is, whatever its delay and its loss. A shaper lets a burst through, so on a link that keeps
// pieces in order only the later half counts.
type pace struct {
	// extra is how many pieces are asked for beyond one.
	extra int
	// came has the times of the full pieces of the answer under way, and reached the offset of the last.
	came    []time.Time
	reached int64
	// narrow and shuffled count down the answers for which the link is taken to be so. gap is that of a narrow one.
	narrow, shuffled int
	gap              time.Duration
}

func (p *pace) pieces() int { return 1 + p.extra }

func (p *pace) take(now time.Time, offset int64) {
	if len(p.came) > 0 && offset < p.reached {
		p.shuffled, p.narrow = 4*lessonLasts, 0
	}
	p.came, p.reached = append(p.came, now), offset
}

// end takes in that the answer to a question is over, or overdue. It returns how long to leave a narrow link to others.
func (p *pace) end(asked time.Time) (rest time.Duration) {
	came := p.came
	p.came = p.came[:0]
	if len(came) < 2 {
		p.extra = max(p.extra, len(came))
		return 0
	}
	least, first := 2*longestTrain, (len(came)+1)/2
	p.shuffled = max(0, p.shuffled-1)
	if p.shuffled > 0 {
		first = 1
	}
	for i := first; i < len(came); i++ {
		least = min(least, came[i].Sub(came[i-1]))
	}
	p.narrow = max(0, p.narrow-1)
	if least >= longestTrain/2 && least <= longestTrain && p.shuffled == 0 { // beyond that, one piece is asked for
		p.gap, p.narrow = least, lessonLasts
	}
	if p.narrow > 0 {
		least, rest = max(least, p.gap), time.Duration(len(came))*p.gap/3
	}
	p.extra = min(p.extra+1, int(longestTrain/max(least, 1)), mostPieces-1, fewPieces-1+int(max(0, came[0].Sub(asked))/tripPerPiece))
	return rest
}
