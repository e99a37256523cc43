package dnp3

import (
	"bufio"
	"bytes"
	"io"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
)

var group = Point{Counter, 0}

// station is an outstation whose analog output sets its counter.
type station struct {
	Outstation
	group   atomic.Int64
	changes chan struct{}
}

func newStation() *station {
	s := &station{changes: make(chan struct{}, 1)}
	s.Outstation = Outstation{
		Changes: s.changes, Restarted: new(atomic.Bool),
		Read: func() Values {
			return Values{Binary: slices.Repeat([]int64{0, 1}, 300), Counter: {s.group.Load()}, AnalogOutput: {0}, BinaryOutput: {0}}
		},
		Operate: func(point Point, value int64) Status {
			if point.Kind == BinaryOutput {
				return Local
			}
			s.group.Store(value)
			return 0
		},
	}
	return s
}

// connect returns one end of a connection whose other is served.
func connect(t testing.TB, serve func(io.ReadWriter) error) net.Conn {
	listener, err := net.Listen("tcp", hosttest.Subnet(t)+"1:0")
	require.NoError(t, err)
	near, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	far, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _, _ = near.Close(), far.Close(), listener.Close() })
	go func() { _ = serve(far) }()
	return near
}

func open(t testing.TB, conn io.ReadWriter, events bool) (*Master, chan error) {
	notified := make(chan error, 100)
	m, err := Open(conn, Options{Master: 3, Outstation: 1024, Timeout: 10 * time.Second, Unsolicited: events, Unflagged: true, Notify: func(lost error) { notified <- lost }})
	require.NoError(t, err)
	return m, notified
}

func do(m *Master, c Control) error {
	operate, _, err := m.Select(c)
	if err != nil {
		return err
	}
	return operate()
}

// The check value of CRC-16/DNP, and a master's reset of a link as captures show it.
func TestFramesAreThePublishedOnes(t *testing.T) {
	require.EqualValues(t, 0xea82, checksum([]byte("123456789")))
	require.Equal(t, "\x05\x64\x05\xc0\x01\x00\x00\x04\xe9\x21", string(frame{control: fromMaster | primary, to: 1, from: 1024}.appendTo(nil)))
}

func TestReadsAndControls(t *testing.T) {
	m, _ := open(t, connect(t, newStation().Serve), false)
	require.NoError(t, do(m, Set(0, 5)))
	require.Equal(t, Local, do(m, Pulse(0)))
	require.Equal(t, NotSupported, do(m, Set(1, 2)))
	// Enough points to span several segments.
	points, want := []Point{group}, append([]int64{5}, slices.Repeat([]int64{0, 1}, 300)...)
	for i := range uint16(600) {
		points = append(points, Point{Binary, i})
	}
	values, err := m.Read(points...)
	require.NoError(t, err)
	require.Equal(t, want, values)
	_, err = m.Read(Point{Counter, 1})
	require.ErrorIs(t, err, errRejected)
}

func TestARestartIsToldAndCleared(t *testing.T) {
	s := newStation()
	m, notified := open(t, connect(t, s.Serve), false)
	_, err := m.Read(group)
	require.NoError(t, err)
	require.Empty(t, notified)
	s.Restarted.Store(true)
	_, err = m.Read(group)
	require.NoError(t, err)
	require.Len(t, notified, 1)
	require.False(t, s.Restarted.Load())
}

func TestEventsAreConfirmedOneAfterAnother(t *testing.T) {
	s := newStation()
	_, notified := open(t, connect(t, s.Serve), true)
	for i := range int64(20) { // past the end of the sequence numbers
		s.group.Store(1 + i)
		s.changes <- struct{}{}
		require.NoError(t, <-notified)
	}
}

// scripted answers each request after the opening one with the next fragments.
func scripted(answers ...[]string) func(io.ReadWriter) error {
	return func(conn io.ReadWriter) error {
		l := link{in: bufio.NewReader(conn), out: conn}
		for _, fragments := range append([][]string{{"\xc1\x81\x00\x00"}}, answers...) {
			if _, err := l.receive(); err != nil {
				return err
			}
			for _, fragment := range fragments {
				if err := l.send([]byte(fragment)); err != nil {
					return err
				}
			}
		}
		return nil
	}
}

func TestEveryFormOfAValueIsRead(t *testing.T) {
	const head = "\xc2\x81\x00\x00"
	for name, c := range map[string]struct {
		point     Point
		fragments []string
		want      int64
		failure   string
	}{
		"packed bits":     {point: Point{Binary, 9}, fragments: []string{head + "\x01\x01\x00\x00\x09\x00\x02"}, want: 1},
		"short counter":   {point: group, fragments: []string{head + "\x14\x06\x00\x00\x00\x04\x00"}, want: 4},
		"indexed analog":  {point: Point{Analog, 7}, fragments: []string{head + "\x1e\x02\x17\x01\x07\x01\x03\x00"}, want: 3},
		"float":           {point: Point{Analog, 0}, fragments: []string{head + "\x1e\x05\x00\x00\x00\x01\x00\x00\x40\x40"}, want: 3},
		"two fragments":   {point: group, fragments: []string{"\x82\x81\x00\x00", "\x43\x81\x00\x00\x14\x06\x00\x00\x00\x02\x00"}, want: 2},
		"offline":         {point: group, fragments: []string{head + "\x14\x02\x00\x00\x00\x02\x04\x00"}, failure: "offline"},
		"forced":          {point: Point{Binary, 0}, fragments: []string{head + "\x01\x02\x00\x00\x00\x11"}, failure: "forced"},
		"another point":   {point: group, fragments: []string{head + "\x14\x06\x00\x01\x01\x04\x00"}, failure: "missing"},
		"an older answer": {point: group, fragments: []string{"\xc1\x81\x00\x00\x14\x06\x00\x00\x00\x04\x00", head + "\x14\x06\x00\x00\x00\x02\x00"}, want: 2},
		"chattering":      {point: Point{Binary, 0}, fragments: []string{head + "\x01\x02\x00\x00\x00\x21"}, failure: "chattering"},
		"over its range":  {point: Point{Analog, 7}, fragments: []string{head + "\x1e\x02\x17\x01\x07\x21\x03\x00"}, failure: "in error"},
		"cut short":       {point: group, fragments: []string{head + "\x14\x06\x00\x00\x00\x04"}, failure: "cut short"},
	} {
		t.Run(name, func(t *testing.T) {
			m, _ := open(t, connect(t, scripted(c.fragments)), false)
			values, err := m.Read(c.point)
			if c.failure != "" {
				require.ErrorContains(t, err, c.failure)
				return
			}
			require.NoError(t, err)
			require.Equal(t, []int64{c.want}, values)
		})
	}
}

func TestAnAnswerOutOfTurnSettlesNothing(t *testing.T) {
	control := Set(0, 1)
	m, _ := open(t, connect(t, scripted(
		[]string{"\xc1\x81\x00\x00\x14\x06\x00\x00\x00\x04\x00"}, []string{"\xc2\x81\x00\x00" + string(control)},
	)), false)
	m.options.Timeout = 100 * time.Millisecond
	_, err := m.Read(group)
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	require.ErrorIs(t, m.control(directOperate, control), os.ErrDeadlineExceeded)
}

func TestOnlyARepeatedControlIsDone(t *testing.T) {
	m, _ := open(t, connect(t, scripted([]string{"\xc2\x81\x00\x00"}, []string{"\xc3\x81\x00\x01"})), false)
	require.ErrorIs(t, m.control(directOperate, Set(0, 1)), ErrUnusable)
	require.Equal(t, NotSupported, m.control(directOperate, Set(0, 1)))
	m.options.Timeout = time.Millisecond
	require.ErrorIs(t, m.control(directOperate, Set(0, 1)), os.ErrDeadlineExceeded)
}

func TestAnOperateNeedsItsSelect(t *testing.T) {
	s := newStation()
	m, _ := open(t, connect(t, s.Serve), false)
	status := func(function, value byte) Status {
		echo, err := m.call(function, append(indexed(groupAnalogControl, 2, 0), value, 0, 0))
		require.NoError(t, err)
		return Status(echo[len(echo)-1])
	}
	require.Equal(t, []Status{0, NoSelect}, []Status{status(selectControl, 2), status(operate, 3)})
	require.Zero(t, s.group.Load())
	require.Equal(t, []Status{0, 0}, []Status{status(selectControl, 2), status(operate, 2)})
	require.EqualValues(t, 2, s.group.Load())
}

// A device profile gives the control modes point by point. The pulse's point here takes only a direct operate.
func TestAPointThatTakesNoSelectCostsNoOtherItsSelect(t *testing.T) {
	functions := make(chan byte, 20)
	m, _ := open(t, connect(t, func(conn io.ReadWriter) error {
		l := link{in: bufio.NewReader(conn), out: conn}
		for {
			request, err := l.receive()
			if err != nil {
				return err
			}
			answer := slices.Concat([]byte{request[0], response, 0, 0}, request[requestHeader:])
			if functions <- request[1]; request[1] == selectControl && bytes.HasSuffix(request, Pulse(0)) {
				answer[len(answer)-1] = byte(NotSupported)
			}
			if err := l.send(answer); err != nil {
				return err
			}
		}
	}), false)
	<-functions
	sent := func(c Control) (all []byte) {
		require.NoError(t, do(m, c))
		for len(functions) > 0 {
			all = append(all, <-functions)
		}
		return all
	}
	require.Equal(t, []byte{selectControl, directOperate}, sent(Pulse(0)))
	require.Equal(t, []byte{selectControl, operate}, sent(Set(0, 1)))
	require.Equal(t, []byte{selectControl, operate}, sent(Pulse(1)))
	require.Equal(t, []byte{directOperate}, sent(Pulse(0)))
}

func TestOnlyAStatusThatMeansNotDoneIsTakenSo(t *testing.T) {
	var notDone []Status
	for status := range 256 {
		if Status(status).DidNothing() {
			notDone = append(notDone, Status(status))
		}
	}
	require.Equal(t, []Status{2, 3, 4, 7, 8, 9, 10, 11, 12, 13, 15, 17}, notDone)
}

func TestARepeatedSegmentIsTakenOnce(t *testing.T) {
	var stream []byte
	for _, segment := range []string{"\x40a", "\x01b", "\x01b", "\x82c", "\x82c", "\xc3de"} {
		stream = frame{control: fromMaster | primary | unconfirmedData, data: []byte(segment)}.appendTo(stream)
	}
	l := link{in: bufio.NewReader(bytes.NewReader(stream))}
	for _, want := range []string{"abc", "de"} {
		fragment, err := l.receive()
		require.NoError(t, err)
		require.Equal(t, want, string(fragment))
	}
}

func TestADamagedFrameIsRefused(t *testing.T) {
	whole := frame{control: primary | unconfirmedData, data: make([]byte, 40)}.appendTo(nil)
	for i := range whole {
		damaged := slices.Clone(whole)
		damaged[i] ^= 0x10
		_, err := readFrame(bufio.NewReader(bytes.NewReader(damaged)))
		require.ErrorIs(t, err, errMalformed, i)
	}
}

func FuzzLink(f *testing.F) {
	f.Add(byte(0xc4), []byte("\x40\xc0\x01"), []byte("\x81\x3c\x01\x06"))
	f.Fuzz(func(t *testing.T, control byte, first, second []byte) {
		var stream []byte
		for _, data := range [][]byte{first, second} {
			stream = frame{control: control, data: data[:min(len(data), 1+segmentSize)]}.appendTo(stream)
		}
		l := link{in: bufio.NewReader(bytes.NewReader(append(stream, first...))), out: io.Discard}
		if fragment, err := l.receive(); err == nil {
			require.GreaterOrEqual(t, len(fragment), requestHeader)
		}
	})
}

// Fragments are fuzzed behind the link, since no random bytes would pass its checksums.
func FuzzOutstation(f *testing.F) {
	f.Add([]byte("\xc1\x01\x3c\x02\x06\x3c\x01\x06\x01\x00\x17\x01\x02"))
	f.Add([]byte("\xc1\x05\x0c\x01\x28\x01\x00\x00\x00\x01\x01\x0a\x00\x00\x00\x00\x00\x00\x00\x00"))
	f.Add([]byte("\xc1\x02\x50\x01\x00\x07\x07\x00"))
	f.Fuzz(func(t *testing.T, request []byte) {
		if len(request) < requestHeader || len(request) > maxFragment {
			return
		}
		var sent bytes.Buffer
		o := &newStation().Outstation
		s := &session{Outstation: o, link: link{out: &sent}, values: o.Read()}
		require.NoError(t, s.answer(request))
		if request[1] == confirm || request[1] == operateUnanswered {
			return
		}
		answer, err := (&link{in: bufio.NewReader(&sent), direction: fromMaster}).receive()
		require.NoError(t, err)
		_, err = parseHeaders(answer[responseHeader:], true)
		require.NoError(t, err)
	})
}

func FuzzMaster(f *testing.F) {
	f.Add([]byte("\x14\x01\x01\x00\x00\x00\x00\x01\x04\x00\x00\x00\x01\x01\x00\x00\x09\x00\x02"))
	f.Fuzz(func(t *testing.T, body []byte) {
		m := &Master{options: Options{Unflagged: true, Flagged: new(Kinds)}}
		if values, err := m.pick([]Point{group, {Binary, 9}}, body); err == nil {
			require.Contains(t, []int64{0, 1}, values[1])
		}
	})
}
