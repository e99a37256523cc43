package dnp3

import (
	"encoding/binary"
	"slices"
)

const (
	// withTime is the variation of a binary's event that has its absolute time.
	withTime = 2
	// So many fit in a fragment, with their header.
	eventsPerFragment, bitsPerFragment = 225, 2000
)

// part is whole headers with their objects. If it has events, upto is the table's count at the last of them.
type part struct {
	body []byte
	upto int
}

// reply is a Station's answer to a read, all of one instant.
type reply struct {
	snapshot
	// sent counts the events that the master has, with those that are in the reply.
	sent           int
	events, points []part
	rejected       uint16
}

func (s *sitting) newReply(now snapshot) *reply {
	return &reply{snapshot: now, sent: max(s.confirmed, now.dropped)}
}

func (r *reply) read(objects []byte) {
	headers, err := parseHeaders(objects, false)
	if err != nil {
		r.rejected = badParameter
	}
	for _, h := range headers {
		switch {
		case h.group == groupClass && h.variation == classStatic:
			// Outputs have no events, so a master that got them here would keep their quality for too long.
			r.addBits(Binary, r.inputs, header{qualifier: allPoints})
		case h.isClassOne(), h.group == eventGroup[Binary]:
			if h.qualifier == allPoints {
				h.count = KeptEvents
			}
			r.addEvents(h.count)
		case h.group == groupClass:
		case Kind(h.group) == Binary:
			r.addBits(Binary, r.inputs, h)
		case Kind(h.group) == BinaryOutput:
			r.addBits(BinaryOutput, r.outputs, h)
		default:
			r.rejected |= unknownObject
		}
	}
}

func (r *reply) addEvents(most int) {
	owed := r.changes[r.sent-r.dropped:]
	for some := range slices.Chunk(owed[:min(most, len(owed))], eventsPerFragment) {
		body := binary.LittleEndian.AppendUint16([]byte{eventGroup[Binary], withTime, indexed16}, uint16(len(some)))
		for _, c := range some {
			body = c.appendTo(body)
		}
		r.sent += len(some)
		r.events = append(r.events, part{body, r.sent})
	}
}

// addBits always gives their flags, whichever variation is asked for.
func (r *reply) addBits(kind Kind, bits []Bit, h header) {
	for _, span := range h.spans(len(bits)) {
		first, end := span[0], span[1]+1
		if end > len(bits) {
			r.rejected, end = r.rejected|badParameter, len(bits)
		}
		for first < end {
			some := bits[first:min(end, first+bitsPerFragment)]
			if gap := slices.IndexFunc(some, func(b Bit) bool { return b.Quality == Absent }); gap >= 0 {
				some = some[:gap]
			}
			if len(some) == 0 {
				first++
				if h.qualifier != allPoints {
					r.rejected |= badParameter
				}
				continue
			}
			body := appendRange(nil, byte(kind), usualVariation[kind], uint16(first), uint16(first+len(some)-1))
			for _, bit := range some {
				body = append(body, bit.encoded())
			}
			r.points, first = append(r.points, part{body: body}), first+len(some)
		}
	}
}

// fragments packs the reply into at least one. Events come first, so that none overwrites a later value.
func (r *reply) fragments() []part {
	packed := []part{{}}
	for _, p := range slices.Concat(r.events, r.points) {
		last := &packed[len(packed)-1]
		if responseHeader+len(last.body)+len(p.body) > maxFragment {
			packed = append(packed, p)
			continue
		}
		last.body, last.upto = append(last.body, p.body...), max(last.upto, p.upto)
	}
	return packed
}
