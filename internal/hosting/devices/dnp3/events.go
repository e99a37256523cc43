package dnp3

import "slices"

// A master that follows events leaves its outstation alone between them, so it must know which of them matter, and when some
// may be lost. Each of its reads also asks for the events that wait. So none that is older than a reading comes after it.

// upsets are the indications after which the events so far may not be all.
const upsets = restarted | eventsOverflow | deviceTrouble | corrupt

// Follower takes an outstation's events in their order, from the master's own goroutine. It must not block.
type Follower interface {
	// Changed gives the new value of the watched point that has an index. A binary one's is 0 or 1.
	Changed(index int, value int64)
	// Missed says that a change may have gone unreported.
	Missed()
}

// eventValues has, for each variation of a kind's events from 1, the static variation with the same flags and value.
// A counter's difference has none.
var eventValues = map[Kind][]byte{Binary: {2, 2, 2}, Counter: {1, 2, 0, 0, 1, 2, 0, 0}, Analog: {1, 2, 1, 2, 5, 6, 5, 6}}

// findEvents passes on each of a header's objects, if they are events of a kind that a profile can name.
func (h header) findEvents(objects []byte, event func(Point, object)) {
	for kind, group := range eventGroup {
		if group != h.group {
			continue
		}
		form := layouts[[2]byte{byte(kind), eventValues[kind][h.variation-1]}]
		for c, index := (cursor{rest: objects}), h.first; len(c.rest) > 0; index++ {
			if h.indexWidth() > 0 {
				index = int(c.number(h.indexWidth()))
			}
			event(Point{kind, uint16(index)}, form.decode(uint16(index), c.take(h.otherBits()/8)))
		}
	}
}

// follow takes in any response, and reports whether it may show a change of a point that is watched.
// A recloser also tells of its currents, and reading it after each of those would cost more than polling it.
func (m *Master) follow(indications uint16, body []byte) (matters bool) {
	follower := m.options.Follower
	if follower == nil {
		return true
	}
	_, err := parsePoints(body, func(p Point, event object) {
		for i, watched := range m.options.Watched {
			switch {
			case watched != p:
				continue
			case p.Kind.sound(event.flags):
				follower.Changed(i, event.value)
			default:
				follower.Missed()
			}
			matters = true
		}
	})
	upset := indications&upsets != 0 || err != nil
	if upset {
		follower.Missed()
	}
	return matters || upset || len(body) == 0
}

// waitingEvents starts a read.
func (m *Master) waitingEvents() []byte {
	if m.options.Follower == nil || !m.subscribed {
		return nil
	}
	return slices.Clip(everyClass)
}
