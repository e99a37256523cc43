package emulate

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/testbed/model"
)

// Offsets here are from the published models, and not from the gateway's client, so each checks the other.

const (
	missing, missingSigned = 0xffff, 0x8000
	tenthsOfPercent        = 0xffff // a scale factor of -1
	hundredths             = 0xfffe
)

// block returns a model's registers. Points that are not given are left at 0.
func block(id uint16, length int, points map[int]uint16) []uint16 {
	registers := make([]uint16, 2+length)
	registers[0], registers[1] = id, uint16(length)
	for offset, value := range points {
		registers[offset] = value
	}
	return registers
}

func commonModel(serial uint16) []uint16 {
	registers := block(1, 66, nil)
	for offset, text := range map[int]string{2: "epochrelay", 18: "inverter emulator", 50: fmt.Sprint(2 + serial)} {
		for i, c := range []byte(text) {
			registers[offset+i/2] |= uint16(c) << (8 - 8*(i%2))
		}
	}
	return registers
}

// operatingState counts from 0, as model 701 does.
func operatingState(r device.SiteReading) uint16 {
	const sleeping, running, throttled, standby = 1, 3, 4, 7
	switch {
	case !r.Offered.Connected:
		return sleeping
	case !r.Output.Connected:
		return standby
	case r.Output != r.Offered:
		return throttled
	}
	return running
}

func (f *InverterFront) base() int {
	if f.has(OtherBase) {
		return 50000
	}
	return 40000
}

// blocks is the whole map: the marker, each model with the controls last, and the end.
//
// The inverter has models 1, 103, 121, 122 and 123, from address 40000. `--quirks 700-series` gives models 701 to 704. The frequency
// wanders, and other points that the gateway does not use read 0.
//
//reference:emulators The inverter
func (f *InverterFront) blocks(v *model.Inverter) [][]uint16 {
	r, c := f.look(v), f.set
	if r.Local {
		c = controls{connected: bit(r.Output.Connected || !r.Offered.Connected), enabled: 1, limit: uint16(max(1, int(r.Output.Output)*plan.FullOutput/f.wMax()) - 1)}
	}
	// The site's size is from 1,000 to 9,999 units of power.
	size := 1000 * cmp.Or(f.site.KVA, 1000)
	exponent := int(math.Floor(math.Log10(size)+1e-9)) - 3
	power := func(thousandths int) uint16 {
		return uint16(int16(math.Round(float64(thousandths) * size / plan.FullOutput / math.Pow10(exponent))))
	}
	scale, watts, most := uint16(exponent), power(int(r.Output.Output)), power(f.wMax())
	available := power(max(0, int(r.Offered.Output)))
	if f.has(FullWAval) {
		available = most
	}
	if f.has(Undershoot) {
		if available = missing; r.Output.Connected && r.Output != r.Offered {
			watts = power(int(r.Output.Output) - 10)
		}
	}
	if f.has(SilentAsleep) && !r.Offered.Connected {
		watts = missingSigned
	}
	if f.has(NoWMaxAsleep) && !r.Offered.Connected {
		most = missing
	}
	if f.has(HiddenLimit) {
		c.limit = missing
	}
	all := [][]uint16{{0x5375, 0x6e53}, commonModel(f.serial)}
	add := func(present bool, id uint16, length int, points map[int]uint16) {
		if present {
			all = append(all, block(id, length, points))
		}
	}
	old, hertz := !f.has(Series700), uint16(5997+time.Now().UnixMilli()/130%7)
	add(old, 103, 50, map[int]uint16{14: watts, 15: scale, 16: hertz, 17: hundredths, 38: 1 + operatingState(r)})
	add(!old, 701, 153, map[int]uint16{3: bit(r.Output.Connected), 4: operatingState(r), 5: bit(r.Output.Connected), 10: watts, 18: hertz, 115: hundredths, 116: scale})
	rating := bit(f.storage) * power(f.wMax())
	add(old && (f.storage || f.has(EmptyStorage)), 124, 24, map[int]uint16{2: rating})
	add(!old && (f.storage || f.has(EmptyStorage)), 713, 7, map[int]uint16{2: cmp.Or(rating, missing)})
	add(old, 121, 30, map[int]uint16{2: most, 22: scale})
	add(old && !f.has(NoStatus), 122, 44, map[int]uint16{
		2: bit(r.Offered.Connected)<<1 | bit(r.Output.Connected)*0b101, 31: available, 32: scale,
	})
	remaining := bit(!f.has(NoCountdown)) * c.enabled * uint16((max(0, time.Until(f.revertAt))+time.Second-1)/time.Second)
	derControls := map[int]uint16{14: c.enabled, 15: c.limit, 16: plan.FullOutput, 19: c.limitRevert, 21: remaining, 22: bit(f.has(SetPoint)), 54: tenthsOfPercent}
	add(old && f.has(BothModels), 704, 65, derControls)
	add(old, 123, 24, map[int]uint16{
		3: cmp.Or(bit(f.has(NoConnTimer))*missing, c.connRevert), 4: c.connected, 5: c.limit, 7: c.limitRevert, 9: c.enabled, 23: tenthsOfPercent,
	})
	add(!old, 702, 50, map[int]uint16{2: most, 26: most, 45: scale})
	add(!old, 703, 17, map[int]uint16{2: c.connected})
	add(!old, 704, 65, derControls)
	end := []uint16{0xffff, 0}
	switch {
	case f.has(NoEnd):
		end = nil
	case f.has(ZeroEnd):
		end[0] = 0
	case f.has(ShortEnd):
		end = end[:1]
	}
	return append(all, end)
}

func (f *InverterFront) readRegisters(function byte, address, count int) ([]uint16, exception) {
	if address -= f.base(); function != readHolding || address < 0 && f.has(OtherBase) {
		return nil, illegalFunction
	}
	var (
		blocks [][]uint16
		failed bool
		wait   time.Duration
	)
	f.access(func(v *model.Inverter) {
		blocks, wait = f.blocks(v), f.answerAfter
		failed = f.fails(blocks, address, count)
	})
	if time.Sleep(wait); failed {
		return nil, deviceFailure
	}
	for ; f.has(SingleModels) && len(blocks) > 1; blocks = blocks[1:] {
		if address < len(blocks[0]) {
			return span(blocks[0], address, count)
		}
		address -= len(blocks[0])
	}
	return span(slices.Concat(blocks...), address, count)
}

// fails reports whether a read is the one that is to fail.
func (f *InverterFront) fails(blocks [][]uint16, address, count int) bool {
	for _, b := range blocks {
		if f.failing != 0 && len(b) > 0 && b[0] == f.failing && address <= 0 && address+count > 0 {
			f.failing = 0
			return true
		}
		address -= len(b)
	}
	return false
}

func (*InverterFront) writeCoil(int, bool) exception { return illegalFunction }

func (f *InverterFront) writeRegisters(function byte, address int, values []uint16) exception {
	if function == writeMany && f.has(SingleWrites) {
		return illegalFunction
	}
	var wait time.Duration
	f.access(func(v *model.Inverter) {
		blocks := f.blocks(v)
		address, wait = address-f.base()-len(slices.Concat(blocks[:len(blocks)-2]...)), f.answerAfter
	})
	defer time.Sleep(wait)
	return f.change(func(c *controls) exception {
		ignored := new(uint16)
		points := map[int]*uint16{2: ignored, 3: &c.connRevert, 4: &c.connected, 5: &c.limit, 6: ignored, 7: &c.limitRevert, 8: ignored, 9: &c.enabled}
		if f.has(Series700) {
			points = map[int]*uint16{14: &c.enabled, 15: &c.limit, 16: ignored, 17: ignored, 18: ignored, 19: &c.limitRevert}
		} else if f.has(NoConnTimer) {
			delete(points, 3)
		}
		for i, value := range values {
			if points[address+i] == nil {
				return illegalAddress
			}
			*points[address+i] = value
		}
		return 0
	})
}
