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

// announceAfter lets a master that polls on a new connection learn of a restart from its answer.
const announceAfter = 500 * time.Millisecond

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
	// restarted is the indication. announced is set once the master has confirmed an empty response that had it.
	restarted, announced bool
	subscribed           bool
	// sequence numbers the last unsolicited response, which is offered until it is confirmed.
	sequence byte
	offered  *offer
	// lastRequest gets lastAnswer again if it is repeated, so that no control runs twice.
	lastRequest, lastAnswer []byte
}

// offer is a fragment that waits for its confirmation. It has the events from one count up to another.
type offer struct {
	fragment   []byte
	from, upto int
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
	next      []byte
	selection selection
	// unasked fires while no answer on this connection has shown the master the indications.
	unasked <-chan time.Time
}

// Serve answers a master until the connection fails. The caller must then close it. A seat has one connection at a time.
func (s *Station) Serve(conn io.ReadWriter, seat *Seat) (err error) {
	t := &sitting{Station: s, Seat: seat, link: link{in: bufio.NewReader(conn), out: conn, addressed: true, own: s.Address, peer: s.MasterAddress}}
	t.inbox, t.unasked = t.link.listen(), time.After(announceAfter)
	if t.lastRequest != nil && t.lastRequest[1] != operate {
		t.lastRequest = nil // a master that has restarted may begin with any other
	}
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
	case <-s.unasked:
		return s.announce()
	}
	return nil
}

// announcement is the control byte of the empty unsolicited response.
const announcement = onlyFragment | wantsConfirm | unsolicited

// After a restart, a master that connects and asks nothing for 0.5 s gets an empty unsolicited response, every 5 s until it confirms that.
//
//reference:scada Device profile
func (s *sitting) announce() error {
	if !s.restarted || s.announced {
		return nil
	}
	s.unasked = time.After(confirmPatience)
	return s.link.send(s.fragment(announcement, unsolicitedResponse, 0, part{}))
}

// Unsolicited events go on from when a master enables class 1 until it disables it, across connections. A retry is unchanged.
//
//reference:scada Device profile
func (s *sitting) volunteer(now snapshot) error {
	if s.offered == nil || s.offered.from != s.confirmed {
		r := s.newReply(now)
		r.addEvents(eventsPerFragment)
		s.sequence++
		s.offered = s.offer(onlyFragment|unsolicited|s.sequence&fragmentSequence, unsolicitedResponse, 0, r.fragments()[0])
	}
	_, err := s.deliver(s.offered)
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

func (s *sitting) offer(control, function byte, indications uint16, p part) *offer {
	return &offer{s.fragment(control|wantsConfirm, function, indications, p), s.confirmed, p.upto}
}

// deliver sends an offer, and waits for its confirmation. Without that, its events stay owed.
func (s *sitting) deliver(o *offer) (confirmed bool, err error) {
	control, function := o.fragment[0], o.fragment[1]
	err = s.link.send(o.fragment)
	overdue := time.After(confirmPatience)
	for err == nil && (function == response || s.subscribed) {
		select {
		case err = <-s.lost:
		case <-overdue:
			return false, nil
		case request := <-s.requests:
			switch {
			case bytes.Equal(request, confirmationOf(control)):
				s.confirmed = max(s.confirmed, o.upto)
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
	case bytes.Equal(request, confirmationOf(announcement)):
		s.announced = true
		return nil
	case function == confirm, request[0]&onlyFragment != onlyFragment:
		return nil
	case function != read && bytes.Equal(request, s.lastRequest):
		return s.link.send(s.lastAnswer)
	}
	selected := s.selection
	s.selection, s.lastRequest = selection{}, nil
	if unanswered(function) {
		return nil
	}
	s.unasked = nil
	if function == read {
		return s.answerRead(sequence, request[requestHeader:])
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
		s.restarted, s.offered = false, nil // a retry would show the restart again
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
		if confirmed, err := s.deliver(s.offer(control, response, r.rejected, p)); !confirmed {
			return err
		}
	}
	return nil
}
