package mms

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
)

// maxMessage is the largest MMS message that either end offers to take.
const maxMessage = 16000

// ISO 8073 (COTP) class 0, carried in RFC 1006 (TPKT) frames.
const (
	tpktVersion = 3
	tpktHeader  = 4

	connectRequest = 0xe0
	connectConfirm = 0xd0
	dataUnit       = 0xf0
	lastSegment    = 0x80

	unitSizeParameter = 0xc0
	callingSelector   = 0xc1
	calledSelector    = 0xc2

	// Unit sizes are powers of two, sent as the exponent.
	leastUnitSize = 7
	ourUnitSize   = 11

	// lowerLayerRoom covers the session and presentation headers around an MMS message.
	lowerLayerRoom = 512
)

// transport carries whole messages over a TCP stream.
type transport struct {
	in       *bufio.Reader
	out      io.Writer
	unitSize byte
}

func newTransport(stream io.ReadWriter) *transport {
	return &transport{in: bufio.NewReaderSize(stream, 512), out: stream, unitSize: leastUnitSize}
}

func appendFrame(b []byte, header, data []byte) []byte {
	b = binary.BigEndian.AppendUint16(append(b, tpktVersion, 0), uint16(tpktHeader+1+len(header)+len(data)))
	return append(append(append(b, byte(len(header))), header...), data...)
}

// readUnit reads one unit of the given kind, and returns its header from the code on, and its data.
func (t *transport) readUnit(kind byte) (header, data []byte, err error) {
	var frame [tpktHeader]byte
	if _, err := io.ReadFull(t.in, frame[:]); err != nil {
		return nil, nil, err
	}
	size := int(binary.BigEndian.Uint16(frame[2:])) - tpktHeader
	if frame[0] != tpktVersion || size < 3 {
		return nil, nil, fmt.Errorf("%w: not an RFC 1006 frame", errMalformed)
	}
	unit := make([]byte, size)
	if _, err := io.ReadFull(t.in, unit); err != nil {
		return nil, nil, err
	}
	end := 1 + int(unit[0])
	if end < 3 || end > size {
		return nil, nil, fmt.Errorf("%w: transport header length", errMalformed)
	}
	if unit[1]&0xf0 != kind {
		return nil, nil, fmt.Errorf("transport unit %#x in place of %#x", unit[1], kind)
	}
	return unit[1:end], unit[end:], nil
}

func (t *transport) connect(selector []byte) error {
	request := []byte{connectRequest, 0, 0, 0, 1, 0, unitSizeParameter, 1, ourUnitSize, callingSelector, 2, 0, 1}
	request = appendParameter(request, calledSelector, selector)
	if _, err := t.out.Write(appendFrame(nil, request, nil)); err != nil {
		return err
	}
	_, err := t.readHandshake(connectConfirm)
	return err
}

func (t *transport) accept() error {
	peer, err := t.readHandshake(connectRequest)
	if err != nil {
		return err
	}
	confirm := []byte{connectConfirm, peer[0], peer[1], 0, 1, 0, unitSizeParameter, 1, t.unitSize}
	_, err = t.out.Write(appendFrame(nil, confirm, nil))
	return err
}

// readHandshake settles the unit size, and returns the peer's reference.
func (t *transport) readHandshake(kind byte) ([]byte, error) {
	const fixedPart = 6
	header, _, err := t.readUnit(kind)
	if err != nil {
		return nil, err
	}
	if len(header) < fixedPart {
		return nil, fmt.Errorf("%w: short transport handshake", errMalformed)
	}
	if size := parameter(header[fixedPart:], unitSizeParameter); len(size) == 1 {
		t.unitSize = max(leastUnitSize, min(ourUnitSize, size[0]))
	}
	return header[3:5], nil
}

func (t *transport) send(message []byte) error {
	const dataHeader = 3
	var frames []byte
	left := len(message)
	for segment := range slices.Chunk(message, 1<<t.unitSize-dataHeader) {
		header := []byte{dataUnit, 0}
		if left -= len(segment); left == 0 {
			header[1] = lastSegment
		}
		frames = appendFrame(frames, header, segment)
	}
	_, err := t.out.Write(frames)
	return err
}

func (t *transport) receive() ([]byte, error) {
	var message []byte
	for {
		header, data, err := t.readUnit(dataUnit)
		if err != nil {
			return nil, err
		}
		if message = append(message, data...); len(message) > maxMessage+lowerLayerRoom {
			return nil, fmt.Errorf("message longer than the agreed %d bytes", maxMessage)
		}
		if header[1]&lastSegment != 0 {
			return message, nil
		}
	}
}

// appendParameter is the inverse of parameter.
func appendParameter(list []byte, code byte, value []byte) []byte {
	if len(value) < 255 {
		return append(append(list, code, byte(len(value))), value...)
	}
	return append(binary.BigEndian.AppendUint16(append(list, code, 255), uint16(len(value))), value...)
}

// parameter finds a value in a list of (code, length, value), as the transport and session
// layers both use. A length of 255 is followed by the real one in two bytes.
func parameter(list []byte, code byte) []byte {
	for len(list) >= 2 {
		start, size := 2, int(list[1])
		if size == 255 && len(list) >= 4 {
			start, size = 4, int(binary.BigEndian.Uint16(list[2:]))
		}
		if start+size > len(list) {
			return nil
		}
		if list[0] == code {
			return list[start : start+size]
		}
		list = list[start+size:]
	}
	return nil
}
