package model

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// Bench is a relay.Bench in virtual time of its own. Its relay is bypassed, so nothing is recorded.
type Bench struct{ *Relay }

// NewBench returns a bench at time 0.
func NewBench(spec RelaySpec) Bench { return Bench{NewRelay(0, spec, Bench{})} }

// Add implements history.Sink.
func (Bench) Add(*history.Record) {}

// SleepUntil implements relay.Bench.
func (b Bench) SleepUntil(at time.Duration) { b.Advance(at) }

// Do implements relay.Bench.
func (b Bench) Do(command device.Command) device.Answer {
	var answer *device.Answer
	for b.Serve(b.now, command, func(a device.Answer) { answer = &a }); answer == nil; {
		b.Advance(b.Due())
	}
	if command.Pause > 0 && answer.Reading != nil {
		answer.AcceptedAt = b.now
		b.Advance(b.now + command.Pause)
		answer.Reading = new(b.Announced())
	}
	if answer.Reading != nil {
		answer.Reading.WasLeased = b.wasLeased
	}
	return *answer
}

// Direct implements relay.Bench.
func (Bench) Direct() bool { return false }

// Paired implements relay.Bench.
func (Bench) Paired() bool { return false }

// Switches implements relay.Bench.
func (Bench) Switches() time.Duration { return WriteTime }

// CyclePower implements relay.Bench.
func (b Bench) CyclePower() {
	b.PowerOff()
	b.PowerOn()
}

// Leave implements relay.Bench. Nothing interrupts a test in virtual time, so it keeps no note.
func (Bench) Leave(plan.Group) func(bool) { return func(bool) {} }

// Left implements relay.Bench.
func (Bench) Left() (plan.Group, string) { return plan.Inactive, "" }
