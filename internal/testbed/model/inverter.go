package model

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Inverter is a site's equipment: it gives what is offered, within a limit that lifts itself when a
// timer runs out. A tie is one with a single band.
type Inverter struct {
	// Report, if set, is called ReportTime after the reading changes. Flow is called as the
	// output or the limit in force changes. Neither may call back.
	Report func(*device.SiteReading)
	Flow   func(output plan.Status, limit plan.Level)

	site     *plan.Site
	spec     device.SiteSpec
	failures Failures
	schedule

	offered plan.Status
	// set is the limit as written, and limit the one obeyed. owners is the owner's, or the top.
	set, limit, owners plan.Level
	revert             time.Duration
	revertAt, applyAt  node.Time
	shown              device.SiteReading
}

// NewInverter returns an unrestricted inverter with nothing to give.
func NewInverter(now time.Duration, site *plan.Site, spec device.SiteSpec) *Inverter {
	top := site.Top()
	v := &Inverter{site: site, spec: spec, set: top, limit: top, owners: top, revertAt: node.Never}
	v.now, v.shown = now, v.Shown()
	return v
}

// Due returns the true time at which Advance next has work to do. Any other method can change it.
func (v *Inverter) Due() time.Duration { return min(v.revertAt, v.tasks.Due()) }

// Advance brings the inverter up to a true time.
func (v *Inverter) Advance(now time.Duration) {
	for due := v.Due(); due <= max(now, v.now); due = v.Due() {
		if v.now = max(v.now, due); due == v.revertAt {
			v.apply(v.site.Top(), 0)
			v.report()
		} else {
			v.tasks.Take()()
		}
	}
	v.now = max(v.now, now)
}

// Offer sets what the inverter would do if nothing held it back. A fall takes no time.
func (v *Inverter) Offer(status plan.Status) {
	v.offered = status
	v.flow()
	v.report()
}

// Own is its owner limiting it to a level, in place of any limit of a node's. The top level hands it back.
func (v *Inverter) Own(level plan.Level) {
	v.owners = level
	v.Forget()
}

// Forget drops a node's limit, as a restart does.
func (v *Inverter) Forget() {
	v.apply(v.site.Top(), 0)
	v.report()
}

// Fail replaces what is wrong with the inverter. Only Writes and Delay apply to it.
func (v *Inverter) Fail(failures Failures) { v.failures = failures }

// Output is what it gives.
func (v *Inverter) Output() plan.Status { return v.site.Limited(v.offered, v.limit) }

// Read returns what the inverter shows.
func (v *Inverter) Read() device.SiteReading {
	if v.spec.ReadsRestart && v.revert > 0 {
		v.revertAt = v.now + v.revert
	}
	return v.Shown()
}

// Shown is Read with no message to the inverter.
func (v *Inverter) Shown() device.SiteReading {
	return device.SiteReading{Offered: v.offered, Output: v.Output(), Level: v.set, Local: v.owners != v.site.Top()}
}

// Do serves a node's command. Advance later calls answer, exactly once; answer must not call back.
func (v *Inverter) Do(c device.SiteCommand, answer func(device.SiteAnswer)) {
	outcome, wait := device.Done, time.Duration(0)
	if c.Write {
		outcome, wait = v.Write(c), WriteTime
	}
	v.after(wait, func() {
		a := device.SiteAnswer{Outcome: outcome}
		if reading := v.Read(); outcome != device.Unknown {
			a.Reading, v.shown = &reading, reading
		}
		v.after(ReportTime, func() { answer(a) })
	})
}

// Write is a limit as it arrives, and returns what the inverter says at once; Unknown is silence.
func (v *Inverter) Write(c device.SiteCommand) device.Outcome {
	f := v.failures
	if f.Writes == WritesIgnored && c.Level == v.set {
		f.Writes = WritesSound // a renewal that reads back has restarted the timer
	}
	if f.Writes == WritesStranded {
		f.Writes = WritesLost // it is the SunSpec driver that allows for a held limit, and a model has none
	}
	outcome, delay := f.fate(v.spec.WriteBound)
	if f.Writes != WritesLost && v.Shown().Local {
		return device.Refused
	}
	if delay < 0 {
		return outcome
	}
	v.applyAt = max(v.applyAt, v.now+delay) // in the order of arrival
	v.after(v.applyAt-v.now, func() {
		if !v.Shown().Local {
			v.apply(c.Level, c.Revert)
			v.report()
		}
	})
	return outcome
}

func (v *Inverter) apply(level plan.Level, revert time.Duration) {
	if v.set, v.revert, v.revertAt = level, revert, node.Never; revert > 0 {
		v.revertAt = v.now + revert
	}
	limit := min(level, v.owners)
	obey := func() {
		if limit != v.limit {
			v.limit = limit
			v.flow()
			v.report()
		}
	}
	if v.spec.Obey == 0 {
		obey()
	} else {
		v.after(v.spec.Obey, obey)
	}
}

func (v *Inverter) flow() {
	if v.Flow != nil {
		v.Flow(v.Output(), v.limit)
	}
}

func (v *Inverter) report() {
	if reading := v.Shown(); reading != v.shown {
		v.shown = reading
		v.after(ReportTime, func() {
			if v.Report != nil {
				v.Report(&reading)
			}
		})
	}
}
