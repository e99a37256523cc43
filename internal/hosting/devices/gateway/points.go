package gateway

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

// relayPort is one connection to a relay. Its errors are refusals, doubts, or the end of the connection.
type relayPort interface {
	// takeEvents returns what the relay has reported since the last call, on any connection.
	takeEvents() device.Events
	// inParts reports whether the last read took several requests.
	inParts() bool
	read() (sample, error)
	// prepare arms a selection or a pulse, as far as the relay can be armed, and changes nothing.
	prepare(device.Command) (armed, error)
	// silent says why the relay must be polled though its profile asks for reports, or is nil.
	silent() error
	// chore is a request that is due and that nothing waits for, or nil.
	chore() func() error
}

// sample is what one read showed. How old it is, only later ones can tell.
type sample struct {
	device.Reading
	// alive is the value of the point that must change.
	alive int64
}

// armed is a write that is ready to leave. If it does not, cancel is called, unless that is nil.
type armed struct {
	send, cancel func() error
	// selected says that the device holds a select for this very write.
	selected bool
}

// relayOpener starts a protocol on a connection. The protocol calls notify with nil for a report,
// and with the cause if it sees the connection end.
type relayOpener func(conn connection, notify func(lost error)) (relayPort, error)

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
	case len(d.StampBits) > 0 && (d.Stamp != "" || len(d.StampBits) != stampBits):
		return nil, fmt.Errorf("stamp_bits: give either stamp, or all %d of these", stampBits)
	case d.AliveMS != 0 && d.Alive == "":
		return nil, errors.New("alive_ms: it is for alive, and none is given")
	case len(d.Pickup) == 0:
		return nil, errors.New("pickup: list at least one start signal")
	}
	return build(d)
}

// use is what a point is for.
type use int

const (
	readNumber use = iota
	readStamp
	readBit
	readAny
	writeNumber
	pulseBit
)

// session is a protocol's requests, on its own kind of point.
type session[P any] interface {
	// read gives a doubt unless the device vouches for every one of the inputs.
	read() ([]int64, error)
	inParts() bool
	set(point P, value int64) (armed, error)
	pulse(point P) (armed, error)
	silent() error
	chore() func() error
}

// wiring is a relay's profile in one protocol's terms.
type wiring[P any] struct {
	// selectors has select, or each of select_bits. heartbeat and arm have one point, or none.
	selectors, heartbeat, arm []P
	// points has those that are read, in the order of the inputs.
	points []P
	inputs
	log *eventLog
}

// inputs says what each point that is read stands for.
type inputs struct {
	// Their order keeps a reading from being older than the point that shows it to be new, and from showing a person's choice and not the person.
	alive, active, stamp, pickups, local, tag, healthy span
	inverted                                           []bool
	// These come first, so that no data set needs them. wasHealthy is healthy again: a relay may finish booting in mid-reading.
	latch, wasHealthy span
	// bitForEach says that active has a bit for each group. Otherwise it is a number, which is firstGroup for the first.
	bitForEach bool
	firstGroup int64
}

func (in *inputs) isOn(index int, value int64) bool { return (value != 0) != in.inverted[index] }

// groupOf takes the number that active shows.
func (in *inputs) groupOf(shown int64) (_ plan.Group, isOne bool) {
	number := shown - in.firstGroup + 1
	if number < 1 || number > device.MostGroups {
		return plan.Inactive, false
	}
	return plan.Group(number), true
}

// span is where a key's points are among the inputs.
type span struct{ from, to int }

func (s span) has(index int) bool { return s.from <= index && index < s.to }

func within[T any](all []T, s span) []T { return all[s.from:s.to] }

// points is a relayPort on any protocol.
type points[P any] struct {
	session[P]
	*wiring[P]
	device Device
	early  bool
}

// opener parses a profile's points, and returns what opens a session on them.
//
// A `!` before a signal inverts it, as in `local = "!binary:4"`.
//
//reference:profiles Points
func opener[P any](d Device, parse func(string, use) (P, error), open func(connection, *wiring[P], func(error)) (session[P], error)) (relayOpener, error) {
	w, problems, keyOf := new(wiring[P]), []error(nil), map[string]string{}
	list := func(key string, as use, one string, many ...string) (parsed []P) {
		if one != "" {
			many = []string{one}
		}
		for _, text := range many {
			if as < writeNumber {
				w.inverted = append(w.inverted, as == readBit && strings.HasPrefix(text, "!"))
			}
			if as == readBit {
				text = strings.TrimPrefix(text, "!")
			}
			point, err := parse(text, as)
			alone := as == pulseBit || strings.HasPrefix(key, "stamp")
			if other := keyOf[text]; other != "" && (alone || other == "alive" || strings.HasPrefix(other, "stamp")) {
				err = fmt.Errorf("%q is in %s already", text, other)
			}
			if err != nil {
				problems = append(problems, fmt.Errorf("%s: %w", cmp.Or(d.Switch.keyOf(text), key), err))
			}
			parsed, keyOf[text] = append(parsed, point), key
		}
		return parsed
	}
	input := func(parsed ...[]P) span {
		from := len(w.points)
		w.points = append(w.points, slices.Concat(parsed...)...)
		return span{from, len(w.points)}
	}
	w.selectors = slices.Concat(list("select", writeNumber, d.Select), list("select_bits", pulseBit, "", d.SelectBits...))
	w.heartbeat, w.arm = list("pulse", pulseBit, d.Pulse), list("arm", pulseBit, d.Arm)
	w.latch = input(list("was_leased", readBit, d.WasLeased))
	w.wasHealthy = input(list("healthy", readBit, d.Healthy))
	w.alive = input(list("alive", readAny, d.Alive))
	w.active = input(list("active", readNumber, d.Active), list("active_bits", readBit, "", d.ActiveBits...))
	w.stamp = input(list("stamp", readStamp, d.Stamp), list("stamp_bits", readBit, "", d.StampBits...))
	w.pickups = input(list("pickup", readBit, "", d.Pickup...))
	w.local = input(list("local", readBit, d.Local))
	w.tag = input(list("tag", readBit, d.Tag))
	w.healthy, w.inverted = input(within(w.points, w.wasHealthy)), append(w.inverted, within(w.inverted, w.wasHealthy)...)
	w.bitForEach, w.firstGroup = d.Active == "", 1
	if d.ZeroBased {
		w.firstGroup = 0
	}
	w.log = &eventLog{inputs: w.inputs}
	return func(conn connection, notify func(error)) (relayPort, error) {
		s, err := open(conn, w, notify)
		return &points[P]{s, w, d, d.early()}, err
	}, errors.Join(problems...)
}

func (p *points[P]) takeEvents() device.Events { return p.log.takeEvents() }

// errBetween is what a relay with a bit for each group may show for a moment as it changes, and switchgear as it travels.
var errBetween = doubt{errors.New("not exactly one of the bits for its groups or positions is on"), device.NoGroup}

// Any reading needs one group, from 1 to 64. If the profile has those points, it also needs the right stamp, `healthy` on, and a
// change in `alive`.
//
//reference:devices Readings
func (p *points[P]) read() (sample, error) {
	values, err := p.session.read()
	if err != nil {
		return sample{}, err
	}
	on := make([]bool, len(values))
	for i, value := range values {
		on[i] = p.isOn(i, value)
	}
	// A lockout and a tag count though the rest is in doubt.
	s := sample{Reading: device.Reading{Local: slices.Contains(within(on, p.local), true), Tagged: slices.Contains(within(on, p.tag), true)}}
	if slices.Contains(within(on, p.wasHealthy), false) || slices.Contains(within(on, p.healthy), false) {
		return s, doubt{fmt.Errorf("healthy, which is %s, is off", p.device.Healthy), device.OutOfService}
	}
	shown := values[p.active.from]
	group, isOne := p.groupOf(shown)
	if bits := within(on, p.active); p.bitForEach {
		if group = plan.Group(slices.Index(bits, true) + 1); group == plan.Inactive || slices.Contains(bits[group:], true) {
			return s, errBetween
		}
	} else if !isOne {
		return s, doubt{fmt.Errorf("active, which is %s, reads %d, and that is no group", p.device.Active, shown), device.NoGroup}
	}
	if s.Stamp, err = p.device.stampOf(within(values, p.stamp), within(on, p.stamp)); err != nil {
		return s, err
	}
	s.Group, s.Early, s.PickedUp = group, p.early, slices.Contains(within(on, p.pickups), true)
	s.WasLeased = slices.Contains(within(on, p.latch), true)
	if p.device.Alive != "" {
		s.alive = values[p.alive.from]
	}
	return s, nil
}

func (p *points[P]) prepare(command device.Command) (write armed, err error) {
	switch group := command.Group; {
	case command.Op == device.Pulse && p.heartbeat == nil:
		return write, refusal{errors.New("the profile has no pulse")}
	case command.Op == device.Select && p.device.Select == "" && (group < 1 || int(group) > len(p.selectors)):
		return write, refusal{fmt.Errorf("select_bits has none for group %d", group)}
	}
	if p.arm != nil {
		if write, err = p.pulse(p.arm[0]); err == nil {
			err = write.send()
		}
	}
	switch {
	case err != nil:
	case command.Op == device.Pulse:
		write, err = p.pulse(p.heartbeat[0])
	case p.device.Select != "":
		write, err = p.set(p.selectors[0], int64(command.Group)-1+p.firstGroup)
	default:
		write, err = p.pulse(p.selectors[command.Group-1])
	}
	if _, doubted := errors.AsType[doubt](err); doubted {
		err = refusal{fmt.Errorf("arming: %w", err)} // whatever became of that, the write itself was not sent
	}
	return write, err
}

// status is a protocol's own answer to a write that did not succeed.
type status interface {
	error
	DidNothing() bool
}

// written sorts the error of a write. Only an answer that the protocol defines as "not done" is a refusal.
//
// A write is done if the device accepts it, a control with enhanced security ends well, and a later reading agrees. It is not done,
// and may be tried again, if it was never sent, or a `direct` device gives DNP3 status 2-4, 7-13, 15 or 17, Modbus exception 1-3
// or 6, or MMS access error 2-11. After anything else the gateway waits for W, and reads.
//
//reference:devices Writes
func written(err error, sort func(error) error) error {
	if s, is := errors.AsType[status](err); is && s.DidNothing() {
		return refusal{err}
	}
	return sort(err)
}
