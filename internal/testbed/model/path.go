package model

import (
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Path is how a relay's state reaches its driver. The zero value has each answer show one present instant, and no events.
type Path struct {
	// Lag is how much later a front end shows each change. If it Scans, it shows them all at the next multiple of that.
	Lag   time.Duration
	Scans bool
	// Unvouched says that nothing in its profile bounds the age of an answer.
	Unvouched bool
	// Parts is how long before its signals the group of a reading is taken.
	Parts time.Duration
	// Events has each answer bring those that wait. Nothing else tells of one until it has been held for Held.
	Events bool
	Held   time.Duration
}

// shownAt is when a change can first be read.
func (p *Path) shownAt(changed time.Duration) time.Duration {
	if p.Scans {
		return changed + p.Lag - (changed%p.Lag+p.Lag)%p.Lag
	}
	return changed + p.Lag
}

// far is what a relay's driver can see of it.
type far struct {
	// latest is the relay as of its last change, and shown as of the last that has got through.
	latest, shown device.Reading
	events        device.Events
	// coming are the changes that a front end has yet to show, oldest first.
	coming []change
}

// change is one of what a relay shows.
type change struct {
	after  device.Reading
	events device.Events
	due    time.Duration
}

// report follows each change of what the relay shows.
func (r *Relay) report() {
	before, after := r.latest, r.Read()
	r.latest = after
	events := device.Events{Visited: after.Local && !before.Local, Tagged: after.Tagged && !before.Tagged}
	if after.Group != before.Group {
		events.Add(device.WentTo(after.Group))
	}
	if r.failures.LosesReports && events != (device.Events{}) {
		events = device.Events{Incomplete: true}
	}
	due := r.spec.Path.shownAt(r.now)
	if r.coming = append(r.coming, change{after, events, due}); due > r.now {
		r.after(due-r.now, func() { r.show(due) })
	}
	r.show(r.now)
}

// show passes on the changes that are due by a time, and reports each.
func (r *Relay) show(by time.Duration) {
	for ; len(r.coming) > 0 && r.coming[0].due <= by; r.coming = slices.Delete(r.coming, 0, 1) {
		r.shown = r.coming[0].after
		r.Send(r.coming[0].events)
		r.tell()
	}
}

// SetPath changes the relay's. A front end that changes its pace first shows all that it has.
func (r *Relay) SetPath(path Path) {
	if path != r.spec.Path {
		r.show(node.Never)
	}
	r.spec.Path = path
}

// Send has the relay's next answer bring some events, if it sends any.
func (r *Relay) Send(events device.Events) {
	if r.spec.Path.Events {
		r.events.Add(events)
	}
}

// sample reads the relay by way of its path.
func (r *Relay) sample(then func(device.Reading, device.Events)) {
	first := r.shownReading()
	finish := func() {
		reading, events := r.shownReading(), r.events
		reading.Group, r.events = first.Group, device.Events{}
		then(reading, events)
	}
	if r.spec.Path.Parts == 0 {
		finish()
	} else {
		r.after(r.spec.Path.Parts, finish)
	}
}

func (r *Relay) shownReading() device.Reading {
	if r.spec.Path.Lag == 0 {
		return r.Announced()
	}
	shown := r.shown
	shown.Stamp = r.stamp()
	return shown
}
