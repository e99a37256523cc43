package gateway

import (
	"sync"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

// eventLog gathers a relay's events from a protocol's goroutine. It outlasts a connection, since the relay forgets an event once that is confirmed.
type eventLog struct {
	inputs
	lock   sync.Mutex
	events device.Events
}

// Changed takes the new value of one of the inputs.
func (l *eventLog) Changed(index int, value int64) {
	on := l.isOn(index, value)
	switch {
	case l.local.has(index):
		l.add(device.Events{Visited: on})
	case l.tag.has(index):
		l.add(device.Events{Tagged: on})
	case l.healthy.has(index):
		l.add(device.Events{Incomplete: !on})
	case !l.active.has(index):
	case l.bitForEach && on:
		l.add(device.WentTo(plan.Group(index - l.active.from + 1)))
	case l.bitForEach:
	default:
		group, isOne := l.groupOf(value)
		l.add(device.WentTo(group))
		l.add(device.Events{Incomplete: !isOne})
	}
}

// Missed takes in that events may have been lost.
func (l *eventLog) Missed() { l.add(device.Events{Incomplete: true}) }

func (l *eventLog) add(events device.Events) {
	l.lock.Lock()
	defer l.lock.Unlock()
	l.events.Add(events)
}

// takeEvents returns those since the last call.
func (l *eventLog) takeEvents() (events device.Events) {
	l.lock.Lock()
	defer l.lock.Unlock()
	events, l.events = l.events, events
	return events
}
