package sim

import (
	"maps"
	"math/rand/v2"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
)

// memoryRetry is how long a node waits to write again to a full disk.
const memoryRetry = time.Second

const memoryCopies = 4

// memory is the file of a relay's or a site's node. A write is whole or absent.
type memory struct {
	facts map[node.Fact]uint64
	// copies are the last that were stored, of which any may be put back.
	copies []map[node.Fact]uint64
	// live is the present life's. unsynced is its write under way, until syncAt.
	live     *node.Memory
	unsynced map[node.Fact]uint64
	syncAt   time.Duration
	full     bool
	// saves are those that the present life has been told of since its last write ended.
	saves []node.Saved
}

// open gives a new life what the last one stored.
func (m *memory) open(p *process) *node.Memory {
	m.unsynced, m.saves = nil, nil
	m.live = node.NewMemory(m.facts, false, func(facts map[node.Fact]uint64) {
		m.unsynced, m.syncAt = facts, node.Never
		if !p.shareWrite(nil, func(full bool) { m.endAt(p.station.now, full) }) {
			m.endAt(p.station.now+p.conditions.SyncDelay+slowestSync, p.conditions.DiskFull)
		}
	})
	return m.live
}

func (m *memory) endAt(at time.Duration, full bool) {
	m.syncAt, m.full = at, full
	if full {
		m.syncAt += memoryRetry
	}
}

// rollBack puts an earlier write back. A restored file shows that it is a copy, and a disk that has dropped writes shows nothing.
func (m *memory) rollBack(random *rand.Rand, restored bool) {
	if len(m.copies) == 0 {
		return
	}
	m.facts = maps.Clone(m.copies[random.IntN(len(m.copies))])
	if restored {
		relay.Transplant(m.facts)
	}
}

// finish ends a write that is over.
func (m *memory) finish(now time.Duration) {
	if m.unsynced == nil || now < m.syncAt {
		return
	}
	if !m.full {
		m.facts, m.copies = m.unsynced, append(m.copies[max(0, len(m.copies)+1-memoryCopies):], m.unsynced)
	}
	m.unsynced = nil
	m.live.Stored(!m.full)
}

// flush follows a step, and returns when the write under way is over.
func (m *memory) flush() time.Duration {
	if m.live.Flush(); m.unsynced == nil {
		return node.Never
	}
	return m.syncAt
}
