package gateway

import (
	"fmt"
	"net"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/dnp3"
)

type dnp3Session struct{ *dnp3.Master }

func dnp3Opener(d Device) (relayOpener, error) {
	return opener(d, parseDNP3, func(conn net.Conn, notify func(error)) (session[dnp3.Point], error) {
		master, err := dnp3.Open(conn, dnp3.Options{
			Master: uint16(valueOr(d.Master, 0)), Outstation: uint16(d.unit()), Timeout: d.timeout(), Unsolicited: d.reports(), Notify: notify,
		})
		return dnp3Session{master}, err
	})
}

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
	case as == readBit && kind != dnp3.Binary:
		err = fmt.Errorf("%q is a signal, so it must be a binary", text)
	}
	return point, err
}

func (s dnp3Session) read(points []dnp3.Point) ([]int64, error) { return s.Read(points...) }

func (s dnp3Session) set(point dnp3.Point, value int64) error {
	return refusedBy[dnp3.Refusal](s.Set(point.Index, int16(value)))
}

func (s dnp3Session) pulse(point dnp3.Point) error {
	return refusedBy[dnp3.Refusal](s.Pulse(point.Index))
}
