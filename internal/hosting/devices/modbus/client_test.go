package modbus

import (
	"bytes"
	"io"
	"net"
	"testing"
	"testing/iotest"
	"time"

	"github.com/stretchr/testify/require"
)

// replay is a connection that gives fixed bytes.
type replay struct {
	net.Conn
	in        io.Reader
	out       bytes.Buffer
	deadlines []time.Time
}

func (r *replay) Read(b []byte) (int, error)  { return r.in.Read(b) }
func (r *replay) Write(b []byte) (int, error) { return r.out.Write(b) }

func (r *replay) SetDeadline(at time.Time) error {
	r.deadlines = append(r.deadlines, at)
	return nil
}

func answered(pdu string) (*Client, *replay) {
	conn := &replay{in: iotest.OneByteReader(bytes.NewReader(append([]byte{0, 1, 0, 0, 0, byte(1 + len(pdu)), 0}, pdu...)))}
	return &Client{Conn: conn}, conn
}

func TestRequestsGoToUnitZero(t *testing.T) {
	client, conn := answered("\x01\x02\x81\x02")
	values, err := client.Read(Coils, 19, 10)
	require.NoError(t, err)
	require.Equal(t, []uint16{1, 0, 0, 0, 0, 0, 0, 1, 0, 1}, values)
	require.Equal(t, "\x00\x01\x00\x00\x00\x06\x00\x01\x00\x13\x00\x0a", conn.out.String())
}

func TestNoDeadlineOutlastsItsRequest(t *testing.T) {
	client, conn := answered("\x06\x00\x01\x00\x03")
	require.NoError(t, client.WriteRegister(1, 3))
	require.NotZero(t, conn.deadlines[0])
	require.Zero(t, conn.deadlines[len(conn.deadlines)-1])
}

func TestOnlyARepeatedWriteIsDone(t *testing.T) {
	for pdu, want := range map[string]error{
		"\x06\x00\x01\x00\x03": nil, "\x06\x00\x01\x00\x04": errMalformed, "\x05\x00\x01\x00\x03": errMalformed, "\x86\x06": DeviceBusy, "\x86": errMalformed,
	} {
		client, _ := answered(pdu)
		require.Equal(t, want, client.WriteRegister(1, 3), "%q", pdu)
	}
	client, _ := answered("\x06\x00\x01\x00\x03")
	client.transaction++
	require.Equal(t, errMalformed, client.WriteRegister(1, 3), "the answer to an earlier request")
}

func TestAnotherUnitsAnswerIsNotTaken(t *testing.T) {
	for unit, want := range map[byte]error{3: nil, 4: errMalformed, 0: nil, 255: nil} {
		client := &Client{Unit: 3, Conn: &replay{in: bytes.NewReader([]byte{0, 1, 0, 0, 0, 5, unit, 4, 2, 0, 1})}}
		_, err := client.Read(Inputs, 0, 1)
		require.Equal(t, want, err, unit)
	}
}

func FuzzClient(f *testing.F) {
	f.Add([]byte("\x00\x01\x00\x00\x00\x07\x01\x03\x04\x00\x01\x00\x02"), byte(Holding))
	f.Fuzz(func(t *testing.T, answer []byte, table byte) {
		client := &Client{Conn: &replay{in: bytes.NewReader(answer)}}
		if values, err := client.Read(Coils+Table(table%4), 0, 2); err == nil {
			require.Len(t, values, 2)
		}
	})
}
