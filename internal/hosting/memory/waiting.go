package memory

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// earlierTicket is what a killed node of an earlier release left in its memory. Later facts may wait under it, in a
// disk.Waiting. The memory's next write has none.
type earlierTicket struct {
	// Writer is the writer's folder. It starts at the memory's.
	Writer string `json:"writer"`
	Series uint64 `json:"series"`
	Name   string `json:"name"`
	Number uint64 `json:"number"`
}

// redeem returns the facts that wait under the ticket of those in a folder's slots, or else those themselves.
// A copy may be old in any case, so it does not need the writer's folder.
func (m *storedMemory) redeem(folder string, copied bool) (storedMemory, error) {
	if m.Ticket == (earlierTicket{}) {
		return *m, nil
	}
	dir := filepath.Join(folder, m.Ticket.Writer)
	waiting, err := disk.ReadWaiting(dir)
	if errors.Is(err, files.ErrUnread) {
		return storedMemory{}, err
	}
	blob, sure := waiting.Find(m.Ticket.Name, m.Ticket.Series)
	if err == nil && !sure {
		err = errors.New("that is missing, damaged or a copy")
	}
	if err != nil && !copied {
		return storedMemory{}, fmt.Errorf("its last facts were in %s: %w", dir, err)
	}
	if blob == nil {
		return *m, nil
	}
	return m.after(blob)
}

// waitingFacts is a memory's blob there.
type waitingFacts struct {
	names  [][]byte
	values []uint64
	ticket uint64
	key    keys.Point
}

func (w *waitingFacts) Fields(c *codec.Codec) {
	codec.Plain(c, &w.names, codec.Bytes)
	codec.Plain(c, &w.values, codec.Whole)
	codec.Whole(c, &w.ticket)
	codec.Fixed(c, w.key[:])
	c.Require(len(w.names) == len(w.values))
}

// after returns the memory with the facts of a blob that waits. One under another ticket is void.
func (m *storedMemory) after(blob []byte) (storedMemory, error) {
	var w waitingFacts
	later, err := *m, codec.Decode(blob, &w)
	if err != nil || w.ticket != m.Ticket.Number {
		return later, err
	}
	later.Key, later.Facts = w.key, map[node.Fact]uint64{}
	for i, name := range w.names {
		later.Facts[node.Fact(name)] = w.values[i]
	}
	return later, nil
}
