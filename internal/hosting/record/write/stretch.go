package write

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// longestRepeat bounds the wait after every clock has been set back, since they may have been years ahead.
const longestRepeat = time.Hour

// A stretch is a part of a term that has one time line, which is either sure or not. No entry
// vouches for any time outside its own stretch, so each begins by repeating the state.

// date takes in how the entries that follow are dated.
func (j *journal) date(d record.Dating) {
	// Times that are recorded already are not vouched for twice.
	if back := j.reached.Sub(d.At); back > record.Tolerance && back < longestRepeat {
		d.Unsure = true
	}
	was := j.dating
	j.dating = d
	if !d.Unsure && j.term != 0 {
		j.reached = d.At
	}
	passed := d.Steady - was.Steady
	jump := d.At.Sub(was.At.Add(passed))
	if j.term == 0 || (d.Unsure == was.Unsure && jump.Abs() <= record.Tolerance+node.AtMost(passed)-passed) {
		return
	}
	j.beginStretch(d.At)
	for _, e := range j.words() {
		word := *e.Confirmed
		word.Since, word.From, word.Until = word.Since.Add(jump), d.At.Add(d.Margin()), word.Until.Add(jump)
		j.relays[word.Relay] = j.add(record.Entry{At: d.At, Confirmed: &word})
	}
}

// drop gives up all that has gathered. Nothing from before that may reach past it, so a stretch begins.
func (j *journal) drop(now time.Time) {
	since := j.pending[0].At
	if earlier := j.pending[0].LostSince; earlier != nil {
		since = *earlier
	}
	j.pending = []record.Entry{{At: now, Term: j.term, Stretch: j.stretch, LostSince: &since}}
	if j.term == 0 {
		return
	}
	j.beginStretch(now)
	for _, e := range j.words() {
		j.relays[e.Confirmed.Relay] = j.add(record.Entry{At: now, Confirmed: e.Confirmed})
	}
}

// beginStretch repeats the epoch in force. The relays' words must follow.
func (j *journal) beginStretch(now time.Time) {
	j.stretch++
	// An epoch that was left out has its time from the last stretch.
	j.recent = slices.Delete(j.recent, 0, max(0, len(j.recent)-1))
	for _, last := range j.recent {
		last.at, last.pending = now, 0
		j.assignment = new(j.keep(last, true))
	}
}
