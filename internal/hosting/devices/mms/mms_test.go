package mms

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var activeGroup = Name{"LD", "LLN0$SP$SGCB$ActSG"}

func testServer() *Server {
	group := int64(1)
	return &Server{Domain: "LD", Variables: []Variable{
		{Item: "LLN0$SP$SGCB$NumOfSG", Type: Unsigned, Bits: 8, Read: func() int64 { return 200 }},
		{Item: activeGroup.Item, Type: Unsigned, Bits: 8, Read: func() int64 { return group }, Write: func(n int64) error {
			group = n
			return nil
		}},
	}}
}

// replay is a connection that gives fixed bytes.
type replay struct {
	net.Conn
	in  io.Reader
	out bytes.Buffer
}

func (r *replay) Read(b []byte) (int, error)  { return r.in.Read(b) }
func (r *replay) Write(b []byte) (int, error) { return r.out.Write(b) }
func (*replay) SetDeadline(time.Time) error   { return nil }

// connect returns a client of the test server, and what each has sent.
func connect(t testing.TB) (client *Client, requests, responses *bytes.Buffer) {
	near, far := net.Pipe()
	requests, responses = &bytes.Buffer{}, &bytes.Buffer{}
	go func() { _ = testServer().Serve(far) }()
	t.Cleanup(func() { _ = near.Close() })
	link, err := associate(struct {
		io.Reader
		io.Writer
	}{io.TeeReader(near, responses), io.MultiWriter(requests, near)})
	require.NoError(t, err)
	return &Client{conn: near, link: link, timeout: 5 * time.Second}, requests, responses
}

func TestReadAndWrite(t *testing.T) {
	client, _, _ := connect(t)
	require.NoError(t, client.Write(activeGroup, Value{Unsigned, 130}))
	require.ErrorIs(t, client.Write(activeGroup, Value{Integer, 2}), TypeInconsistent)
	require.ErrorIs(t, client.Write(Name{"LD", "LLN0$SP$SGCB$NumOfSG"}, Value{Unsigned, 2}), AccessDenied)
	require.ErrorIs(t, client.Write(Name{"Other", activeGroup.Item}, Value{Unsigned, 2}), NonExistent)

	// Enough names to span several transport units.
	values, err := client.Read(slices.Repeat([]Name{activeGroup}, 300)...)
	require.NoError(t, err)
	require.Equal(t, slices.Repeat([]Value{{Unsigned, 130}}, 300), values)
}

func TestBrowsing(t *testing.T) {
	client, _, _ := connect(t)
	list, err := client.call(serviceNameList, nest(0xa0, integer(0x80, 0)), nest(0xa1, text(0x81, "LD")), text(0x82, "LLN0$SP"))
	require.NoError(t, err)
	var names []string
	for _, name := range children(find(list, 0xa0)) {
		names = append(names, string(content(name)))
	}
	require.Equal(t, []string{"LLN0$SP$SGCB", "LLN0$SP$SGCB$ActSG", "LLN0$SP$SGCB$NumOfSG"}, names)

	attributes, err := client.call(serviceAttributes, nest(0xa0, Name{"LD", "LLN0$SP$SGCB"}.encode()))
	require.NoError(t, err)
	require.Equal(t, "ActSG", string(content(find(child(find(attributes, 0xa2, 0xa2, 0xa1), 1), 0x80))))

	_, err = client.call(0xac)
	require.ErrorContains(t, err, "rejected")
}

func TestAnEndlessMessageIsRefused(t *testing.T) {
	segment := appendFrame(nil, []byte{dataUnit, 0}, make([]byte, 1000))
	_, err := newTransport(&replay{in: bytes.NewReader(bytes.Repeat(segment, 100))}).receive()
	require.ErrorContains(t, err, "longer than")
}

func conversation(f *testing.F) (requests, responses []byte) {
	client, sent, received := connect(f)
	require.NoError(f, client.Write(activeGroup, Value{Unsigned, 2}))
	_, err := client.Read(activeGroup)
	require.NoError(f, err)
	_, err = client.call(serviceAttributes, nest(0xa0, Name{"LD", "LLN0"}.encode()))
	require.NoError(f, err)
	return sent.Bytes(), received.Bytes()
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
		stream := &replay{in: bytes.NewReader(responses)}
		link, err := associate(stream)
		if err != nil {
			return
		}
		client := &Client{conn: stream, link: link}
		_ = client.Write(activeGroup, Value{Unsigned, 2})
		if values, err := client.Read(activeGroup); err == nil {
			require.Len(t, values, 1)
			require.Contains(t, []Type{Boolean, Integer, Unsigned}, values[0].Type)
		}
	})
}
