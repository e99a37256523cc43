package model

import (
	"cmp"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

// SwitchWriteBound is how soon switchgear moves after a command, if ever.
const SwitchWriteBound = 50 * time.Millisecond

// Switch is the switchgear of a transfer or an island. It keeps its position whatever becomes of its node.
type Switch struct {
	// Report is called ReportTime after the reading changes. Move is asked to make each move, and may refuse.
	Report func()
	Move   func(plan.Position) bool
	// Synchronises lets it go straight between Home and Away.
	Synchronises bool
	// WriteBound, if set, replaces SwitchWriteBound.
	WriteBound time.Duration
	// Unfenced puts it behind a converter.
	Unfenced bool

	reading  device.SwitchReading
	failures Failures
	schedule
}

// Due returns the true time at which Advance next has work to do. Any other method can change it.
func (s *Switch) Due() time.Duration { return s.tasks.Due() }

// Advance brings the switchgear up to a true time.
func (s *Switch) Advance(now time.Duration) {
	for due := s.Due(); due <= max(now, s.now); due = s.Due() {
		s.now = max(s.now, due)
		s.tasks.Take()()
	}
	s.now = max(s.now, now)
}

// Fail replaces what is wrong with it. Only Writes and Delay apply to it.
func (s *Switch) Fail(failures Failures) { s.failures = failures }

// Set gives it a request of its control system, or a move that no node commanded.
func (s *Switch) Set(reading device.SwitchReading) {
	if reading != s.reading {
		s.reading = reading
		s.after(ReportTime, s.Report)
	}
}

// Read returns how it stands.
func (s *Switch) Read() device.SwitchReading { return s.reading }

// Failures returns what is wrong with it.
func (s *Switch) Failures() Failures { return s.failures }

// Write is a move or a request as it arrives, and returns what the switchgear says at once; Unknown is silence.
func (s *Switch) Write(c device.SwitchCommand) device.Outcome { return s.write(s.now, c, func() {}) }

func (s *Switch) write(sent time.Duration, c device.SwitchCommand, dropped func()) device.Outcome {
	f := s.failures
	if f.Writes == WritesStranded && !s.Unfenced {
		f.Writes = WritesLost
	}
	outcome, delay := f.fate(sent + cmp.Or(s.WriteBound, SwitchWriteBound) - s.now)
	if delay >= 0 {
		s.after(delay, func() {
			switch from := s.reading.Position; {
			case c.Ask:
				s.Set(device.SwitchReading{Position: from, Asks: c.To == plan.Away})
			case from != c.To && (from != plan.Open && c.To != plan.Open && !s.Synchronises || !s.Move(c.To)):
				dropped()
			default:
				s.Set(device.SwitchReading{Position: c.To, Asks: s.reading.Asks})
			}
		})
	}
	return outcome
}

// Do serves a command that was sent at a time. Advance later calls answer, exactly once.
func (s *Switch) Do(sent time.Duration, c device.SwitchCommand, answer func(device.SwitchAnswer)) {
	outcome, wait := device.Done, time.Duration(0)
	if c.Writes() {
		outcome, wait = s.write(sent, c, func() { outcome = device.Refused }), WriteTime
	}
	s.after(wait, func() {
		a := device.SwitchAnswer{Outcome: outcome, Unfenced: s.Unfenced}
		if outcome != device.Unknown {
			a.Reading = new(s.reading)
		}
		s.after(ReportTime, func() { answer(a) })
	})
}
