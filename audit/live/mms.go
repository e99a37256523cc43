package live

import (
	"context"
	"encoding/asn1"
	"encoding/binary"
	"io"
	"math/big"
	"net"
	"slices"
	"strings"

	"github.com/simonvetter/modbus"
)

// mmsPort puts one of the audit's relays on IEC 61850 MMS. It accepts any association, and
// answers reads and writes of the three points in its profile.
type mmsPort struct {
	*relay
	address string
	stop    context.CancelFunc
}

func (m *mmsPort) Start() error {
	listener, err := net.Listen("tcp", m.address)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(context.Background())
	m.stop = func() { cancel(); _ = listener.Close() }
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			context.AfterFunc(ctx, func() { _ = conn.Close() })
			go m.serve(conn)
		}
	}()
	return nil
}

func (m *mmsPort) Stop() error {
	if m.stop != nil {
		m.stop()
	}
	return nil
}

// serve takes RFC 1006 packets, each with a whole transport unit.
func (m *mmsPort) serve(conn net.Conn) {
	defer func() { _ = conn.Close() }()
	const connectRequest, connectConfirm, data, last, sessionConnect = 0xe0, 0xd0, 0xf0, 0x80, 13
	for header := make([]byte, 4); ; {
		if _, err := io.ReadFull(conn, header); err != nil {
			return
		}
		unit := make([]byte, max(binary.BigEndian.Uint16(header[2:]), 11)-4)
		if _, err := io.ReadFull(conn, unit); err != nil {
			return
		}
		answer := []byte{2, data, last}
		switch {
		case unit[1] == connectRequest:
			answer = slices.Concat([]byte{unit[0], connectConfirm, unit[4], unit[5], 0, 1}, unit[6:])
		case unit[3] == sessionConnect:
			answer = append(answer, acceptance()...)
		default:
			answer = slices.Concat(answer, unit[3:7], m.answer(leaves(unit[7:])))
		}
		_, _ = conn.Write(append(binary.BigEndian.AppendUint16([]byte{3, 0}, uint16(4+len(answer))), answer...)) // the next read fails too
	}
}

// acceptance is the session's, around the presentation's, the association's and MMS's own.
func acceptance() []byte {
	initiate := tlv(0xa9, tlv(0x80, []byte{0x10, 0}), tlv(0x81, []byte{1}), tlv(0x82, []byte{1}),
		tlv(0xa4, tlv(0x80, []byte{1}), tlv(0x81, []byte{5, 0xf1, 0}), tlv(0x82, append([]byte{3, 0x0c}, make([]byte, 10)...))))
	zero := tlv(2, []byte{0})
	association := tlv(0x61, tlv(0xa1, tlv(6, []byte{0x28, 0xca, 0x22, 2, 3})), tlv(0xa2, zero), tlv(0xa3, tlv(0xa1, zero)),
		tlv(0xbe, tlv(0x28, tlv(2, []byte{3}), tlv(0xa0, initiate))))
	agreed := tlv(0x30, tlv(0x80, []byte{0}), tlv(0x81, []byte{0x51, 1}))
	presentation := tlv(0x31, tlv(0xa0, tlv(0x80, []byte{1})), tlv(0xa2, tlv(0xa5, agreed, agreed), userData([]byte{1}, association)))
	parameters := append([]byte{5, 6, 0x13, 1, 0, 0x16, 1, 2, 0x14, 2, 0, 2, 0xc1, byte(len(presentation))}, presentation...)
	return append([]byte{14, byte(len(parameters))}, parameters...)
}

func userData(context, unit []byte) []byte {
	return tlv(0x61, tlv(0x30, tlv(2, context), tlv(0xa0, unit)))
}

// answer takes a request's values: its context, its number, its points' names, and for a write the value.
func (m *mmsPort) answer(values []asn1.RawValue) []byte {
	const denied, missing = 3, 10
	if len(values) < 4 {
		return nil
	}
	var results [][]byte
	written := values[len(values)-1]
	writes := written.Class == asn1.ClassContextSpecific
	for _, value := range values[2:] {
		point := string(value.Bytes)
		register := slices.Index([]string{"LLN0$SP$SGCB$ActSG", "GAPC1$SP$OpDlTmms$setVal", "PTOC1$ST$Str$general"}, point)
		result := tlv(0x80, []byte{missing})
		switch {
		case !strings.Contains(point, "$"):
			continue
		case writes && (register == 0 || register == 1):
			number := uint16(new(big.Int).SetBytes(written.Bytes).Uint64())
			result = tlv(0x81)
			if _, err := m.HandleHoldingRegisters(&modbus.HoldingRegistersRequest{IsWrite: true, Addr: uint16(register), Args: []uint16{number}}); err != nil {
				result = tlv(0x80, []byte{denied})
			}
		case register == 0:
			m.do(func() { result = tlv(0x86, []byte{byte(m.group)}) })
		case register == 1:
			result = tlv(0x85, []byte{0})
		case register == 2 && !writes:
			m.do(func() { result = tlv(0x83, []byte{byte(bit(m.flag()))}) })
		}
		results = append(results, result)
	}
	service := tlv(0xa4, tlv(0xa1, results...))
	if writes {
		service = tlv(0xa5, results...)
	}
	return userData(values[0].Bytes, tlv(0xa1, values[1].FullBytes, service))
}

func tlv(tag byte, parts ...[]byte) []byte {
	encoded, _ := asn1.Marshal(asn1.RawValue{Class: int(tag >> 6), IsCompound: tag&0x20 != 0, Tag: int(tag & 0x1f), Bytes: slices.Concat(parts...)}) // any raw value will do
	return encoded
}

// leaves lists the primitive values in an encoding, as far as it is sound.
func leaves(encoded []byte) (all []asn1.RawValue) {
	for len(encoded) > 0 {
		var value asn1.RawValue
		if encoded, _ = asn1.Unmarshal(encoded, &value); value.IsCompound {
			all = append(all, leaves(value.Bytes)...)
		} else if value.FullBytes != nil {
			all = append(all, value)
		}
	}
	return all
}
