package mms

import (
	"bytes"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var activeGroup = Name{"LD", "LLN0$SP$SGCB$ActSG"}

var shown = Name{"LD", "LLN0$ST$Grp$stVal"}

func testServer() *Server {
	group := int64(1)
	s := &Server{Domain: "LD", Password: longAddress.Password, Refresh: func() {}, Reported: []string{shown.Item, "LLN0$ST$Grp$q"}, Model: Direct, Variables: []Variable{
		{Item: "LLN0$SP$SGCB$NumOfSG", Type: Unsigned, Size: 8, Read: func() int64 { return 200 }},
		{Item: activeGroup.Item, Type: Unsigned, Size: 8, Read: func() int64 { return group }, Write: func(v Value) error {
			group = v.N
			return nil
		}},
		{Item: shown.Item, Type: Integer, Size: 32, Read: func() int64 { return group }},
		{Item: "LLN0$ST$Grp$q", Type: Bits, Size: -13, Fixed: "\x03\x00\x00"},
		{Item: "LLN0$ST$Beh$stVal", Type: Integer, Size: 8, Read: func() int64 { return BehaviourOn }},
	}}
	s.AddControl("GGIO1", "SPCSO1", func() error { return TemporarilyUnavailable })
	return s
}

func operate(c *Client) error {
	o, err := c.Prepare(control)
	if err != nil {
		return err
	}
	return o.Operate()
}

// longAddress makes a handshake too long for a length of one byte.
var longAddress = Address{
	Transport: []byte("transport"), Session: []byte("session-selector"), Presentation: []byte("presentation-sel"),
	Title: UsualAddress().Title, Qualifier: 33, Password: strings.Repeat("p", 64),
}

var control = Name{"LD", "GGIO1$CO$SPCSO1$Oper"}

// replay is a connection that gives fixed bytes.
type replay struct {
	net.Conn
	in  io.Reader
	out bytes.Buffer
}

func (r *replay) Read(b []byte) (int, error)  { return r.in.Read(b) }
func (r *replay) Write(b []byte) (int, error) { return r.out.Write(b) }
func (*replay) SetDeadline(time.Time) error   { return nil }

// recorded is a connection that keeps what passes.
type recorded struct {
	net.Conn
	sent, received bytes.Buffer
}

func (r *recorded) Read(b []byte) (int, error)  { return io.TeeReader(r.Conn, &r.received).Read(b) }
func (r *recorded) Write(b []byte) (int, error) { return io.MultiWriter(&r.sent, r.Conn).Write(b) }

// connect returns a client of the test server, and what it is notified of.
func connect(t testing.TB) (*Client, *recorded, chan error) {
	near, far := net.Pipe()
	go func() { _ = testServer().Serve(far) }()
	t.Cleanup(func() { _ = near.Close() })
	conn, notified := &recorded{Conn: near}, make(chan error, 10)
	client, err := Open(conn, Options{Address: longAddress, Timeout: 5 * time.Second, Notify: func(lost error) { notified <- lost }})
	require.NoError(t, err)
	return client, conn, notified
}

func TestTheAddressIsSent(t *testing.T) {
	_, conn, _ := connect(t)
	for _, part := range []string{"\xc2\x09transport", "\x34\x10session-selector", "\x82\x10presentation-sel", "\xa3\x03\x02\x01\x21"} {
		require.Contains(t, conn.sent.String(), part)
	}
}

func TestReportsComeOnlyOnceEnabled(t *testing.T) {
	client, _, notified := connect(t)
	move := func(group int64) {
		require.NoError(t, client.Write(activeGroup, Value{Type: Unsigned, N: group}))
		_, err := client.Read([]Name{activeGroup}, nil) // a report would be ahead of this answer
		require.NoError(t, err)
	}
	move(2)
	require.ErrorIs(t, client.Subscribe(Name{"LD", "LLN0$RP$Other"}, nil), NonExistent)
	require.NoError(t, client.Subscribe(Name{"LD", ReportBlock}, []Name{shown}))
	move(2)
	require.Empty(t, notified)
	move(3)
	require.Len(t, notified, 1)
	require.NoError(t, <-notified)
}

func TestReadAndWrite(t *testing.T) {
	client, _, _ := connect(t)
	require.NoError(t, client.Write(activeGroup, Value{Type: Unsigned, N: 130}))
	require.ErrorIs(t, client.Write(activeGroup, Value{Type: Integer, N: 2}), TypeInconsistent)
	require.ErrorIs(t, client.Write(Name{"LD", "LLN0$SP$SGCB$NumOfSG"}, Value{Type: Unsigned, N: 2}), AccessDenied)
	require.ErrorIs(t, client.Write(Name{"Other", activeGroup.Item}, Value{Type: Unsigned, N: 2}), NonExistent)

	require.ErrorIs(t, operate(client), TemporarilyUnavailable)

	_, err := client.Read([]Name{{"LD", "LLN0$ST$Beh$stVal"}}, nil)
	require.ErrorIs(t, err, NonExistent, "a status with no q is not believed")

	// Enough names to span several transport units.
	values, err := client.Read(slices.Repeat([]Name{activeGroup}, 300), nil)
	require.NoError(t, err)
	require.Equal(t, slices.Repeat([]int64{130}, 300), values)
}

func TestAReadFitsTheServersSizeOfMessage(t *testing.T) {
	client, conn, _ := connect(t)
	client.link.size = 1000
	conn.sent.Reset()
	values, err := client.Read(slices.Repeat([]Name{activeGroup}, 100), nil)
	require.NoError(t, err)
	require.Len(t, values, 100)
	for sent := (&association{transport: newTransport(&replay{in: &conn.sent})}); ; {
		pdu, err := sent.receivePDU()
		if err != nil {
			return
		}
		require.LessOrEqual(t, len(pdu.Bytes()), 1000)
	}
}

func TestBrowsing(t *testing.T) {
	client, _, _ := connect(t)
	list, err := client.call(serviceNameList, nest(0xa0, integer(0x80, 0)), nest(0xa1, text(0x81, "LD")), text(0x82, "LLN0$SP"))
	require.NoError(t, err)
	var names []string
	for _, name := range children(find(list, 0xa0)) {
		names = append(names, string(content(name)))
	}
	require.Equal(t, []string{"LLN0$SP$SGCB", "LLN0$SP$SGCB$ActSG", "LLN0$SP$SGCB$NumOfSG"}, names[:3])

	attributes, err := client.call(serviceAttributes, nest(0xa0, Name{"LD", "LLN0$SP$SGCB"}.encode()))
	require.NoError(t, err)
	require.Equal(t, "ActSG", string(content(find(child(find(attributes, 0xa2, 0xa2, 0xa1), 1), 0x80))))

	_, err = client.call(0xad)
	require.ErrorContains(t, err, "rejected")
}

func TestAnEndlessMessageIsRefused(t *testing.T) {
	segment := appendFrame(nil, []byte{dataUnit, 0}, make([]byte, 1000))
	_, err := newTransport(&replay{in: bytes.NewReader(bytes.Repeat(segment, 100))}).receive()
	require.ErrorContains(t, err, "longer than")
}

func conversation(f *testing.F) (requests, responses []byte) {
	client, conn, notified := connect(f)
	require.NoError(f, client.Subscribe(Name{"LD", ReportBlock}, []Name{shown}))
	require.Error(f, operate(client))
	require.NoError(f, client.Write(activeGroup, Value{Type: Unsigned, N: 2}))
	_, err := client.Read([]Name{activeGroup}, nil)
	require.NoError(f, err)
	_, err = client.call(serviceAttributes, nest(0xa0, Name{"LD", "LLN0"}.encode()))
	require.NoError(f, err)
	require.NoError(f, conn.Close())
	for <-notified == nil {
	}
	return conn.sent.Bytes(), conn.received.Bytes()
}

func FuzzServer(f *testing.F) {
	requests, _ := conversation(f)
	f.Add(requests)
	f.Fuzz(func(t *testing.T, requests []byte) {
		stream := &replay{in: bytes.NewReader(requests)}
		_ = testServer().Serve(stream)
		if stream.out.Len() > 0 {
			_, err := newTransport(&replay{in: &stream.out}).readHandshake(connectConfirm)
			require.NoError(t, err)
		}
	})
}

func FuzzClient(f *testing.F) {
	_, responses := conversation(f)
	f.Add(responses)
	f.Fuzz(func(t *testing.T, responses []byte) {
		link, err := associate(&replay{in: bytes.NewReader(responses)}, longAddress)
		for err == nil {
			var pdu element
			if pdu, err = link.receivePDU(); err != nil || isReport(pdu) {
				continue
			}
			if e, ends := endingOf(pdu); ends {
				require.True(t, e.control.IsControl())
			}
			client := &Client{options: Options{Timeout: time.Minute}, responses: make(chan element, 1)}
			client.link = &association{transport: newTransport(answering{client, pdu}), size: maxMessage}
			client.invoked = uint16(number(find(pdu, tagInteger)) - 1)
			if values, err := client.Read([]Name{activeGroup}, nil); err == nil {
				require.Len(t, values, 1)
			}
		}
	})
}

// answering gives a client one answer to the request that it writes, and then hangs up.
type answering struct {
	*Client
	pdu element
}

func (answering) Read([]byte) (int, error) { return 0, io.EOF }

func (a answering) Write(b []byte) (int, error) {
	a.responses <- a.pdu
	a.lost = io.EOF
	close(a.responses)
	return len(b), nil
}
