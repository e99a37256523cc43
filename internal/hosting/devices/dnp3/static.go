package dnp3

import (
	"cmp"
	"errors"
)

// otherBytes has the size of each variation, from 1, of the groups that a poll may bring and no profile can name.
// A variation of size 0 is not among them.
var otherBytes = map[byte][]int{
	groupDoubleBit: {0, 1},
	21:             {5, 3, 0, 0, 11, 9, 0, 0, 4, 2}, // frozen counters
	31:             {5, 3, 11, 9, 4, 2, 5, 9},       // frozen analogs
	34:             {2, 4, 4},                       // deadbands
	40:             {0, 0, 5, 9},                    // analog outputs in floating point
	50:             {6, 10, 6, 11},                  // times
	102:            {1},                             // bytes

	// Events: of binary and double-bit inputs, of binary outputs and of their controls; of counters; of analogs; and their common time.
	2: bitEvents, 4: bitEvents, 11: bitEvents, 13: bitEvents,
	22: counterEvents, 23: counterEvents,
	32: analogEvents, 33: analogEvents, 42: analogEvents, 43: analogEvents,
	51: {6, 6},
}

var (
	bitEvents     = []int{1, 7, 3}
	counterEvents = []int{5, 3, 5, 3, 11, 9, 11, 9}
	analogEvents  = []int{5, 3, 11, 9, 5, 9, 11, 15}
)

const (
	groupDoubleBit = 3
	// The variation of these is their length.
	groupString, groupStringEvent = 110, 111
)

// otherBits is the size of each of a header's objects, if they are to be passed over, and otherwise 0.
func (h header) otherBits() int {
	sizes, variation := otherBytes[h.group], int(h.variation)
	switch {
	case h.group == groupDoubleBit && variation == 1:
		return 2
	case h.group == groupString, h.group == groupStringEvent:
		return 8 * variation
	case variation >= 1 && variation <= len(sizes):
		return 8 * sizes[variation-1]
	}
	return 0
}

// parsePoints finds the points in a response, and passes on each that has an event. With errUnknown, it gives those that came first.
//
// Class 0 may have double-bit inputs, frozen values, strings and other kinds of point that no profile uses. The gateway passes them
// over. It reads nothing that comes after an object whose size it does not know, such as a maker's own.
//
//reference:devices Readings
func parsePoints(body []byte, event func(Point, object)) (map[Point]object, error) {
	found := map[Point]object{}
	for c := (cursor{rest: body}); len(c.rest) > 0; {
		h, err := c.header()
		if bits := h.otherBits(); err == nil && bits > 0 {
			h.findEvents(c.take((h.count*(bits+8*h.indexWidth())+7)/8), event)
		} else if err == nil {
			err = c.objects(&h)
		}
		if err := cmp.Or(c.checkWhole(h), err); errors.Is(err, errUnknown) {
			return found, err
		} else if err != nil {
			return nil, err
		}
		for _, o := range h.objects {
			found[Point{Kind(h.group), o.index}] = o
		}
	}
	return found, nil
}

// sound reports whether a point's flags say that its value is the present one.
func (k Kind) sound(flags byte) bool {
	if k == Counter {
		flags &^= counted
	}
	return flags == online
}
