package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

// unknownGroup stands for a value that is no group.
const unknownGroup plan.Group = math.MaxUint8

// relayPort is one connection to a relay. A write that certainly did nothing gives a refusal.
type relayPort interface {
	// read gives nil if the relay shows no one group.
	read() (*device.Reading, error)
	choose(plan.Group) error
	pulse() error
}

// relayOpener starts a protocol on a connection. The protocol calls notify with nil for a report,
// and with the cause if it sees the connection end.
type relayOpener func(conn net.Conn, notify func(lost error)) (relayPort, error)

func (d Device) relayOpener() (relayOpener, error) {
	build := map[Protocol]func(Device) (relayOpener, error){MMS: mmsOpener, Modbus: modbusOpener, DNP3: dnp3Opener}[d.Protocol]
	if build == nil {
		return nil, fmt.Errorf("protocol: a relay speaks %q, %q or %q, not %q", DNP3, MMS, Modbus, d.Protocol)
	}
	if d.Protocol == MMS && d.Active == "" && len(d.ActiveBits) == 0 {
		d.Active = d.Select
	}
	switch err := d.checkConnection(); {
	case err != nil:
		return nil, err
	case (d.Select == "") == (len(d.SelectBits) == 0):
		return nil, errors.New("select: give either it or select_bits")
	case (d.Active == "") == (len(d.ActiveBits) == 0):
		return nil, errors.New("active: give either it or active_bits")
	case len(d.Pickup) == 0:
		return nil, errors.New("pickup: list at least one start signal")
	}
	return build(d)
}

// use is what a point is for.
type use int

const (
	readNumber use = iota
	readBit
	writeNumber
	pulseBit
)

// session is a protocol's requests, on its own kind of point.
type session[P any] interface {
	read(points []P) ([]int64, error)
	set(point P, value int64) error
	pulse(point P) error
}

// points is a relay's profile in one protocol's terms, and then a relayPort.
type points[P any] struct {
	session[P]
	device Device
	// selectors has select, or each of select_bits. heartbeat has pulse, if there is one.
	selectors, heartbeat []P
	// inputs has the group, the pickups and then local control. That order keeps a reading
	// from showing a person's choice and not the person.
	inputs   []P
	inverted []bool
}

// opener parses a profile's points, and returns what opens a session on them.
func opener[P any](d Device, parse func(string, use) (P, error), open func(net.Conn, func(error)) (session[P], error)) (relayOpener, error) {
	p, problems, keyOf := points[P]{device: d}, []error(nil), map[string]string{}
	list := func(key string, as use, one string, many ...string) (parsed []P) {
		if one != "" {
			many = []string{one}
		}
		for _, text := range many {
			if as == readNumber || as == readBit {
				p.inverted = append(p.inverted, as == readBit && strings.HasPrefix(text, "!"))
			}
			if as == readBit {
				text = strings.TrimPrefix(text, "!")
			}
			point, err := parse(text, as)
			if other := keyOf[text]; as == pulseBit && other != "" {
				err = fmt.Errorf("%q is in %s already", text, other)
			}
			if err != nil {
				problems = append(problems, fmt.Errorf("%s: %w", cmp.Or(d.Switch.keyOf(text), key), err))
			}
			parsed, keyOf[text] = append(parsed, point), key
		}
		return parsed
	}
	p.selectors = slices.Concat(list("select", writeNumber, d.Select), list("select_bits", pulseBit, "", d.SelectBits...))
	p.heartbeat = list("pulse", pulseBit, d.Pulse)
	p.inputs = slices.Concat(
		list("active", readNumber, d.Active), list("active_bits", readBit, "", d.ActiveBits...),
		list("pickup", readBit, "", d.Pickup...), list("local", readBit, d.Local))
	return func(conn net.Conn, notify func(error)) (_ relayPort, err error) {
		port := p
		port.session, err = open(conn, notify)
		return &port, err
	}, errors.Join(problems...)
}

func (p *points[P]) firstGroup() int64 {
	if p.device.ZeroBased {
		return 0
	}
	return 1
}

func (p *points[P]) read() (*device.Reading, error) {
	values, err := p.session.read(p.inputs)
	if err != nil {
		return nil, err
	}
	on := make([]bool, len(values))
	for i, value := range values {
		on[i] = value != 0 != p.inverted[i]
	}
	number, pickups := values[0]-p.firstGroup()+1, 1
	if p.device.Active == "" {
		pickups = len(p.device.ActiveBits)
		if number = int64(slices.Index(on[:pickups], true) + 1); number == 0 || slices.Contains(on[number:pickups], true) {
			return nil, nil
		}
	}
	local := pickups + len(p.device.Pickup)
	reading := &device.Reading{Group: unknownGroup, PickedUp: slices.Contains(on[pickups:local], true), Local: slices.Contains(on[local:], true)}
	if number >= 1 && number < int64(unknownGroup) {
		reading.Group = plan.Group(number)
	}
	return reading, nil
}

func (p *points[P]) choose(group plan.Group) error {
	switch {
	case p.device.Select != "":
		return p.set(p.selectors[0], int64(group)-1+p.firstGroup())
	case group < 1 || int(group) > len(p.selectors):
		return refusal{fmt.Errorf("select_bits has none for group %d", group)}
	}
	return p.session.pulse(p.selectors[group-1])
}

func (p *points[P]) pulse() error {
	if p.heartbeat == nil {
		return refusal{errors.New("the profile has no pulse")}
	}
	return p.session.pulse(p.heartbeat[0])
}

// refusedBy marks an error of a protocol's own type for refusals as one.
func refusedBy[E error](err error) error {
	if _, refused := errors.AsType[E](err); refused {
		return refusal{err}
	}
	return err
}
