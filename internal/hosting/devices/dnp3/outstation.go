package dnp3

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"maps"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// confirmWithin is how long an unsolicited response waits before it is sent again.
	confirmWithin = time.Second
	mostEvents    = 100
)

// Values are an outstation's points, each kind from index 0.
type Values map[Kind][]int64

// eventGroup is where the changes of a kind are sent: in variation 1, which is laid out as usualVariation is.
var eventGroup = map[Kind]byte{Binary: 2, Counter: 22, Analog: 32}

// Outstation serves points to one master, from whatever address it is called by. Every change
// of an input is an event of class 1.
type Outstation struct {
	Read func() Values
	// Operate sets an analog output, or pulses a binary one with 1. It returns 0 if it does.
	Operate func(point Point, value int64) Status
	// Changes says that Read may now give something else.
	Changes <-chan struct{}
	// Restarted is the restart indication, which outlasts a connection. A master clears it.
	Restarted *atomic.Bool
	// Condition, if it is set, is asked each time that the points are read.
	Condition func() Condition
	// Selected, if it is set, is called as a control is selected.
	Selected func()
	// Last, if it is set, keeps the last response from one connection to the next, as behind a terminal server.
	// A request that has its number gets it again.
	Last *atomic.Pointer[[]byte]
}

// Flags are a point's quality, for one that is not simply online.
type Flags byte

// Some flags.
const (
	Offline    Flags = 0
	Lost       Flags = 0x04
	Forced     Flags = online | 0x10
	Chattering Flags = online | 0x20
)

// Condition is what is wrong or unusual in an outstation.
type Condition struct {
	Flags            map[Point]Flags
	Trouble, Corrupt bool
	// Unflagged has it send counters with no flags unless it is asked for them, and NeverFlagged even then.
	Unflagged, NeverFlagged bool
	// RefusesFlags has it turn down a read that names a variation of its counters, and send them with no flags.
	RefusesFlags bool
	// KeepsRestart has it ignore the clearing of the restart indication, and RefusesSelect know no select.
	KeepsRestart, RefusesSelect bool
	// HoldsEvents is how long an event waits before it is sent unasked.
	HoldsEvents time.Duration
	// DefersReads has it answer no read while an unsolicited response awaits its confirmation.
	DefersReads bool
}

// session is an outstation's state within one connection.
type session struct {
	*Outstation
	link      link
	values    Values
	condition Condition
	// events are encoded, oldest first. The first sent of them wait for the confirmation awaited.
	events     [][]byte
	overflowed bool
	sent       int
	awaited    []byte
	// pending is an unsolicited response that has not been confirmed, and retry when it is sent again.
	pending []byte
	retry   <-chan time.Time
	// held ends the wait of the oldest event that is yet to be sent, and released says that it has.
	held     <-chan time.Time
	released bool
	// deferred is a read that waits for that confirmation.
	deferred []byte
	// greeted is set once the empty response that follows a restart has been sent, or is not owed.
	greeted, subscribed bool
	sequence            byte
	selected            selection
}

// Serve answers one master until the connection fails. The caller must then close it.
func (o *Outstation) Serve(conn io.ReadWriter) error {
	s := &session{Outstation: o, link: link{in: bufio.NewReader(conn), out: conn}, greeted: !o.Restarted.Load()}
	s.refresh()
	in := s.link.listen()
	defer close(in.done)
	// Nothing can be sent until a request has given the addresses.
	for addressed := false; ; {
		var err error
		select {
		case err = <-in.lost:
		case request := <-in.requests:
			addressed, err = true, s.answer(request)
		case <-o.Changes:
			s.refresh()
		case <-s.held:
			s.held, s.released = nil, true
		case <-s.retry:
			err = s.sendPending()
		}
		if err == nil && addressed {
			err = s.volunteer()
		}
		if err != nil {
			return err
		}
	}
}

// refresh reads the points, and makes events of their changes.
func (s *session) refresh() {
	before := s.values
	if s.values = s.Read(); s.Condition != nil {
		s.condition = s.Condition()
	}
	for _, kind := range slices.Sorted(maps.Keys(eventGroup)) {
		for i, value := range s.values[kind] {
			switch {
			case i >= len(before[kind]) || before[kind][i] == value:
			case len(s.events) == mostEvents:
				s.overflowed = true
			default:
				form := layouts[[2]byte{byte(kind), usualVariation[kind]}]
				s.events = append(s.events, form.appendValue(indexed(eventGroup[kind], 1, uint16(i)), value, s.flags(kind, i)))
			}
		}
	}
}

func (s *session) flags(kind Kind, index int) byte {
	if flags, marked := s.condition.Flags[Point{kind, uint16(index)}]; marked {
		return byte(flags)
	}
	return online
}

func (s *session) fragment(control, function byte, indications uint16, body []byte) []byte {
	if s.Restarted.Load() {
		indications |= restarted
	}
	if len(s.events) > s.sent {
		indications |= classOneEvents
	}
	if s.condition.Trouble {
		indications |= deviceTrouble
	}
	if s.condition.Corrupt {
		indications |= corrupt
	}
	if s.overflowed {
		indications |= eventsOverflow
	}
	if control&wantsConfirm != 0 {
		s.awaited = confirmationOf(control)
	}
	return append(binary.BigEndian.AppendUint16([]byte{onlyFragment | control, function}, indications), body...)
}

// volunteer sends an unsolicited response, if one is due and none is waiting.
func (s *session) volunteer() error {
	switch {
	case s.awaited != nil:
		return nil
	case !s.greeted:
		s.greeted = true
	case !s.subscribed || len(s.events) == 0:
		s.held, s.released = nil, false
		return nil
	case s.condition.HoldsEvents > 0 && !s.released:
		if s.held == nil {
			s.held = time.After(s.condition.HoldsEvents)
		}
		return nil
	default:
		s.sent, s.released = len(s.events), false
	}
	s.pending = s.fragment(wantsConfirm|unsolicited|s.sequence&fragmentSequence, unsolicitedResponse, 0, slices.Concat(s.events[:s.sent]...))
	s.sequence++
	return s.sendPending()
}

func (s *session) sendPending() error {
	s.retry = time.After(confirmWithin)
	return s.link.send(s.pending)
}

func (s *session) answer(request []byte) error {
	control, function, objects := request[0]&fragmentSequence, request[1], request[requestHeader:]
	if function == confirm {
		if bytes.Equal(request, s.awaited) {
			s.events, s.overflowed = s.events[s.sent:], false
			s.sent, s.awaited, s.pending, s.retry = 0, nil, nil, nil
		}
		if deferred := s.deferred; deferred != nil && s.pending == nil {
			return s.answer(deferred)
		}
		return nil
	}
	if s.deferred = nil; function == read && s.pending != nil && s.condition.DefersReads {
		s.deferred = request
		return nil
	}
	if s.Last != nil {
		if last := s.Last.Load(); last != nil && (*last)[0]&fragmentSequence == control {
			return s.link.send(*last)
		}
	}
	if s.pending == nil {
		s.sent, s.awaited = 0, nil // events that were read and not confirmed are kept
	}
	selected := s.selected.allows(request)
	s.selected = selection{}
	var (
		body     []byte
		rejected uint16
	)
	headers, err := parseHeaders(objects, function >= write && function <= operateUnanswered)
	switch {
	case function > operateUnanswered && function != enableUnsolicited && function != disableUnsolicited,
		function == selectControl && s.condition.RefusesSelect:
		rejected = unknownFunction
	case err != nil:
		rejected = unknownObject
	case function == read:
		if body, rejected = s.read(headers); s.pending == nil && s.sent > 0 {
			control |= wantsConfirm
		}
	case function == write:
		rejected = s.write(headers)
	case function > operateUnanswered:
		if slices.ContainsFunc(headers, header.isClassOne) {
			s.subscribed = function == enableUnsolicited
		}
	case slices.ContainsFunc(headers, func(h header) bool { return h.group != groupBinaryControl && h.group != groupAnalogControl }):
		rejected = unknownObject
	default:
		if function == selectControl {
			s.selected = selectionBy(request)
			if s.Selected != nil {
				s.Selected()
			}
		}
		s.control(headers, function, selected)
		if body = objects; function == operateUnanswered {
			return nil
		}
	}
	if responseHeader+len(body) > maxFragment {
		body, rejected, control = nil, badParameter, control&^wantsConfirm
	}
	answer := s.fragment(control, response, rejected, body)
	if s.Last != nil {
		s.Last.Store(&answer)
	}
	return s.link.send(answer)
}

func (s *session) read(headers []header) (body []byte, rejected uint16) {
	s.refresh()
	for _, h := range headers {
		kind := Kind(h.group)
		switch {
		case len(body) > maxFragment:
			return body, rejected
		case h.group == groupClass && h.variation == classStatic:
			for _, kind := range slices.Sorted(maps.Keys(s.values)) {
				body = s.appendPoints(body, kind, usualVariation[kind], 0, len(s.values[kind])-1)
			}
			continue
		case h.group == groupClass:
			if h.variation == classOne && s.pending == nil && s.sent == 0 {
				s.sent, body = len(s.events), append(slices.Concat(s.events...), body...)
			}
			continue
		}
		const bareCounter = 5
		switch c := s.condition; {
		case kind != Counter:
		case c.RefusesFlags && h.variation != 0:
			return nil, unknownObject
		case c.RefusesFlags, c.NeverFlagged, c.Unflagged && h.variation == 0:
			h.variation = bareCounter
		}
		// A variation that is not offered is answered in the usual one.
		if form := layouts[[2]byte{h.group, h.variation}]; form.size() == 0 || form.float {
			h.variation = usualVariation[kind]
		}
		for _, span := range h.spans(len(s.values[kind])) {
			switch {
			case len(s.values[kind]) == 0:
				rejected |= unknownObject
			case span[1] >= len(s.values[kind]):
				rejected |= badParameter
			default:
				body = s.appendPoints(body, kind, h.variation, span[0], span[1])
			}
		}
	}
	return body, rejected
}

func (s *session) appendPoints(b []byte, kind Kind, variation byte, first, last int) []byte {
	b = appendRange(b, byte(kind), variation, uint16(first), uint16(last))
	for i, value := range s.values[kind][first : last+1] {
		b = layouts[[2]byte{byte(kind), variation}].appendValue(b, value, s.flags(kind, first+i))
	}
	return b
}

// write takes only the clearing of the restart indication.
func (s *session) write(headers []header) (rejected uint16) {
	for _, h := range headers {
		if !h.clearsRestart() {
			return badParameter
		}
		s.Restarted.Store(s.condition.KeepsRestart)
	}
	return 0
}

// control puts each control's status in the request, which is then the response.
func (s *session) control(headers []header, function byte, selected bool) {
	for _, h := range headers {
		for _, o := range h.objects {
			point, value := Point{AnalogOutput, o.index}, o.value
			if h.group == groupBinaryControl {
				point.Kind, value = BinaryOutput, 1
			}
			var status Status
			switch code := o.value & 0x0f; {
			case int(o.index) >= len(s.values[point.Kind]) || point.Kind == BinaryOutput && code != pulseOn && code != latchOn:
				status, s.selected = NotSupported, selection{}
			case function == operate && !selected:
				status = NoSelect
			case function != selectControl:
				status = s.Operate(point, value)
			}
			o.setStatus(status)
		}
	}
}
