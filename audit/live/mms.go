package live

import (
	"encoding/asn1"
	"encoding/binary"
	"io"
	"math/big"
	"net"
	"slices"
	"strings"
)

// mmsPort puts one of the audit's devices on IEC 61850 MMS. It accepts any association, and
// answers reads and writes of the points in its profile.
type mmsPort struct{ points }

// mmsSignals and mmsBits name the points, in the order of their numbers.
var (
	mmsSignals = []string{"PTOC1$ST$Str$general", "LLN0$ST$Loc$stVal", "GGIO1$ST$Ind1$stVal", "GGIO1$ST$Ind2$stVal", "GGIO1$ST$Ind3$stVal"}
	mmsBits    = []string{"GAPC1$CO$SPCSO1$Oper", "GGIO1$CO$SPCSO1$Oper", "GGIO1$CO$SPCSO2$Oper", "GGIO1$CO$SPCSO3$Oper", "GGIO1$CO$SPCSO4$Oper", "GGIO1$CO$SPCSO5$Oper"}
)

// serve takes RFC 1006 packets, each with a whole transport unit.
func (m mmsPort) serve(conn net.Conn) {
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
func (m mmsPort) answer(values []asn1.RawValue) []byte {
	const denied, missing = 3, 10
	if len(values) < 4 {
		return nil
	}
	var results [][]byte
	last := values[len(values)-1]
	writes := last.Class == asn1.ClassContextSpecific
	outcome := map[bool][]byte{true: tlv(0x81), false: tlv(0x80, []byte{denied})}
	var wanted []int
	for _, value := range values[2:] {
		if number := slices.Index(mmsSignals[:m.inputs()], string(value.Bytes)); number >= 0 && !writes {
			wanted = append(wanted, number)
		}
	}
	signals := m.signals(wanted...)
	for _, value := range values[2:] {
		result := tlv(0x80, []byte{missing})
		switch point := string(value.Bytes); {
		case value.Class != asn1.ClassUniversal || !strings.Contains(point, "$"):
			continue
		case point == "LLN0$SP$SGCB$ActSG" && writes:
			result = outcome[m.choose(int(new(big.Int).SetBytes(last.Bytes).Int64()))]
		case slices.Contains(mmsBits, point) && writes:
			result = outcome[m.pulse(slices.Index(mmsBits, point))]
		case writes:
		case point == "LLN0$SP$SGCB$ActSG":
			result = tlv(0x86, []byte{byte(m.active())})
		case point == "GGIO1$ST$IntIn1$stVal":
			result = tlv(0x85, []byte{byte(m.active())})
		case strings.HasSuffix(point, "$q"):
			result = tlv(0x84, []byte{3, 0, 0}) // good
		case strings.HasSuffix(point, "$Beh$stVal"), strings.HasSuffix(point, "$ctlModel"):
			result = tlv(0x85, []byte{1}) // on, and direct
		case slices.Contains(mmsSignals[:m.inputs()], point):
			result, signals = tlv(0x83, []byte{byte(bit(signals[0]))}), signals[1:]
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
