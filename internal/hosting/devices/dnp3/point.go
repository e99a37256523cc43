// Package dnp3 speaks the part of DNP3 over TCP that selects a setting group, as a master and as
// an outstation: reads of points, controls, unsolicited events and the restart indication.
package dnp3

import (
	"fmt"
	"strconv"
	"strings"
)

// Kind is a kind of point. Its value is the object group in which such points are read.
type Kind byte

// The kinds.
const (
	Binary       Kind = 1
	BinaryOutput Kind = 10
	Counter      Kind = 20
	Analog       Kind = 30
	AnalogOutput Kind = 40
)

var kindNames = map[Kind]string{Binary: "binary", BinaryOutput: "binary-output", Counter: "counter", Analog: "analog", AnalogOutput: "analog-output"}

// Point is one of an outstation's inputs or outputs.
type Point struct {
	Kind  Kind
	Index uint16
}

// ParsePoint reads a point in the form KIND:INDEX.
func ParsePoint(text string) (Point, error) {
	name, digits, _ := strings.Cut(text, ":")
	index, err := strconv.ParseUint(digits, 10, 16)
	for kind, known := range kindNames {
		if name == known && err == nil {
			return Point{kind, uint16(index)}, nil
		}
	}
	return Point{}, fmt.Errorf("%q is not a DNP3 point, such as binary:3, counter:0, analog:1, binary-output:2 or analog-output:0", text)
}

func (p Point) String() string { return fmt.Sprintf("%s:%d", kindNames[p.Kind], p.Index) }

// Refusal is an outstation's reason for not carrying out a control. The connection stays usable.
type Refusal byte

// The refusals that setting groups meet.
const (
	NoSelect     Refusal = 2
	NotSupported Refusal = 4
	Local        Refusal = 7
	Inhibited    Refusal = 10
	OutOfRange   Refusal = 12
)

func (r Refusal) Error() string {
	name := map[Refusal]string{
		NoSelect: " (not selected)", NotSupported: " (not supported)", Local: " (in local control)",
		Inhibited: " (inhibited)", OutOfRange: " (out of range)",
	}[r]
	return fmt.Sprintf("control status %d%s", byte(r), name)
}
