package wire

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Troubles are faults of an agent's machine that do not stop it from taking part.
type Troubles struct {
	// StateDamaged: it found its stored state corrupt. RecordFailing: it cannot write the retained record.
	// ClockSkewed: its time of day disagrees with another's.
	StateDamaged, RecordFailing, ClockSkewed bool
	// Uncompared: it has restarted, and has yet to see whether its record is an old one.
	Uncompared bool
	// StateForeign: it has set aside a stranger's state.
	StateForeign bool
	// RecordBehind: its copy of the retained record is slow to catch up.
	RecordBehind bool
	// KeepsEarlier is no fault: it has an earlier deployment's record, which may be of any feeder.
	KeepsEarlier bool
}

func (t *Troubles) fields(c *codec.Codec) {
	codec.Flags(c, &t.StateDamaged, &t.RecordFailing, &t.ClockSkewed, &t.StateForeign, &t.RecordBehind, &t.KeepsEarlier, &t.Uncompared)
}

// Clock is the time of day at one agent, for another to compare. Only the retained record uses it.
type Clock struct {
	// Origin is as OriginOf gives it.
	Origin uint64
	// Reply asks for the receiver's.
	Reply bool
}

// OriginOf is the time of day at which a node's clock read 0, in microseconds since 1970.
func OriginOf(now node.Time, wall time.Time) uint64 { return uint64(wall.Add(-now).UnixMicro()) }

// Fields implements codec.Value.
func (m *Clock) Fields(c *codec.Codec) {
	kindClock.fields(c)
	codec.Whole(c, &m.Origin)
	codec.Flags(c, &m.Reply)
}
