package emulate

import (
	"encoding/binary"
	"errors"
	"io"
)

// This server shares no code with the gateway's Modbus client, so each checks the other.

// Function codes.
const (
	readCoils    = 1
	readDiscrete = 2
	readHolding  = 3
	readInput    = 4
	writeCoil    = 5
	writeOne     = 6
	writeMany    = 16
)

// exception is a Modbus exception code, or 0 for none.
type exception byte

const (
	illegalFunction exception = 1
	illegalAddress  exception = 2
	illegalValue    exception = 3
	deviceFailure   exception = 4
	deviceBusy      exception = 6
	noResponse      exception = 11
	// silence is no exception, but makes the server hang up.
	silence exception = 0xff
)

// registerMap is a device's Modbus data. A coil or a discrete input is a register that is 0 or 1.
type registerMap interface {
	readRegisters(function byte, address, count int) ([]uint16, exception)
	writeRegisters(function byte, address int, values []uint16) exception
	writeCoil(address int, on bool) exception
}

// serveModbus answers the requests for the unit IDs that it is.
func serveModbus(stream io.ReadWriter, device registerMap, is func(unit byte) bool) error {
	const headerSize, largestPDU = 7, 253
	for {
		header := make([]byte, headerSize)
		if _, err := io.ReadFull(stream, header); err != nil {
			return err
		}
		size := word(header, 4) - 1
		if word(header, 2) != 0 || size < 1 || size > largestPDU {
			return errors.New("not a Modbus TCP frame")
		}
		request := make([]byte, size)
		if _, err := io.ReadFull(stream, request); err != nil {
			return err
		}
		if !is(header[headerSize-1]) {
			continue
		}
		response, refusal := answerModbus(request, device)
		if refusal == silence {
			return errors.New("a write gets no answer")
		}
		if refusal != 0 {
			response = []byte{request[0] | 0x80, byte(refusal)}
		}
		binary.BigEndian.PutUint16(header[4:], uint16(1+len(response)))
		if _, err := stream.Write(append(header, response...)); err != nil {
			return err
		}
	}
}

func word(b []byte, at int) int { return int(binary.BigEndian.Uint16(b[at:])) }

func answerModbus(request []byte, device registerMap) ([]byte, exception) {
	const fixedPart, mostRead, coilOn = 5, 125, 0xff00
	function := request[0]
	switch {
	case function != writeMany && (function < readCoils || function > writeOne):
		return nil, illegalFunction
	case len(request) < fixedPart:
		return nil, illegalValue
	}
	address, count := word(request, 1), word(request, 3)
	switch {
	case function == writeCoil && (count == 0 || count == coilOn):
		return request[:fixedPart], device.writeCoil(address, count == coilOn)
	case function == writeOne:
		return request[:fixedPart], device.writeRegisters(function, address, []uint16{uint16(count)})
	case function == writeCoil || count < 1 || count > mostRead || function == writeMany && len(request) != fixedPart+1+2*count:
		return nil, illegalValue
	case function == writeMany:
		values := make([]uint16, count)
		for i := range values {
			values[i] = uint16(word(request, fixedPart+1+2*i))
		}
		return request[:fixedPart], device.writeRegisters(function, address, values)
	}
	values, refusal := device.readRegisters(function, address, count)
	var data []byte
	for i, value := range values {
		if function > readDiscrete {
			data = binary.BigEndian.AppendUint16(data, value)
			continue
		}
		if i%8 == 0 {
			data = append(data, 0)
		}
		data[i/8] |= byte(value) << (i % 8)
	}
	return append([]byte{function, byte(len(data))}, data...), refusal
}

// span cuts a read out of a table that starts at address 0.
func span(table []uint16, address, count int) ([]uint16, exception) {
	if address < 0 || address+count > len(table) {
		return nil, illegalAddress
	}
	return table[address : address+count], 0
}

func bit(set bool) uint16 {
	if set {
		return 1
	}
	return 0
}
