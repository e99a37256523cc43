package live

import (
	"cmp"
	"slices"
	"time"

	"github.com/simonvetter/modbus"

	"github.com/epochrelay/epochrelay/audit/diary"
)

// This file has an inverter, built from docs/inverters.md.

// Offsets in SunSpec model 123, counted from its header.
const (
	connRevert, conn, limit, limitRevert, limitOn = 3, 4, 5, 7, 9
	base, controlsSize                            = 40000, 26
)

// inverter gives 1,000 W at most, so that watts and tenths of a percent are thousandths.
type inverter struct {
	device
	// fixedSun, if set, overrides the weather.
	sun, fixedSun, shownSun, cap int
	controls                     []uint16
	reconnect, release           *timer
	// owner is their limit, if they have set one. overruled counts the writes by a gateway that had read it.
	owner, overruled int
	ownerSeen        bool
	// A jammed one turns down every write, and a restless one restarts its timers on any request.
	jammed, restless bool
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
	v.device = device{world: w, name: name, failing: failing{slowness: slowness}}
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
	if v.sun = cmp.Or(v.fixedSun, v.sun); v.sun != v.shownSun {
		v.shownSun = v.sun
		v.write(diary.Entry{Kind: diary.Sun, Node: v.name, Value: v.sun})
	}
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
	if v.owner > 0 {
		// A write that was under way as they came is lost on any inverter, and they set theirs again.
		v.overruled += bit(r.IsWrite && v.ownerSeen)
		v.ownerSeen = v.ownerSeen || !r.IsWrite && from <= controls+limit && controls+limitOn < to
	} else if r.IsWrite && v.fault != forget {
		copy(v.controls[from-controls:], r.Args)
		v.restartTimers()
		written := slices.Clone(v.controls)
		v.act(func() { v.obey(written) })
	}
	return all[from:to], nil
}

func (v *inverter) restartTimers() {
	for point, t := range map[int]*timer{connRevert: v.reconnect, limitRevert: v.release} {
		if t.due = 0; v.controls[point] > 0 {
			v.set(t, v.now+time.Duration(v.controls[point])*time.Second)
		}
	}
}

func (v *inverter) HandleHoldingRegisters(r *modbus.HoldingRegistersRequest) (values []uint16, err error) {
	v.do(func() {
		if v.restless {
			v.restartTimers()
		}
		if err = modbus.ErrServerDeviceFailure; !r.IsWrite || v.fault != deny && !v.jammed {
			values, err = v.access(r)
		}
	})
	return values, err
}

func (*inverter) HandleCoils(*modbus.CoilsRequest) ([]bool, error) {
	return nil, modbus.ErrIllegalFunction
}

func (*inverter) HandleDiscreteInputs(*modbus.DiscreteInputsRequest) ([]bool, error) {
	return nil, modbus.ErrIllegalFunction
}

func (*inverter) HandleInputRegisters(*modbus.InputRegistersRequest) ([]uint16, error) {
	return nil, modbus.ErrIllegalFunction
}

// own sets the owner's limit, which has no revert timer, or with 0 lifts it.
func (v *inverter) own(to int) (overruled int) {
	v.do(func() {
		v.owner, v.ownerSeen, v.pending, v.release.due, overruled = to, false, nil, 0, v.overruled
		v.controls[limit], v.controls[limitOn], v.controls[limitRevert] = uint16(to), uint16(bit(to > 0)), 0
		v.obey(v.controls)
	})
	return overruled
}
