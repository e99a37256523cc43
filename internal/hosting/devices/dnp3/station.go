package dnp3

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"time"
)

// confirmPatience is how long a Station waits for a master to confirm a fragment.
const confirmPatience = 5 * time.Second

// Station is an outstation for a control room: thousands of binary inputs with timed events of class 1, and latches that must be selected first.
// Outstation stands in for one relay instead, faults and all.
type Station struct {
	Address, MasterAddress uint16
	// Points is called before each use of them. The table must have been set.
	Points func() *Table
	// Select says of each latch whether it could be operated, and Operate whether it has been. 0 means yes.
	Select, Operate func([]Latch) []Status
}

// Seat is what a Station remembers of one master, from each of its connections to the next.
type Seat struct {
	// confirmed counts the table's events that the master has, or that came before its time.
	confirmed int
	restarted bool
}

// NewSeat is for a master that has not connected before.
func (s *Station) NewSeat() *Seat {
	return &Seat{confirmed: s.Points().snapshot().count(), restarted: true}
}

// sitting is a Station's state within one connection.
type sitting struct {
	*Station
	*Seat
	inbox
	link link
	// next is a request that came during the wait for a confirmation.
	next       []byte
	subscribed bool
	sequence   byte
	selection  selection
	// lastRequest gets lastAnswer again if it is repeated, so that no control runs twice.
	lastRequest, lastAnswer []byte
}

// Serve answers a master until the connection fails. The caller must then close it. A seat has one connection at a time.
func (s *Station) Serve(conn io.ReadWriter, seat *Seat) (err error) {
	t := &sitting{Station: s, Seat: seat, link: link{in: bufio.NewReader(conn), out: conn, addressed: true, own: s.Address, peer: s.MasterAddress}}
	t.inbox = t.link.listen()
	defer close(t.done)
	for err == nil {
		err = t.step()
	}
	return err
}

func (s *sitting) step() error {
	if request := s.next; request != nil {
		s.next = nil
		return s.answer(request)
	}
	now := s.Points().snapshot()
	if s.subscribed && s.confirmed < now.count() {
		return s.volunteer(now)
	}
	select {
	case err := <-s.lost:
		return err
	case s.next = <-s.requests:
	case <-now.outdated:
	}
	return nil
}

// Unsolicited responses begin once a master enables class 1 on its connection. There is no empty one at the start.
//
//reference:scada Device profile
func (s *sitting) volunteer(now snapshot) error {
	r := s.newReply(now)
	r.addEvents(eventsPerFragment)
	s.sequence++
	_, err := s.deliver(onlyFragment|unsolicited|s.sequence&fragmentSequence, unsolicitedResponse, 0, r.fragments()[0])
	return err
}

// fragment puts the indications before a part.
func (s *sitting) fragment(control, function byte, indications uint16, p part) []byte {
	now := s.Points().snapshot()
	if s.restarted {
		indications |= restarted
	}
	if max(s.confirmed, p.upto) < now.count() {
		indications |= classOneEvents
	}
	if s.confirmed < now.dropped {
		indications |= eventsOverflow
	}
	return append(binary.BigEndian.AppendUint16([]byte{control, function}, indications), p.body...)
}

// deliver sends a part, and waits for its confirmation. Without that, its events stay owed.
func (s *sitting) deliver(control, function byte, indications uint16, p part) (confirmed bool, err error) {
	err = s.link.send(s.fragment(control|wantsConfirm, function, indications, p))
	overdue := time.After(confirmPatience)
	for err == nil {
		select {
		case err = <-s.lost:
		case <-overdue:
			return false, nil
		case request := <-s.requests:
			switch {
			case bytes.Equal(request, confirmationOf(control)):
				s.confirmed = max(s.confirmed, p.upto)
				return true, nil
			case request[1] == confirm:
			case function == response: // the master has given this answer up
				s.next = request
				return false, nil
			case request[1] == read: // it must not overtake the events that are on their way
				s.next = request
			default:
				s.next, err = nil, s.answer(request)
			}
		}
	}
	return false, err
}

// Broadcasts are ignored. Setting the time, restarts, freezes, assigning classes, files and attributes are not supported.
//
//reference:scada Device profile
func (s *sitting) answer(request []byte) error {
	sequence, function := request[0]&fragmentSequence, request[1]
	switch {
	case function == confirm, request[0]&onlyFragment != onlyFragment:
		return nil
	case function != read && bytes.Equal(request, s.lastRequest):
		return s.link.send(s.lastAnswer)
	}
	selected := s.selection
	s.selection, s.lastRequest = selection{}, nil
	if function == read {
		return s.answerRead(sequence, request[requestHeader:])
	}
	if unanswered(function) {
		return nil
	}
	body, rejected := s.obey(slices.Clone(request), selected)
	s.lastRequest, s.lastAnswer = request, s.fragment(onlyFragment|sequence, response, rejected, part{body: body})
	return s.link.send(s.lastAnswer)
}

// unanswered reports whether a function is one that gets no response: a direct operate or a freeze of that sort.
func unanswered(function byte) bool {
	const freeze, freezeAndClear, freezeAt = 8, 10, 12
	return slices.Contains([]byte{operateUnanswered, freeze, freezeAndClear, freezeAt}, function)
}

// An output is group 12, variation 1, with a count of 1 and the qualifier 0x17 or 0x28. Group 10, variation 2, is the same as
// `ordered`, and is in no class.
//
//reference:scada Device profile
func (s *sitting) obey(request []byte, selected selection) (body []byte, rejected uint16) {
	function := request[1]
	subscribes := function == enableUnsolicited || function == disableUnsolicited
	headers, err := parseHeaders(request[requestHeader:], !subscribes)
	switch {
	case function > directOperate && !subscribes:
		return nil, unknownFunction
	case err != nil:
		return nil, unknownObject
	case subscribes:
		if slices.ContainsFunc(headers, header.isClassOne) {
			s.subscribed = function == enableUnsolicited
		}
	case function != write:
		return s.control(request, headers, selected)
	case len(headers) != 1 || !headers[0].clearsRestart():
		return nil, badParameter
	default:
		s.restarted = false
	}
	return nil, 0
}

// Class 0 is group 1, variation 2. Every read gets the flags, whichever variation it asks for. A response may have many
// fragments of 2,048 bytes, and waits 5 s for each confirmation.
//
//reference:scada Device profile
func (s *sitting) answerRead(sequence byte, objects []byte) error {
	r := s.newReply(s.Points().snapshot())
	r.read(objects)
	parts := r.fragments()
	for i, p := range parts {
		control, last := (sequence+byte(i))&fragmentSequence, i == len(parts)-1
		if i == 0 {
			control |= firstFragment
		}
		if last {
			control |= lastFragment
		}
		if last && p.upto == 0 {
			return s.link.send(s.fragment(control, response, r.rejected, p))
		}
		if confirmed, err := s.deliver(control, response, r.rejected, p); !confirmed {
			return err
		}
	}
	return nil
}
