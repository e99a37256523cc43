package dnp3

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/task"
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
	// Follower, if it is set, is given the events of the Watched points, and no others are notified.
	Follower Follower
	Watched  []Point
	// Hurried spares a request as the connection opens. The events are asked for again later, in case that one was taken for a repeat.
	Hurried bool
	// MustSelect keeps a control that cannot be selected from being operated directly.
	MustSelect bool
	// Unflagged accepts a value with no flags, from an outstation that will give none.
	Unflagged bool
	// Flagged has the kinds that have come with flags, and so never count without. The master keeps it up to date for the next connection.
	Flagged *Kinds
	// Aside, if it is set, takes what the master sends unasked. It must lead to the same connection.
	Aside io.Writer
	// Notify is called with nil for each event or restart, and with the cause once the
	// connection is lost. It is called from another goroutine, and must not block.
	Notify func(lost error)
	// Tasks starts that goroutine.
	Tasks task.Starter
}

// Master talks to one outstation, for one goroutine. After any error but a Status, ErrUnusable or
// ErrTrouble its connection must be closed, which also ends it.
type Master struct {
	link    link
	options Options
	// responses is closed, with lost set, when nothing more can be received.
	responses chan []byte
	lost      error
	sequence  byte
	// crossed is signalled as an unsolicited response is confirmed.
	crossed chan struct{}
	// indications are those of the last response.
	indications uint16
	// An outstation that still shows a restart is asked to clear it at clearAt, and clearPause later again.
	clearAt    time.Time
	clearPause time.Duration
	// subscribeAt, unless it is zero, is when a reading is to ask for events again.
	subscribeAt time.Time
	// What the outstation has turned out to do.
	subscribed, keepsRestart bool
	takes                    readForm
	// unflagged has the kinds that the last reading gave without flags. Some that used to have them have lacked them since flagsMissed.
	unflagged   Kinds
	flagsMissed time.Time
	refusals    refusals
	// direct has the controls that it takes only with no select. That differs from point to point.
	direct map[string]bool
}

// Errors after which the connection is still sound.
var (
	// ErrUnusable is an answer that does not give what was asked for.
	ErrUnusable = errors.New("the answer is of no use")
	// ErrTrouble is an outstation's word that it cannot be relied on.
	ErrTrouble = errors.New("the outstation indicates device trouble or a corrupt configuration")

	errRejected = fmt.Errorf("%w: the outstation does not know that function or point", ErrUnusable)
)

// hurriedFor outlasts the commands for which a connection was hurried.
const hurriedFor = 5 * time.Second

// Open starts a master on a connection.
func Open(conn io.ReadWriter, options Options) (*Master, error) {
	const mostFragments, longestFrame = 16, 292
	options.Flagged = cmp.Or(options.Flagged, new(Kinds))
	m := &Master{
		link:    link{in: bufio.NewReaderSize(conn, longestFrame), out: conn, aside: options.Aside, direction: fromMaster, addressed: true, own: options.Master, peer: options.Outstation},
		options: options, responses: make(chan []byte, mostFragments), crossed: make(chan struct{}, 1), direct: map[string]bool{},
	}
	options.Tasks.Go(func() {
		m.lost = m.listen()
		close(m.responses)
		options.Notify(m.lost)
	})
	if options.Hurried && options.Unsolicited {
		m.subscribeAt = time.Now().Add(hurriedFor)
		return m, m.subscribe()
	}
	// Behind a terminal server, an outstation takes a request with the last connection's last number for a
	// repeat, and gives its stored answer. So nothing rests on the first.
	if _, err := m.call(disableUnsolicited, everyClass); err != nil && !errors.Is(err, errRejected) {
		return nil, err
	}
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
			if err := m.link.sendOn(m.link.unasked(), []byte{onlyFragment | control&(unsolicited|fragmentSequence), confirm}); err != nil {
				return err
			}
		}
		matters := m.follow(binary.BigEndian.Uint16(fragment[requestHeader:]), fragment[responseHeader:])
		if fragment[1] == unsolicitedResponse {
			select {
			case m.crossed <- struct{}{}:
			default:
			}
			if matters {
				m.options.Notify(nil)
			}
			continue
		}
		select {
		case m.responses <- fragment:
		default: // nobody asked for so many
		}
	}
}

// call makes a request, and returns the objects of the response.
func (m *Master) call(function byte, objects []byte) ([]byte, error) {
	for len(m.responses) > 0 {
		<-m.responses
	}
	for len(m.crossed) > 0 {
		<-m.crossed
	}
	m.sequence = (m.sequence + 1) & fragmentSequence
	if err := m.link.send(append([]byte{onlyFragment | m.sequence, function}, objects...)); err != nil {
		return nil, err
	}
	timeout := time.NewTimer(m.options.Timeout)
	defer timeout.Stop()
	return m.await(timeout, function == read)
}

// await joins the fragments of the response to the last request. An outstation puts a read off while an unsolicited
// response awaits its confirmation, so the time for one starts again, once, if the two have crossed.
func (m *Master) await(timeout *time.Timer, deferrable bool) (body []byte, _ error) {
	var crossed <-chan struct{}
	if m.indications = 0; deferrable {
		crossed = m.crossed
	}
	for first := byte(firstFragment); ; {
		select {
		case <-crossed:
			crossed = nil
			timeout.Reset(m.options.Timeout)
		case <-timeout.C:
			return nil, fmt.Errorf("no answer from outstation %d to master %d: %w", m.options.Outstation, m.options.Master, os.ErrDeadlineExceeded)
		case fragment, open := <-m.responses:
			if !open {
				return nil, m.lost
			}
			if fragment[0]&(firstFragment|fragmentSequence) != first|m.sequence {
				continue // a repeat, or a late answer to an earlier request
			}
			m.indications |= binary.BigEndian.Uint16(fragment[requestHeader:])
			body = append(body, fragment[responseHeader:]...)
			if fragment[0]&lastFragment == 0 {
				m.sequence, first = (m.sequence+1)&fragmentSequence, 0
				continue
			}
			if m.indications&requestRejected != 0 {
				return body, errRejected
			}
			return body, nil
		}
	}
}

var everyClass = []byte{groupClass, classOne, allPoints, groupClass, classOne + 1, allPoints, groupClass, classOne + 2, allPoints}

// subscribe asks for events, which an outstation stops sending when it restarts.
func (m *Master) subscribe() error {
	if !m.options.Unsolicited {
		return nil
	}
	_, err := m.call(enableUnsolicited, everyClass)
	m.subscribed = err == nil
	if err != nil && !errors.Is(err, errRejected) {
		return fmt.Errorf("enabling unsolicited events: %w", err)
	}
	return nil
}

// Reports says whether the outstation can be relied on to send its events. One that never clears its
// restart indication cannot, since its next restart would not show.
func (m *Master) Reports() bool { return m.subscribed && !m.keepsRestart }

// recover deals with the last response's restart indication. It clears that first, so that a further restart sets it anew.
func (m *Master) recover() error {
	const firstPause, longestPause = time.Second, time.Minute
	if m.indications&restarted == 0 {
		m.clearAt, m.clearPause = time.Time{}, 0
		m.keepsRestart = false
		return nil
	}
	if m.keepsRestart = m.clearPause != 0; !m.keepsRestart {
		m.refusals.booted, m.flagsMissed = time.Now(), time.Time{}
		*m.options.Flagged &^= outlastedBoot
	}
	if time.Now().Before(m.clearAt) {
		return nil
	}
	_, err := m.call(write, []byte{groupIndications, 1, range8, restartIndex, restartIndex, 0})
	if err != nil && !errors.Is(err, errRejected) {
		return fmt.Errorf("clearing the restart indication: %w", err)
	}
	m.clearPause = min(max(2*m.clearPause, firstPause), longestPause)
	m.clearAt = time.Now().Add(m.clearPause)
	defer m.options.Notify(nil)
	return m.subscribe()
}

// readForm is a way to ask for points, from the best to the one that every outstation takes.
type readForm int

const (
	// withFlags names a variation: an outstation whose usual one has no flags may send a lost point's last value in it.
	withFlags readForm = iota
	anyVariation
	classZero
)

func (m *Master) fetch(points []Point, form readForm) ([]byte, error) {
	request := m.waitingEvents()
	if form == classZero {
		return m.call(read, append(request, groupClass, classStatic, allPoints))
	}
	for len(points) > 0 {
		first, run, variation := points[0], 1, byte(0)
		for run < len(points) && points[run].Kind == first.Kind && int(points[run].Index) == int(first.Index)+run {
			run++
		}
		if form == withFlags {
			variation = usualVariation[first.Kind]
		}
		request, points = appendRange(request, byte(first.Kind), variation, first.Index, points[run-1].Index), points[run:]
	}
	return m.call(read, request)
}

// Read reads points in one request, if the outstation vouches for them all. A binary point is 0 or 1.
//
// A DNP3 reading needs the one flag ONLINE on each point, though a counter may also have ROLLOVER or DISCONTINUITY. There must be no
// indication of device trouble or a corrupt configuration. The gateway asks for variations with flags. If it gets none, it needs `alive` or `direct`. Its node remembers a relay that has
// given flags, and believes no reading of that one without them until it has answered so for 5 minutes.
//
//reference:devices Readings
func (m *Master) Read(points ...Point) (_ []int64, err error) {
	defer func() {
		if err != nil && m.takes == classZero { // the range may have been refused only for a point that is missing
			m.takes, err = withFlags, fmt.Errorf("%w, and by range %w", err, errRejected)
		}
	}()
	if !m.subscribeAt.IsZero() && time.Now().After(m.subscribeAt) {
		m.subscribeAt = time.Time{}
		if err := m.subscribe(); err != nil {
			return nil, err
		}
	}
	body, err := m.fetchBest(points)
	if err != nil {
		return nil, fmt.Errorf("reading %v: %w", points, err)
	}
	troubled := m.indications&(deviceTrouble|corrupt) != 0
	// Here, and not ahead of a control, which must leave at once.
	if err := m.recover(); err != nil {
		return nil, err
	}
	if troubled {
		return nil, ErrTrouble
	}
	return m.pick(points, body)
}

// fetchBest reads in the best form that the outstation takes. It may have refused flags only during a boot.
func (m *Master) fetchBest(points []Point) ([]byte, error) {
	began := time.Now()
	body, err := m.fetch(points, m.takes)
	m.refusals.takes = time.Since(began)
	if errors.Is(err, errRejected) && m.takes == withFlags {
		return m.fetchAfterRefusal(points)
	}
	answered := err == nil || errors.Is(err, errRejected)
	if !answered || !m.asksAtEachReading() {
		return body, err
	}
	// Only a refusal that comes after a reading shows that there were no flags to be had for it.
	plain := m.indications
	if flagged, err := m.fetchFlags(points); !errors.Is(err, errRejected) {
		return flagged, err
	}
	m.indications |= plain
	return body, err
}

// fetchAfterRefusal does without flags only if they are refused after a read has worked. An outstation refuses everything as it boots.
func (m *Master) fetchAfterRefusal(points []Point) ([]byte, error) {
	form := anyVariation
	plain, err := m.fetch(points, form)
	if errors.Is(err, errRejected) {
		form = classZero
		plain, err = m.fetch(points, form)
	}
	if err != nil {
		return nil, err
	}
	flagged, err := m.fetch(points, withFlags)
	if errors.Is(err, errRejected) {
		m.takes, m.refusals.booted = form, time.Now()
		return plain, nil
	}
	return flagged, err
}

func (m *Master) pick(points []Point, body []byte) ([]int64, error) {
	found, unread := parsePoints(body, func(Point, object) {})
	values, flagged, unflagged := make([]int64, len(points)), Kinds(0), Kinds(0)
	for i, point := range points {
		o, present := found[point]
		switch {
		case !present && unread != nil:
			return nil, fmt.Errorf("%w: %s was not found: %w", ErrUnusable, point, unread)
		case !present:
			return nil, fmt.Errorf("%w: %s is missing", ErrUnusable, point)
		case !o.flagged:
			unflagged |= point.Kind.bit()
		case !point.Kind.sound(o.flags):
			return nil, fmt.Errorf("%w: %s has flags %#02x, so it is offline, forced, chattering or in error", ErrUnusable, point, o.flags)
		case m.takes != classZero: // there, a bad point that was not asked for may have brought flags to its neighbours
			flagged |= point.Kind.bit()
		}
		values[i] = o.value
	}
	m.learnFlags(flagged&^unflagged, unflagged)
	if err := m.checkFlagged(points, found); err != nil {
		return nil, err
	}
	return values, nil
}

// checkFlagged refuses a point that has come without the flags that it needs.
func (m *Master) checkFlagged(points []Point, found map[Point]object) error {
	for _, point := range points {
		switch {
		case found[point].flagged || !m.needsFlags(point.Kind.bit()):
		case m.options.Unflagged:
			return fmt.Errorf("%w: %s has lost its flags, so the outstation may be booting; it is believed without them after %v", ErrUnusable, point, longestBoot)
		default:
			return fmt.Errorf("%w: %s has no flags, so it may be lost; have the outstation send them, or give alive or direct", ErrUnusable, point)
		}
	}
	return nil
}

// Control is a request that changes an output.
type Control []byte

// Set is the control that writes an analog output.
func Set(index uint16, value int16) Control {
	return append(binary.LittleEndian.AppendUint16(indexed(groupAnalogControl, 2, index), uint16(value)), 0)
}

// Pulse is the control that pulses a binary output once.
func Pulse(index uint16) Control {
	const onMS = 10
	return slices.Concat(indexed(groupBinaryControl, 1, index), []byte{pulseOn, 1, onMS, 0, 0, 0, 0, 0, 0, 0, 0})
}

// Select changes nothing, and returns what operates the control. The outstation refuses that once its select
// timeout has passed. A control that it cannot select is operated directly, for as long as that works.
func (m *Master) Select(c Control) (send func() error, selected bool, _ error) {
	if !m.direct[string(c)] {
		if err := m.control(selectControl, c); m.options.MustSelect || !errors.Is(err, NotSupported) {
			return func() error { return m.control(operate, c) }, true, err
		}
	}
	return func() error {
		err := m.control(directOperate, c)
		m.direct[string(c)] = err == nil
		return err
	}, false, nil
}

// control expects the request back, with a status as its last byte.
func (m *Master) control(function byte, request Control) error {
	echo, err := m.call(function, request)
	status := len(request) - 1
	repeated := len(echo) == len(request) && bytes.Equal(echo[:status], request[:status])
	switch {
	case err != nil && !errors.Is(err, errRejected):
		return err
	case m.indications&executing != 0:
		return fmt.Errorf("%w: the outstation is already carrying out a control", ErrUnusable)
	case repeated && echo[status] != 0:
		return Status(echo[status])
	case err != nil && len(echo) == 0:
		return NotSupported
	case !repeated:
		return fmt.Errorf("%w: it does not repeat the control", ErrUnusable)
	}
	return err
}
