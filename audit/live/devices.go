package live

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/simonvetter/modbus"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
)

// This file has a relay and an inverter, built from docs/devices.md.

// device answers on Modbus with whatever its functions give.
type device struct {
	*world
	name    string
	holding func(*modbus.HoldingRegistersRequest) ([]uint16, error)
	input   func() uint16
	flag    func() bool
	mishap
}

func (d *device) HandleCoils(*modbus.CoilsRequest) ([]bool, error) {
	return nil, modbus.ErrIllegalFunction
}

func (d *device) HandleDiscreteInputs(*modbus.DiscreteInputsRequest) (values []bool, _ error) {
	d.do(func() { values = []bool{d.flag()} })
	return values, nil
}

func (d *device) HandleInputRegisters(*modbus.InputRegistersRequest) (values []uint16, _ error) {
	d.do(func() { values = []uint16{d.input()} })
	return values, nil
}

func (d *device) HandleHoldingRegisters(r *modbus.HoldingRegistersRequest) (values []uint16, err error) {
	d.do(func() {
		if err = modbus.ErrServerDeviceFailure; !r.IsWrite || d.fault != deny {
			values, err = d.holding(r)
		}
	})
	return values, err
}

// relay is on its default while its watchdog is at zero, and keeps its group in a pickup.
// A plain one has no watchdog.
type relay struct {
	device
	plain              bool
	group, top         int
	longestPickup      time.Duration
	picked, readPickup bool
	watchdog, dropout  *timer
}

func newRelay(w *world, name string, planned *spec.Relay) *relay {
	r := &relay{plain: planned.Gateway == "plain"}
	r.load(planned)
	r.device = device{world: w, name: name, holding: r.set, input: func() uint16 { return uint16(r.group) }}
	r.flag = func() bool {
		r.readPickup = r.picked
		return r.picked
	}
	r.watchdog = w.newTimer(func() {
		if r.group != r.top {
			w.write(diary.Entry{Kind: diary.Lapse, Node: name})
		}
		r.move(r.group)
	})
	r.dropout = w.newTimer(func() {
		r.picked = false
		r.move(r.group)
		w.write(diary.Entry{Kind: diary.Pickup, Node: name})
	})
	return r
}

func (r *relay) load(planned *spec.Relay) {
	// The rest of the stagger is for the breaker, the switch and the gateway.
	r.group, r.top, r.longestPickup = len(planned.Ladder), len(planned.Ladder), max(planned.Stagger-300*time.Millisecond, time.Millisecond)
}

func (r *relay) move(group int) {
	if r.watchdog.due == 0 && !r.plain && !r.picked {
		group, r.pending = r.top, nil
	}
	if !r.picked && group != r.group {
		r.group = group
		r.write(diary.Entry{Kind: diary.Group, Node: r.name, Value: group})
	}
}

func (r *relay) set(request *modbus.HoldingRegistersRequest) ([]uint16, error) {
	if !request.IsWrite || len(request.Args) != 1 || r.plain && request.Addr == 1 {
		return nil, modbus.ErrIllegalDataAddress
	}
	value := int(request.Args[0])
	if request.Addr == 1 {
		r.watchdog.due = (r.now + time.Duration(value)*time.Millisecond) * time.Duration(bit(value > 0))
		r.move(r.group)
		return request.Args, nil
	}
	if r.write(diary.Entry{Kind: diary.Select, Node: r.name, Value: bit(r.readPickup)}); r.picked || r.fault == refuse {
		return nil, modbus.ErrServerDeviceBusy
	}
	r.act(func() { r.move(value) })
	return request.Args, nil
}

// pickUp starts a pickup, unless the last is still on.
func (r *relay) pickUp() {
	r.do(func() {
		if !r.picked {
			r.picked, r.dropout.due = true, r.now+rand.N(r.longestPickup)+1
			r.write(diary.Entry{Kind: diary.Pickup, Node: r.name, Value: 1})
		}
	})
}

// Offsets in SunSpec model 123, counted from its header.
const (
	connRevert, conn, limit, limitRevert, limitOn = 3, 4, 5, 7, 9
	base, controlsSize                            = 40000, 26
)

// inverter gives 1,000 W at most, so that watts and tenths of a percent are thousandths.
type inverter struct {
	device
	// fixedSun, if set, overrides the weather.
	sun, fixedSun, cap int
	controls           []uint16
	reconnect, release *timer
}

func model(id, length uint16, points map[int]int) []uint16 {
	registers := append([]uint16{id, length}, make([]uint16, length)...)
	for offset, value := range points {
		registers[offset] = uint16(value)
	}
	return registers
}

func newInverter(w *world, name string) *inverter {
	v := &inverter{controls: model(123, controlsSize-2, map[int]int{conn: 1, 23: -1})}
	v.device = device{world: w, name: name, holding: v.access}
	v.reconnect = w.newTimer(func() { v.controls[conn] = 1; v.obey(v.controls) })
	v.release = w.newTimer(func() { v.controls[limitOn] = 0; v.obey(v.controls) })
	w.do(func() { v.obey(v.controls) })
	return v
}

func (v *inverter) obey(controls []uint16) {
	before := v.cap
	switch v.cap = diary.Unrestricted; {
	case controls[conn] == 0:
		v.cap = diary.Off
	case controls[limitOn] == 1:
		v.cap = int(controls[limit])
	}
	if v.cap != before {
		v.write(diary.Entry{Kind: diary.Cap, Op: "inverter", Node: v.name, Value: v.cap})
	}
}

func (v *inverter) registers() []uint16 {
	const off, tracking, throttled, standby = 1, 4, 5, 8
	v.sun = cmp.Or(v.fixedSun, v.sun)
	output, state := min(v.sun, v.cap), tracking
	switch {
	case v.sun == diary.Off:
		state = off
	case v.cap == diary.Off:
		state = standby
	case v.cap < v.sun:
		state = throttled
	}
	return slices.Concat(
		[]uint16{0x5375, 0x6e53}, model(1, 66, nil),
		model(103, 50, map[int]int{14: max(0, output), 38: state}),
		model(121, 30, map[int]int{2: 1000}),
		model(122, 44, map[int]int{2: 2*bit(v.sun != diary.Off) + 5*bit(output != diary.Off), 31: max(0, v.sun)}),
		v.controls, model(0xffff, 0, nil))
}

func (v *inverter) access(r *modbus.HoldingRegistersRequest) ([]uint16, error) {
	all := v.registers()
	from, to, controls := int(r.Addr)-base, int(r.Addr)-base+int(r.Quantity), len(all)-2-controlsSize
	if from < 0 || to > len(all) || r.IsWrite && (from < controls+2 || to > controls+controlsSize) {
		return nil, modbus.ErrIllegalDataAddress
	}
	if r.IsWrite && v.fault != forget {
		copy(v.controls[from-controls:], r.Args)
		for point, t := range map[int]*timer{connRevert: v.reconnect, limitRevert: v.release} {
			if t.due = 0; v.controls[point] > 0 {
				t.due = v.now + time.Duration(v.controls[point])*time.Second
			}
		}
		written := slices.Clone(v.controls)
		v.act(func() { v.obey(written) })
	}
	return all[from:to], nil
}
