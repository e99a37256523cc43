package dnp3

import "slices"

// A master with Watched points leaves its outstation alone between events, so it must know which of them matter, and when some
// may be lost. Each of its reads also asks for the events that wait. So none that is older than a reading comes after it.

// upsets are the indications after which the events so far may not be all.
const upsets = restarted | eventsOverflow | deviceTrouble | corrupt

// findEvents passes on the point of each of a header's objects, if they are events of a kind that a profile can name.
func (h header) findEvents(objects []byte, event func(Point)) {
	for kind, group := range eventGroup {
		if group != h.group {
			continue
		}
		for c, index := (cursor{rest: objects}), h.first; len(c.rest) > 0; index++ {
			if h.indexWidth() > 0 {
				index = int(c.number(h.indexWidth()))
			}
			c.take(h.otherBits() / 8)
			event(Point{kind, uint16(index)})
		}
	}
}

// follow takes in any response, and reports whether it may show a change of a point that is watched.
// A recloser also tells of its currents, and reading it after each of those would cost more than polling it.
func (m *Master) follow(indications uint16, body []byte) (matters bool) {
	if m.options.Watched == nil {
		return true
	}
	traced := false
	_, err := parsePoints(body, func(p Point) {
		matters = matters || slices.Contains(m.options.Watched, p)
		traced = traced || slices.Contains(m.options.Traced, p)
	})
	upset := indications&upsets != 0 || err != nil
	if traced || upset {
		m.stirred.Store(true)
	}
	return matters || upset || len(body) == 0
}

// Stirred reports whether a point that is traced has had an event since the last call, or events may have been lost.
func (m *Master) Stirred() bool { return m.stirred.Swap(false) }

// waitingEvents starts a read.
func (m *Master) waitingEvents() []byte {
	if m.options.Watched == nil || !m.subscribed {
		return nil
	}
	return slices.Clip(everyClass)
}
