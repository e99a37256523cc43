package dnp3

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"
)

// Codes of a binary control.
const (
	pulseOn = 0x01
	latchOn = 0x03
)

// Options say how to talk to an outstation.
type Options struct {
	Master, Outstation uint16
	// Timeout bounds each request.
	Timeout time.Duration
	// Unsolicited asks the outstation to send its events as they happen.
	Unsolicited bool
	// Notify is called with nil for each event or restart, and with the cause once the
	// connection is lost. It is called from another goroutine, and must not block.
	Notify func(lost error)
}

// Master talks to one outstation, for one goroutine. After any error but a Refusal its
// connection must be closed, which also ends it.
type Master struct {
	link    link
	options Options
	// responses is closed, with lost set, when nothing more can be received.
	responses chan []byte
	lost      error
	sequence  byte
	// restarted is set from a restart indication until it has been dealt with.
	restarted bool
}

// Open starts a master on a connection.
func Open(conn io.ReadWriter, options Options) (*Master, error) {
	const mostFragments = 16
	m := &Master{
		link:    link{in: bufio.NewReader(conn), out: conn, direction: fromMaster, addressed: true, own: options.Master, peer: options.Outstation},
		options: options, responses: make(chan []byte, mostFragments),
	}
	go func() {
		m.lost = m.listen()
		close(m.responses)
		options.Notify(m.lost)
	}()
	return m, m.subscribe()
}

// listen confirms what asks for it at once, since an outstation may answer nothing until then.
func (m *Master) listen() error {
	for {
		fragment, err := m.link.receive()
		if err != nil {
			return err
		}
		if len(fragment) < responseHeader || fragment[1] != response && fragment[1] != unsolicitedResponse {
			return fmt.Errorf("%w: not a response", errMalformed)
		}
		if control := fragment[0]; control&wantsConfirm != 0 {
			if err := m.link.send([]byte{onlyFragment | control&(unsolicited|fragmentSequence), confirm}); err != nil {
				return err
			}
		}
		if fragment[1] == unsolicitedResponse {
			m.options.Notify(nil)
			continue
		}
		select {
		case m.responses <- fragment:
		default:
			return errors.New("the outstation sends responses that nobody asked for")
		}
	}
}

// errRejected is an answer to a request that the outstation did not follow.
var errRejected = errors.New("the outstation does not know that function or point")

// call makes a request, and returns the objects of the response.
func (m *Master) call(function byte, objects []byte) ([]byte, error) {
	m.sequence = (m.sequence + 1) & fragmentSequence
	if err := m.link.send(append([]byte{onlyFragment | m.sequence, function}, objects...)); err != nil {
		return nil, err
	}
	timeout := time.NewTimer(m.options.Timeout)
	defer timeout.Stop()
	var body []byte
	for first := byte(firstFragment); ; first = 0 {
		select {
		case <-timeout.C:
			return nil, fmt.Errorf("no answer from outstation %d to master %d: %w", m.options.Outstation, m.options.Master, os.ErrDeadlineExceeded)
		case fragment, open := <-m.responses:
			if !open {
				return nil, m.lost
			}
			if fragment[0]&(firstFragment|fragmentSequence) != first|m.sequence {
				return nil, errors.New("the outstation answered out of turn")
			}
			indications := binary.BigEndian.Uint16(fragment[requestHeader:])
			m.restarted = m.restarted || indications&restarted != 0
			body = append(body, fragment[responseHeader:]...)
			if fragment[0]&lastFragment == 0 {
				m.sequence = (m.sequence + 1) & fragmentSequence
				continue
			}
			if indications&requestRejected != 0 {
				return body, errRejected
			}
			return body, nil
		}
	}
}

// subscribe asks for events, which an outstation stops sending when it restarts.
func (m *Master) subscribe() error {
	if !m.options.Unsolicited {
		return nil
	}
	_, err := m.call(enableUnsolicited, []byte{groupClass, classOne, allPoints, groupClass, classOne + 1, allPoints, groupClass, classOne + 2, allPoints})
	if err != nil {
		return fmt.Errorf("enabling unsolicited events: %w", err)
	}
	return nil
}

// recover clears the restart indication first, so that a further restart sets it anew.
func (m *Master) recover() error {
	if _, err := m.call(write, []byte{groupIndications, 1, range8, restartIndex, restartIndex, 0}); err != nil {
		return fmt.Errorf("clearing the restart indication: %w", err)
	}
	m.restarted = false
	defer m.options.Notify(nil)
	return m.subscribe()
}

// Read reads points in one request. A binary point is 0 or 1.
func (m *Master) Read(points ...Point) ([]int64, error) {
	var request []byte
	for rest := points; len(rest) > 0; {
		first, run := rest[0], 1
		for run < len(rest) && rest[run].Kind == first.Kind && int(rest[run].Index) == int(first.Index)+run {
			run++
		}
		request, rest = appendRange(request, byte(first.Kind), 0, first.Index, rest[run-1].Index), rest[run:]
	}
	body, err := m.call(read, request)
	if err != nil {
		return nil, fmt.Errorf("reading %v: %w", points, err)
	}
	headers, err := parseHeaders(body, true)
	if err != nil {
		return nil, err
	}
	found := map[Point]object{}
	for _, h := range headers {
		for _, o := range h.objects {
			found[Point{Kind(h.group), o.index}] = o
		}
	}
	values := make([]int64, len(points))
	for i, point := range points {
		if !found[point].good {
			return nil, fmt.Errorf("%s is missing, offline or forced", point)
		}
		values[i] = found[point].value
	}
	// Here, and not ahead of a control, which must leave at once.
	if m.restarted {
		err = m.recover()
	}
	return values, err
}

// Set writes an analog output.
func (m *Master) Set(index uint16, value int16) error {
	return m.control(append(binary.LittleEndian.AppendUint16(indexed(groupAnalogControl, 2, index), uint16(value)), 0))
}

// Pulse pulses a binary output once.
func (m *Master) Pulse(index uint16) error {
	const onMS = 10
	return m.control(slices.Concat(indexed(groupBinaryControl, 1, index), []byte{pulseOn, 1, onMS, 0, 0, 0, 0, 0, 0, 0, 0}))
}

// control operates directly. The answer repeats the request, with a status as its last byte.
func (m *Master) control(request []byte) error {
	echo, err := m.call(directOperate, request)
	status := len(request) - 1
	repeated := len(echo) == len(request) && bytes.Equal(echo[:status], request[:status])
	switch {
	case repeated && echo[status] != 0:
		return Refusal(echo[status])
	case errors.Is(err, errRejected) && len(echo) == 0:
		return NotSupported
	case err == nil && !repeated:
		return fmt.Errorf("%w: the answer to a control does not repeat it", errMalformed)
	}
	return err
}
