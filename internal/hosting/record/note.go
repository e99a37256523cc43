package record

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// note is what two agents say about a copy: how far it goes, or in reply, how it goes on.
type note struct {
	Version int
	Reply   bool `json:",omitempty"`
	// Number pairs replies with their question. Pieces is how many may answer it.
	Number uint64 `json:",omitempty"`
	Pieces int    `json:",omitempty"`
	// Of is set if it is about the server's copy of that agent's record, and not about its own.
	Of node.ID `json:",omitzero"`
	// The copy of this file has Size bytes, which end with the checksum Tail.
	File string
	extent
	// A reply has the Text that follows, or the Next file, or says that the original Differs. With none, the copy is whole.
	Text    []byte `json:",omitempty"`
	Next    string `json:",omitempty"`
	Differs bool   `json:",omitempty"`
	// More replies to the same question are on their way.
	More bool `json:",omitempty"`
	// List asks which copies the server has of the first day from File on, and Held says.
	List bool      `json:",omitempty"`
	Held []holding `json:",omitempty"`
}

// holding is a file among an agent's copies.
type holding struct {
	Of   node.ID
	File string
	extent
}

// Note is text for another agent's Copier.
type Note struct {
	To   node.ID
	Text []byte
}

func (n note) to(agent node.ID) Note {
	n.Version = version
	text, _ := json.Marshal(n) // text and numbers cannot fail
	return Note{agent, text}
}

// parseNote lets a note name nothing but a day's file.
func parseNote(from node.ID, text []byte) (n note, err error) {
	misnamed := func(h holding) bool {
		day, number, aside := strings.Cut(h.File, ".jsonl.")
		if _, err := strconv.ParseUint(number, 10, 16); aside && err == nil {
			h.File = day + ".jsonl"
		}
		return !isDay(h.File) || h.Size < 0 || h.Of.Role() != node.RoleAgent || h.Of.Zone() != from.Zone()
	}
	named := func(file string) bool { return file == "" || isDay(file) }
	if json.Unmarshal(text, &n) != nil || n.Version != version || n.Size < 0 || !named(n.Next) || slices.ContainsFunc(n.Held, misnamed) ||
		n.Of == 0 && !named(n.File) || n.Of != 0 && misnamed(holding{n.Of, n.File, n.extent}) {
		return n, fmt.Errorf("%s sent a note that is not in this build's format", from)
	}
	return n, nil
}
