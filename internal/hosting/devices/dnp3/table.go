package dnp3

import (
	"encoding/binary"
	"sync"
	"time"
)

// KeptEvents is how many a master can fall behind by, and miss none.
const KeptEvents = 1 << 16

// Good is the quality of a point that can be believed.
const Good Flags = online

// Absent stands for the quality at an index that has no point, in a gap between others. DNP3 reserves that flag, and it is never sent.
const Absent Flags = 0x40

// Bit is a binary point. The zero one is offline.
type Bit struct {
	On      bool
	Quality Flags
}

func (b Bit) encoded() byte {
	if b.On {
		return byte(b.Quality) | stateOn
	}
	return byte(b.Quality)
}

// change is an event of a binary input. at is in milliseconds since 1970.
type change struct {
	index uint16
	to    Bit
	at    int64
}

func (c change) appendTo(b []byte) []byte {
	b = append(binary.LittleEndian.AppendUint16(b, c.index), c.to.encoded())
	return binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(b, uint32(c.at)), uint16(c.at>>32))
}

// Table has a Station's points, and the last changes of its inputs.
type Table struct {
	mutex sync.Mutex
	now   snapshot
}

// snapshot is a table at one instant. Nothing in it is written again.
type snapshot struct {
	inputs, outputs []Bit
	// changes come after so many that have been dropped.
	changes []change
	dropped int
	// outdated is closed once there is a later snapshot.
	outdated chan struct{}
}

func (s snapshot) count() int { return s.dropped + len(s.changes) }

// Set replaces all the points, with no fewer than before. Each input whose value or quality differs gets an event of that time.
func (t *Table) Set(inputs, outputs []Bit, at time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	was := t.now
	changes := was.changes
	for i, bit := range inputs {
		if i >= len(was.inputs) || was.inputs[i] != bit {
			changes = append(changes, change{uint16(i), bit, at.UnixMilli()})
		}
	}
	over := max(0, len(changes)-KeptEvents)
	t.now = snapshot{inputs, outputs, changes[over:], was.dropped + over, make(chan struct{})}
	if was.outdated != nil {
		close(was.outdated)
	}
}

func (t *Table) snapshot() snapshot {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.now
}
