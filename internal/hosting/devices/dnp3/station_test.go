package dnp3

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// room is a Station, and a master that sends it bare fragments.
type room struct {
	*testing.T
	station  Station
	table    Table
	seat     *Seat
	master   *link
	hangUp   func()
	operated []Latch
}

func newRoom(t *testing.T) *room {
	r := &room{T: t}
	r.station = Station{
		Address: 10, MasterAddress: 1, Points: func() *Table { return &r.table },
		Select: func(latches []Latch) (statuses []Status) {
			for _, l := range latches {
				statuses = append(statuses, map[uint16]Status{9: NotAuthorized}[l.Index])
			}
			return statuses
		},
		Operate: func(latches []Latch) []Status {
			r.operated = append(r.operated, latches...)
			return make([]Status, len(latches))
		},
	}
	r.set(1, Bit{})
	r.seat = r.station.NewSeat()
	return r
}

func inRoom(t *testing.T, test func(*room)) {
	synctest.Test(t, func(t *testing.T) {
		r := newRoom(t)
		r.dial()
		defer func() { r.hangUp() }()
		test(r)
	})
}

func (r *room) dial() {
	near, far := net.Pipe()
	ended := make(chan error)
	go func() { ended <- r.station.Serve(far, r.seat) }()
	r.master = &link{in: bufio.NewReader(near), out: near, direction: fromMaster, addressed: true, own: 1, peer: 10}
	r.hangUp = func() { _, _ = near.Close(), <-ended }
}

func (r *room) set(count int, to Bit) {
	r.table.Set(slices.Repeat([]Bit{to}, count), []Bit{to}, time.Now())
}

func (r *room) send(control, function byte, objects ...byte) {
	require.NoError(r, r.master.send(append([]byte{onlyFragment | control, function}, objects...)))
}

func (r *room) hear() []byte {
	fragment, err := r.master.receive()
	require.NoError(r, err)
	return fragment
}

func (r *room) ask(sequence, function byte, objects ...byte) []byte {
	r.send(sequence, function, objects...)
	return r.hear()
}

// status is that of the last control in a request.
func (r *room) status(sequence, function byte, controls ...[]byte) Status {
	answer := r.ask(sequence, function, slices.Concat(controls...)...)
	return Status(answer[len(answer)-1])
}

func crob(index uint16, code, count byte) []byte {
	return append(indexed(groupBinaryControl, 1, index), code, count, 0, 0, 0, 0, 0, 0, 0, 0, 0)
}

func indicationsOf(fragment []byte) uint16 { return binary.BigEndian.Uint16(fragment[2:]) }

var (
	allEvents = []byte{groupClass, classOne, allPoints}
	integrity = []byte{groupClass, classStatic, allPoints, groupClass, classOne, allPoints}
)

// Status 2, no select, means that the same controls were not selected just before. A direct operate, a pulse, a trip, a close
// or a repeated output gets status 4, not supported. A request may have 150 outputs, and if any cannot be selected, none is.
func TestOnlyTheLatchThatWasJustSelectedIsOperated(t *testing.T) {
	inRoom(t, func(r *room) {
		on, off, barred := crob(3, latchOn, 1), crob(3, latchOff, 1), crob(9, latchOn, 1)
		require.Equal(r, NoSelect, r.status(1, operate, on))
		require.Equal(r, NotSupported, r.status(2, directOperate, on))
		r.send(3, operateUnanswered, on...)
		for _, odd := range [][]byte{crob(3, pulseOn, 1), crob(3, 0x81, 1), crob(3, latchOn, 0), slices.Concat(on, off)} {
			require.Equal(r, NotSupported, r.status(4, selectControl, odd))
		}
		require.Equal(r, NotAuthorized, r.status(5, selectControl, on, barred))
		require.Equal(r, NoSelect, r.status(6, operate, on, barred))
		for _, spoil := range []func(){
			func() { time.Sleep(operateWithin) },
			func() { r.hangUp(); r.dial() },
			func() { r.ask(0, read, integrity...) },
			func() { require.Equal(r, NoSelect, r.status(0, operate, off)) },
			func() { require.Equal(r, NoSelect, r.status(1, operate, on)) },
		} {
			require.Zero(r, r.status(15, selectControl, on))
			spoil()
			require.Equal(r, NoSelect, r.status(0, operate, on))
		}
		require.Empty(r, r.operated)

		require.Zero(r, r.status(15, selectControl, on))
		require.Zero(r, r.status(0, operate, on))
		require.Zero(r, r.status(0, operate, on), "a repeat gets the same answer")
		require.Equal(r, []Latch{{3, true}}, r.operated)
	})
}

// Class 1 is group 2, variation 2, with an event for each change of value or quality. The last 65,536 are kept until they are
// confirmed, across connections.
func TestAnEventKeepsItsTimeUntilItIsConfirmed(t *testing.T) {
	inRoom(t, func(r *room) {
		require.Zero(r, indicationsOf(r.ask(0, write, groupIndications, 1, range8, 7, 7, 0)))
		r.table.Set([]Bit{{true, Lost}}, nil, time.UnixMilli(0x010203040506))
		event := []byte{2, 2, 0x28, 1, 0, 0, 0, 0x84, 6, 5, 4, 3, 2, 1}
		require.Equal(r, []byte{0xc1, 129, 2, 0, 1, 2, 1, 0, 0, 0, 0, 0x84}, r.ask(1, read, 1, 1, allPoints), "quality comes even unasked")
		require.Equal(r, event, r.ask(2, read, allEvents...)[responseHeader:])
		r.send(3, confirm)
		r.hangUp()
		r.dial()
		r.ask(0, enableUnsolicited, allEvents...)
		require.Equal(r, event, r.hear()[responseHeader:])
		again := r.hear()
		require.Equal(r, event, again[responseHeader:])
		r.send(1, read, allEvents...)
		r.send(again[0]&(unsolicited|fragmentSequence), confirm)
		require.Equal(r, []byte{0xc1, 129, 0, 0}, r.hear())
	})
}

// A restart and an overflow each have their indication. The master must then make an integrity poll.
func TestAMasterThatFallsTooFarBehindIsToldSoAndGetsEveryPoint(t *testing.T) {
	inRoom(t, func(r *room) {
		const inputs = 8000
		for i := range 9 {
			r.set(inputs, Bit{i%2 == 0, Good})
		}
		fragment := r.ask(14, read, integrity...)
		require.NotZero(r, indicationsOf(fragment)&eventsOverflow)
		events, points := 0, 0
		for sequence := byte(14); ; sequence++ {
			require.Equal(r, sequence&fragmentSequence, fragment[0]&fragmentSequence)
			body := fragment[responseHeader:]
			if body[0] == eventGroup[Binary] {
				require.Zero(r, points, "an event after the present values")
				events += int(binary.LittleEndian.Uint16(body[3:]))
			} else {
				require.EqualValues(r, points, binary.LittleEndian.Uint16(body[3:]))
				points += bytes.Count(body[7:], []byte{0x81})
			}
			r.send(sequence&fragmentSequence, confirm)
			if fragment[0]&lastFragment != 0 {
				break
			}
			fragment = r.hear()
		}
		require.Equal(r, []int{KeptEvents, inputs}, []int{events, points})
		require.EqualValues(r, restarted, indicationsOf(fragment))
	})
}

func FuzzNoSingleRequestOperatesAStation(f *testing.F) {
	for function := range byte(disableUnsolicited + 2) {
		for _, objects := range [][]byte{nil, integrity, crob(0, latchOn, 1), crob(0, latchOn, 1)[:9], {1, 2, range16, 0, 0, 255, 255}, {2, 0, count8, 0}, {12, 1, allPoints}} {
			f.Add(append([]byte{onlyFragment, function}, objects...))
		}
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		var sent bytes.Buffer
		require.NoError(t, (&link{out: &sent, direction: fromMaster, own: 1, peer: 10}).send(request))
		r := newRoom(t)
		require.Error(t, r.station.Serve(struct {
			io.Reader
			io.Writer
		}{&sent, io.Discard}, r.seat))
		require.Empty(t, r.operated)
	})
}
