package gateway

import (
	"errors"
	"fmt"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/dnp3"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

type dnp3Session struct {
	*dnp3.Master
	inputs []dnp3.Point
}

func dnp3Opener(d Device) (relayOpener, error) {
	return opener(d, parseDNP3, func(conn connection, w *wiring[dnp3.Point], notify func(error)) (session[dnp3.Point], error) {
		options := dnp3.Options{
			Master: uint16(valueOr(d.Master, 0)), Outstation: uint16(d.unit()), Timeout: d.timeout(),
			Unsolicited: d.Reports(), Unflagged: d.Vouched(), Flagged: conn.flagged, Notify: notify, Aside: aside{conn}, Tasks: conn.tasks,
			MustSelect: conn.mustSelect, Hurried: conn.hurried,
		}
		if d.Reports() {
			options.Follower, options.Watched = w.log, w.points
		}
		master, err := dnp3.Open(conn, options)
		return dnp3Session{master, w.points}, err
	})
}

// A DNP3 point is `binary:N`, `counter:N`, `analog:N`, `binary-output:N` or `analog-output:N`. A pulse is on for 10 ms. Secure
// authentication is not supported.
//
//reference:profiles Points
func parseDNP3(text string, as use) (dnp3.Point, error) {
	point, err := dnp3.ParsePoint(text)
	switch kind := point.Kind; {
	case err != nil:
	case as == writeNumber && kind != dnp3.AnalogOutput:
		err = fmt.Errorf("%q takes a number, so it must be an analog-output", text)
	case as == pulseBit && kind != dnp3.BinaryOutput:
		err = fmt.Errorf("%q is pulsed, so it must be a binary-output", text)
	case as == readNumber && kind != dnp3.Counter && kind != dnp3.Analog:
		err = fmt.Errorf("%q must be a counter or an analog; an output may read back what was last written, and not the group in force", text)
	case as == readStamp && kind != dnp3.Counter && kind != dnp3.Analog:
		err = fmt.Errorf("%q is a number that the relay shows, so it must be a counter or an analog", text)
	case as == readBit && kind != dnp3.Binary:
		err = fmt.Errorf("%q is a signal, so it must be a binary", text)
	}
	return point, err
}

// dnp3Doubt makes a doubt of any error that leaves the connection sound.
func dnp3Doubt(err error) error {
	_, answered := errors.AsType[dnp3.Status](err)
	switch {
	case errors.Is(err, dnp3.ErrTrouble):
		return doubt{err, device.OutOfService}
	case answered || errors.Is(err, dnp3.ErrUnusable):
		return doubt{err, device.BadPoint}
	}
	return err
}

func (s dnp3Session) read() ([]int64, error) {
	values, err := s.Read(s.inputs...)
	return values, dnp3Doubt(err)
}

func (dnp3Session) inParts() bool { return false }

func (s dnp3Session) set(point dnp3.Point, value int64) (armed, error) {
	return s.arm(dnp3.Set(point.Index, int16(value)))
}

func (s dnp3Session) pulse(point dnp3.Point) (armed, error) { return s.arm(dnp3.Pulse(point.Index)) }

func (s dnp3Session) arm(control dnp3.Control) (armed, error) {
	operate, selected, err := s.Select(control)
	return armed{send: func() error { return written(operate(), dnp3Doubt) }, selected: selected}, dnp3Doubt(err)
}

func (s dnp3Session) chore() func() error {
	if !s.FlagsDue() {
		return nil
	}
	return func() error { return s.AskForFlags(s.inputs...) }
}

var errNoEvents = errors.New("it refuses to send unsolicited events, or has not cleared its restart indication")

func (s dnp3Session) silent() error {
	if s.Reports() {
		return nil
	}
	return errNoEvents
}
