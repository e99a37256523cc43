// Package modbus is a Modbus TCP client on a connection that its caller owns, and so can reset.
package modbus

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"
)

// Table is a kind of point. Its value is the function that reads it.
type Table byte

// The tables.
const (
	Coils Table = 1 + iota
	Discretes
	Holding
	Inputs
)

const (
	writeCoil      = 5
	writeRegister  = 6
	writeRegisters = 16
	exceptionBit   = 0x80

	// MostRead is the most registers that one request can read.
	MostRead = 125
)

// Exception is a device's refusal of a request. The connection stays usable.
type Exception byte

// The exceptions. After Acknowledge the device goes on with the request, and after DeviceFailure
// it may have done some of it.
const (
	IllegalFunction Exception = 1 + iota
	IllegalAddress
	IllegalValue
	DeviceFailure
	Acknowledge
	DeviceBusy
)

func (e Exception) Error() string {
	name := map[Exception]string{
		IllegalFunction: " (illegal function)", IllegalAddress: " (illegal address)", IllegalValue: " (illegal value)",
		DeviceFailure: " (device failure)", Acknowledge: " (acknowledged)", DeviceBusy: " (busy)",
	}[e]
	return fmt.Sprintf("Modbus exception %d%s", byte(e), name)
}

// DidNothing reports whether the exception is one that comes before a device acts.
func (e Exception) DidNothing() bool {
	return e >= IllegalFunction && e <= IllegalValue || e == DeviceBusy
}

var errMalformed = errors.New("malformed Modbus answer")

// Client talks to one unit, for one goroutine. After any error but an Exception its connection must be closed.
type Client struct {
	Conn net.Conn
	Unit byte
	// Timeout bounds each request.
	Timeout time.Duration

	transaction uint16
}

func words(b []byte, values ...uint16) []byte {
	for _, value := range values {
		b = binary.BigEndian.AppendUint16(b, value)
	}
	return b
}

func isAddress(unit byte) bool { return unit != 0 && unit != 0xff }

// call returns what follows the function in the answer.
func (c *Client) call(function byte, data []byte) ([]byte, error) {
	const headerSize, largestPDU = 7, 253
	c.transaction++
	request := append(append(words(nil, c.transaction, 0, uint16(2+len(data))), c.Unit, function), data...)
	if err := c.Conn.SetDeadline(time.Now().Add(c.Timeout)); err != nil {
		return nil, err
	}
	// A deadline that is left to run out wakes two of an idle process's threads. The next call finds any failure.
	defer func() { _ = c.Conn.SetDeadline(time.Time{}) }()
	if _, err := c.Conn.Write(request); err != nil {
		return nil, err
	}
	answer := make([]byte, headerSize+largestPDU)
	got, err := io.ReadAtLeast(c.Conn, answer, headerSize)
	if err != nil {
		return nil, err
	}
	size := headerSize - 1 + int(binary.BigEndian.Uint16(answer[4:]))
	if !bytes.Equal(answer[:4], request[:4]) || size < max(got, headerSize+2) || size > len(answer) {
		return nil, errMalformed
	}
	// A converter may pass on another device's late reply. One that ignores unit IDs may answer as 0 or 255.
	if from := answer[headerSize-1]; from != c.Unit && isAddress(from) && isAddress(c.Unit) {
		return nil, errMalformed
	}
	if _, err := io.ReadFull(c.Conn, answer[got:size]); err != nil {
		return nil, err
	}
	switch pdu := answer[headerSize:size]; pdu[0] {
	case function:
		return pdu[1:], nil
	case function | exceptionBit:
		return nil, Exception(pdu[1])
	}
	return nil, errMalformed
}

// Read reads up to MostRead points. A coil or a discrete input is 0 or 1.
func (c *Client) Read(table Table, address uint16, count int) ([]uint16, error) {
	data, err := c.call(byte(table), words(nil, address, uint16(count)))
	size := 2 * count
	if table < Holding {
		size = (count + 7) / 8
	}
	if err == nil && (len(data) != 1+size || int(data[0]) != size) {
		err = errMalformed
	}
	if err != nil {
		return nil, err
	}
	values := make([]uint16, count)
	for i := range values {
		if table < Holding {
			values[i] = uint16(data[1+i/8] >> (i % 8) & 1)
		} else {
			values[i] = binary.BigEndian.Uint16(data[1+2*i:])
		}
	}
	return values, nil
}

// SetCoil turns a coil on.
func (c *Client) SetCoil(address uint16) error {
	return c.write(writeCoil, words(nil, address, 0xff00))
}

// WriteRegister writes one holding register, with function 6.
func (c *Client) WriteRegister(address, value uint16) error {
	return c.write(writeRegister, words(nil, address, value))
}

// WriteRegisters writes holding registers, with function 16.
func (c *Client) WriteRegisters(address uint16, values ...uint16) error {
	return c.write(writeRegisters, words(append(words(nil, address, uint16(len(values))), byte(2*len(values))), values...))
}

// write expects the first two words back.
func (c *Client) write(function byte, data []byte) error {
	echo, err := c.call(function, data)
	if err == nil && !bytes.Equal(echo, data[:4]) {
		return errMalformed
	}
	return err
}
