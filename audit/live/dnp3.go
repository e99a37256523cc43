package live

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

// dnp3Port puts one of the audit's devices on DNP3. Every request and answer fits in one frame.
type dnp3Port struct {
	points
	// scan is how often it looks for events.
	scan time.Duration
	// selectLasts is 0 if it takes only direct operates. Otherwise it takes none.
	selectLasts time.Duration
}

// outstation is one connection.
type outstation struct {
	dnp3Port
	conn net.Conn
	// mu guards the rest, and keeps frames whole.
	mu sync.Mutex
	// addresses are the master's and its own.
	addresses            []byte
	segment, unsolicited byte
	reporting, restarted bool
	// confirmed is for the last unsolicited event.
	confirmed func()
	// selected is the control of the last select, which came at selectedAt.
	selected   []byte
	selectedAt time.Time
}

const (
	dnp3Block    = 16
	firstAndLast = 0xc0
	online       = 1
)

func (d dnp3Port) serve(conn net.Conn) {
	const linkStatusRequest, linkStatus, confirm, response = 0x09, 0x0b, 0, 0x81
	o := &outstation{dnp3Port: d, conn: conn, restarted: true, confirmed: func() {}}
	done := make(chan struct{})
	defer close(done)
	go o.report(done, d.scan)
	for header, request := receiveFrame(conn); header != nil; header, request = receiveFrame(conn) {
		o.mu.Lock()
		if o.addresses = slices.Concat(header[6:8], header[4:6]); header[3]&0x0f == linkStatusRequest {
			sendFrame(conn, linkStatus, o.addresses, nil)
		} else if len(request) >= 3 && request[2] != confirm {
			o.send(firstAndLast|request[1]&0x0f, response, o.answer(request[2], request[3:]))
		} else if len(request) >= 3 && request[1]&0x0f == o.unsolicited&0x0f {
			o.confirmed()
		}
		o.mu.Unlock()
	}
}

// answer gives the second byte of internal indications, and the objects. Any read gets every point.
func (o *outstation) answer(function byte, objects []byte) []byte {
	const read, write, selectFirst, operate, directOperate, enableEvents, disableEvents = 1, 2, 3, 4, 5, 20, 21
	const analogOutput, binaryOutput, noSelect, localOrBusy, unsupported = 41, 12, 2, 7, 1
	control, selects := len(objects) > 7, o.selectLasts > 0
	switch {
	case function == read:
		values := []byte{0, 1, 2, 0, 0, byte(o.inputs() - 1)}
		for _, on := range o.signals(span(0, o.inputs())...) {
			values = append(values, binaryFlags(on))
		}
		return append(values, 20, 1, 0, 0, 0, online, byte(o.active()), 0, 0, 0)
	case function == selectFirst && control && selects:
		o.selected, o.selectedAt = slices.Clone(objects), time.Now()
		o.pulse(armBit)
		return append([]byte{0}, objects...)
	case function == operate && control && (!slices.Equal(objects, o.selected) || time.Since(o.selectedAt) > o.selectLasts):
		objects[len(objects)-1] = noSelect
		return append([]byte{0}, objects...)
	case function == operate && control, function == directOperate && control && !selects:
		o.selected = nil
		// The count and the index have one byte each under qualifier 0x17, and two under 0x28.
		index, value := objects[3+int(objects[2]>>4)], objects[3+2*int(objects[2]>>4)]
		accepted := objects[0] == analogOutput && o.choose(int(value)) || objects[0] == binaryOutput && o.pulse(int(index))
		objects[len(objects)-1] = byte(localOrBusy * bit(!accepted))
		return append([]byte{0}, objects...)
	case function == write:
		o.restarted = false
	case function == enableEvents, function == disableEvents:
		o.reporting = function == enableEvents
	default:
		return []byte{unsupported}
	}
	return []byte{0}
}

// report sends an unsolicited event for each point whenever one has changed.
func (o *outstation) report(done <-chan struct{}, scan time.Duration) {
	const unsolicitedToConfirm, unsolicitedResponse = 0x30, 0x82
	for last := []byte(nil); ; {
		select {
		case <-done:
			return
		case <-time.After(scan):
		}
		signals, group, confirmed := o.peek()
		events := []byte{0, 2, 1, 0x17, byte(len(signals))}
		for point, on := range signals {
			events = append(events, byte(point), binaryFlags(on))
		}
		events = append(events, 22, 1, 0x17, 1, 0, online, byte(group), 0, 0, 0)
		if o.mu.Lock(); o.reporting && !slices.Equal(events, last) {
			last, o.unsolicited, o.confirmed = events, o.unsolicited+1, confirmed
			o.send(firstAndLast|unsolicitedToConfirm|o.unsolicited&0x0f, unsolicitedResponse, events)
		}
		o.mu.Unlock()
	}
}

func binaryFlags(on bool) byte { return byte(online + 0x80*bit(on)) }

func (o *outstation) send(control, function byte, rest []byte) {
	const unconfirmedData = 0x44
	o.segment++
	sendFrame(o.conn, unconfirmedData, o.addresses, append([]byte{firstAndLast | o.segment&0x3f, control, function, byte(0x80 * bit(o.restarted))}, rest...))
}

func sendFrame(conn io.Writer, control byte, addresses, data []byte) {
	frame := withCRC(append([]byte{5, 0x64, byte(5 + len(data)), control}, addresses...))
	for block := range slices.Chunk(data, dnp3Block) {
		frame = append(frame, withCRC(block)...)
	}
	_, _ = conn.Write(frame) // the next read fails too
}

// receiveFrame gives no header if the stream has ended, or a checksum is wrong.
func receiveFrame(conn io.Reader) (header, data []byte) {
	block := func(size int) []byte {
		b := make([]byte, size+2)
		if _, err := io.ReadFull(conn, b); err != nil || !slices.Equal(withCRC(b[:size]), b) {
			return nil
		}
		return b[:size]
	}
	if header = block(8); header == nil {
		return nil, nil
	}
	for left := int(header[2]) - 5; left > 0; left -= dnp3Block {
		next := block(min(left, dnp3Block))
		if next == nil {
			return nil, nil
		}
		data = append(data, next...)
	}
	return header, data
}

func withCRC(block []byte) []byte {
	var crc uint16
	for _, b := range block {
		crc ^= uint16(b)
		for range 8 {
			crc = crc>>1 ^ 0xa6bc*(crc&1)
		}
	}
	return binary.LittleEndian.AppendUint16(slices.Clone(block), ^crc)
}
