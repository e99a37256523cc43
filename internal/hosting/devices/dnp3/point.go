// Package dnp3 speaks the part of DNP3 over TCP that selects a setting group, as a master and as
// an outstation: reads of points, controls, unsolicited events and the restart indication. Station serves a control room.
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

// Status is an outstation's answer to a control, other than success. The connection stays usable.
type Status byte

// The statuses that are met here.
const (
	TimedOut       Status = 1
	NoSelect       Status = 2
	NotSupported   Status = 4
	HardwareError  Status = 6
	Local          Status = 7
	NotAuthorized  Status = 9
	Inhibited      Status = 10
	OutOfRange     Status = 12
	DownstreamFail Status = 18
)

func (s Status) Error() string {
	name := map[Status]string{
		TimedOut: " (timed out)", NoSelect: " (not selected)", NotSupported: " (not supported)", HardwareError: " (hardware error)",
		Local: " (in local control)", NotAuthorized: " (not authorized)", Inhibited: " (inhibited)",
		OutOfRange: " (out of range)", DownstreamFail: " (failed downstream)",
	}[s]
	return fmt.Sprintf("control status %d%s", byte(s), name)
}

// DidNothing reports whether the status is one that comes before an outstation acts. Those for a control that timed out,
// is already active or complete, was cancelled, or failed in the hardware or downstream do not, nor does any unknown one.
func (s Status) DidNothing() bool {
	const blocked, otherMaster, downstreamLocal = 15, 17, 13
	return s >= NoSelect && s <= NotSupported || s >= Local && s <= downstreamLocal || s == blocked || s == otherMaster
}
