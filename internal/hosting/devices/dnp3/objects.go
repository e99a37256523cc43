package dnp3

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
)

// A fragment starts with a control byte and a function. An outstation's then has two bytes of indications.
const (
	requestHeader  = 2
	responseHeader = 4

	firstFragment    = 0x80
	lastFragment     = 0x40
	onlyFragment     = firstFragment | lastFragment
	wantsConfirm     = 0x20
	unsolicited      = 0x10
	fragmentSequence = 0x0f
)

// Functions.
const (
	confirm             = 0
	read                = 1
	write               = 2
	selectControl       = 3
	operate             = 4
	directOperate       = 5
	operateUnanswered   = 6
	enableUnsolicited   = 20
	disableUnsolicited  = 21
	response            = 129
	unsolicitedResponse = 130
)

// Indications, with the first byte high.
const (
	restarted       = 0x8000
	deviceTrouble   = 0x4000
	classOneEvents  = 0x0200
	unknownFunction = 0x0001
	unknownObject   = 0x0002
	badParameter    = 0x0004
	eventsOverflow  = 0x0008
	executing       = 0x0010
	corrupt         = 0x0020
	requestRejected = unknownFunction | unknownObject | badParameter
)

// Object groups that are no Kind.
const (
	groupBinaryControl = 12
	groupAnalogControl = 41
	groupClass         = 60
	groupIndications   = 80

	// Variation 1 of groupClass is every point's present value, and 2 to 4 are classes of event.
	classStatic = 1
	classOne    = 2
	// restartIndex is the restart indication's place in groupIndications.
	restartIndex = 7
)

// Qualifiers say which points a header is about.
const (
	range8    = 0x00
	range16   = 0x01
	allPoints = 0x06
	count8    = 0x07
	count16   = 0x08
	indexed8  = 0x17
	indexed16 = 0x28
)

// A point's flags.
const (
	online = 0x01
	// counted are a counter's rollover and discontinuity. They bear on the difference of two values, and not on either.
	counted = 0x60
	// quality covers online, restart, communication lost, and forced from afar or nearby; and then
	// a binary's chatter, a counter's rollover and break, or an analog's faults of range and reference.
	quality = 0x7f
	stateOn = 0x80
)

// layout is the form of one variation of an object.
type layout struct {
	// flags says that a byte of them comes first. A binary point's state is among them.
	flags bool
	// width is the bytes of the number, and rest of what follows it. With nothing at all, objects are single bits.
	width, rest   int
	float, signed bool
}

func (l layout) size() int {
	if l.flags {
		return 1 + l.width + l.rest
	}
	return l.width + l.rest
}

var layouts = map[[2]byte]layout{
	{1, 1}: {}, {1, 2}: {flags: true},
	{10, 1}: {}, {10, 2}: {flags: true},
	// A control's code; then its count, its times on and off, and its status.
	{groupBinaryControl, 1}: {width: 1, rest: 10},

	{20, 1}: {flags: true, width: 4}, {20, 2}: {flags: true, width: 2}, {20, 5}: {width: 4}, {20, 6}: {width: 2},
	{30, 1}: {flags: true, width: 4, signed: true}, {30, 2}: {flags: true, width: 2, signed: true},
	{30, 3}: {width: 4, signed: true}, {30, 4}: {width: 2, signed: true},
	{30, 5}: {flags: true, width: 4, float: true}, {30, 6}: {flags: true, width: 8, float: true},
	{40, 1}: {flags: true, width: 4, signed: true}, {40, 2}: {flags: true, width: 2, signed: true},

	{groupAnalogControl, 1}: {width: 4, rest: 1}, {groupAnalogControl, 2}: {width: 2, rest: 1},
	{groupAnalogControl, 3}: {width: 4, rest: 1, float: true}, {groupAnalogControl, 4}: {width: 8, rest: 1, float: true},
	{groupIndications, 1}: {},
}

// usualVariation is the one in which each kind has its flags.
var usualVariation = map[Kind]byte{Binary: 2, BinaryOutput: 2, Counter: 1, Analog: 1, AnalogOutput: 1}

// header is a run of objects of one variation.
type header struct {
	group, variation, qualifier byte
	// first and last are the ends of a range. count is how many points it is about, unless that is all.
	first, last, count int
	objects            []object
}

type object struct {
	index uint16
	// value is -1 if it is no whole number.
	value int64
	// flags are those of its quality, if it is flagged.
	flags   byte
	flagged bool
	// raw is the object's own bytes within the fragment.
	raw []byte
}

// cursor reads from a fragment. Past its end it gives zeros, and sets short.
type cursor struct {
	rest  []byte
	short bool
}

func (c *cursor) take(n int) []byte {
	if n > len(c.rest) {
		c.rest, c.short = nil, true
		return make([]byte, n)
	}
	taken := c.rest[:n]
	c.rest = c.rest[n:]
	return taken
}

func (c *cursor) number(width int) uint64 {
	var padded [8]byte
	copy(padded[:], c.take(width))
	return binary.LittleEndian.Uint64(padded[:])
}

// parseHeaders reads a fragment's body. The headers of a read carry no objects.
func parseHeaders(body []byte, withObjects bool) (headers []header, _ error) {
	for c := (cursor{rest: body}); len(c.rest) > 0; {
		h, err := c.header()
		if err == nil && withObjects {
			err = c.objects(&h)
		} else if err == nil {
			c.indexes(&h)
		}
		if err := cmp.Or(c.checkWhole(h), err); err != nil {
			return nil, err
		}
		headers = append(headers, h)
	}
	return headers, nil
}

// errUnknown is for a form whose size is not known, so that nothing after it can be found.
var errUnknown = fmt.Errorf("%w: its form is unknown", errMalformed)

func (c *cursor) header() (header, error) {
	start := c.take(3)
	h := header{group: start[0], variation: start[1], qualifier: start[2]}
	switch h.qualifier {
	case range8, range16:
		width := 1 + int(h.qualifier)
		h.first = int(c.number(width))
		h.last = int(c.number(width))
		if h.last < h.first {
			return h, fmt.Errorf("%w: a range runs backwards", errMalformed)
		}
		h.count = h.last - h.first + 1
	case allPoints:
	case count8, count16, indexed8, indexed16:
		h.count = int(c.number(1 + int(h.qualifier&0x0f-count8)))
	default:
		return h, fmt.Errorf("%w: qualifier %#x", errUnknown, h.qualifier)
	}
	return h, nil
}

// indexWidth is the bytes of the index before each object.
func (h header) indexWidth() int { return int(h.qualifier >> 4) }

func (c *cursor) indexes(h *header) {
	for i := 0; i < h.count && h.indexWidth() > 0 && !c.short; i++ {
		h.objects = append(h.objects, object{index: uint16(c.number(h.indexWidth()))})
	}
}

func (c *cursor) objects(h *header) error {
	form, known := layouts[[2]byte{h.group, h.variation}]
	switch packed := form.size() == 0; {
	case !known || (packed && h.qualifier > range16):
		return fmt.Errorf("%w: group %d, variation %d", errUnknown, h.group, h.variation)
	case packed:
		bits := c.take((h.count + 7) / 8)
		for i := 0; i < h.count && !c.short; i++ {
			h.objects = append(h.objects, object{index: uint16(h.first + i), value: int64(bits[i/8] >> (i % 8) & 1)})
		}
	default:
		for i := 0; i < h.count && !c.short; i++ {
			index := uint16(h.first + i)
			if h.indexWidth() > 0 {
				index = uint16(c.number(h.indexWidth()))
			}
			h.objects = append(h.objects, form.decode(index, c.take(form.size())))
		}
	}
	return nil
}

func (c *cursor) checkWhole(h header) error {
	if c.short {
		return fmt.Errorf("%w: group %d is cut short", errMalformed, h.group)
	}
	return nil
}

// noWholeNumber is the value of a fraction. It is no group and no stamp.
const noWholeNumber = math.MinInt32 - 1

func (l layout) decode(index uint16, raw []byte) object {
	o, c := object{index: index, flagged: l.flags, raw: raw}, cursor{rest: raw}
	if l.flags {
		flags := c.number(1)
		o.flags, o.value = byte(flags&quality), int64(flags/stateOn)
	}
	if l.width == 0 {
		return o
	}
	bits := c.number(l.width)
	if o.value = int64(bits); l.float {
		float := math.Float64frombits(bits)
		if l.width == 4 {
			float = float64(math.Float32frombits(uint32(bits)))
		}
		if o.value = noWholeNumber; float == math.Trunc(float) && math.Abs(float) <= math.MaxInt32 {
			o.value = int64(float)
		}
	} else if spare := 64 - 8*l.width; l.signed {
		o.value = o.value << spare >> spare
	}
	return o
}

// appendValue writes a point, in a layout of whole bytes and whole numbers.
func (l layout) appendValue(b []byte, value int64, flags byte) []byte {
	switch {
	case l.flags && l.width == 0 && value != 0:
		b = append(b, flags|stateOn)
	case l.flags:
		b = append(b, flags)
	}
	return append(b, binary.LittleEndian.AppendUint64(nil, uint64(value))[:l.width]...)
}

func appendRange(b []byte, group, variation byte, first, last uint16) []byte {
	return binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(append(b, group, variation, range16), first), last)
}

// indexed starts a header with one object, whose bytes must follow.
func indexed(group, variation byte, index uint16) []byte {
	return binary.LittleEndian.AppendUint16([]byte{group, variation, indexed16, 1, 0}, index)
}
