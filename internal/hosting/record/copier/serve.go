package copier

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// pieceBytes fits a datagram.
const pieceBytes = 1000

// serve answers a question about the agent's own record, or about its copies. The replies' texts are in the room.
func (r *room) serve(s record.Settings, n note) ([]note, error) {
	asksEnd := n.Ends
	n.Reply, n.Ends = true, false
	switch {
	case n.List:
		return list(s, n)
	case n.Of != 0:
		return r.pieces(filepath.Join(s.CopiesOf(n.Of), n.File), n)
	}
	if n.File != "" {
		replies, err := r.pieces(filepath.Join(s.Dir, n.File), n)
		if err != nil || replies[0].Differs {
			return replies, err
		}
		if len(replies[0].Text) > 0 {
			if s.Fetched != nil {
				s.Fetched(record.Offset{Day: n.File, Size: n.Size})
			}
			if last := &replies[len(replies)-1]; asksEnd && len(last.Text) < pieceBytes {
				next, failure := firstDay(dayAfter(n.File), s.Dir)
				last.Ends = next == "" && failure == nil
			}
			return replies, nil
		}
	}
	var err error
	n.Next, err = firstDay(dayAfter(n.File), s.Dir)
	return []note{n}, err
}

// pieces returns what follows a copy's end in a file. Each says where it belongs, so that one can wait for another that was lost.
func (r *room) pieces(path string, n note) (replies []note, err error) {
	before, after, err := r.around(path, n.Size, int64(min(max(n.Pieces, 1), mostPieces))*pieceBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return []note{n}, nil
	}
	n.Differs = tailOf(before) != n.Tail
	if err != nil || n.Differs || len(after) == 0 {
		return []note{n}, err
	}
	replies = make([]note, 0, len(after)/pieceBytes+1)
	for piece := range slices.Chunk(after, pieceBytes) {
		n.Text, n.More = piece, true
		replies, before = append(replies, n), before[:len(before)+len(piece)]
		n.extent = extent{n.Size + int64(len(piece)), tailOf(before)}
	}
	replies[len(replies)-1].More = false
	return replies, nil
}

func list(s record.Settings, n note) ([]note, error) {
	dirs := record.CopiesIn(s.Dir)
	name, err := firstDay(n.File, dirs...)
	if name == "" {
		return []note{n}, err
	}
	n.File = name
	n.Next, err = firstDay(dayAfter(name), dirs...)
	for _, dir := range dirs {
		var of node.ID
		if of.UnmarshalText([]byte(filepath.Base(dir))) != nil {
			continue
		}
		for _, path := range record.Versions(filepath.Join(dir, n.File)) {
			// One that cannot be read costs only itself.
			if e, err := extentOf(path); err == nil && e.Size > 0 {
				n.Held = append(n.Held, holding{of, filepath.Base(path), e})
			}
		}
	}
	return []note{n}, err
}
