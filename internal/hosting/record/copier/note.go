package copier

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Notes of version 1 were JSON.
//
// **Searches and copies of the record** have their version in a field.
//
//reference:formats Sent
const noteVersion = 2

// note is what two agents say about a copy: how far it goes, or in reply, how it goes on.
type note struct {
	Version int
	Reply   bool
	// Number pairs replies with their question. Pieces is how many may answer it.
	Number uint64
	Pieces int
	// Of is set if it is about the server's copy of that agent's record, and not about its own.
	Of node.ID
	// The copy of this file has Size bytes, which end with the checksum Tail.
	File string
	extent
	// A reply has the Text that follows, or the Next file, or says that the original Differs. With none, the copy is whole.
	Text    []byte
	Next    string
	Differs bool
	// More replies to the same question are on their way.
	More bool
	// Urge is set in a reply to no question, from an agent whose record has grown, or that is about to stop.
	Urge bool
	// Late says that this agent has waited longer than usual to say so, and that the other is not to wait too.
	Late bool
	// Ends, in a question, asks to be told if the last Text is the end of the record. In the last reply, it says so.
	Ends bool
	// Compared says that the asker has been through all of its peers' records once.
	Compared bool
	// List asks which copies the server has of the first day from File on, and Held says.
	List bool
	Held []holding
}

// saysWhole reports whether a reply has nothing to add to the copy.
func (n *note) saysWhole() bool { return len(n.Text) == 0 && n.Next == "" && !n.Differs }

func (n *note) Fields(c *codec.Codec) {
	codec.Whole(c, &n.Version)
	codec.Flags(c, &n.Reply, &n.Differs, &n.More, &n.List, &n.Urge, &n.Compared, &n.Ends, &n.Late)
	codec.Whole(c, &n.Number)
	codec.Whole(c, &n.Pieces)
	codec.Whole(c, &n.Of)
	codec.Text(c, &n.File)
	n.fields(c)
	codec.Text(c, &n.Next)
	codec.Plain(c, &n.Held, func(c *codec.Codec, h *holding) {
		codec.Whole(c, &h.Of)
		codec.Text(c, &h.File)
		h.fields(c)
	})
	codec.Bytes(c, &n.Text)
}

func (e *extent) fields(c *codec.Codec) {
	codec.Whole(c, &e.Size)
	codec.Whole(c, &e.Tail)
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
	n.Version = noteVersion
	const usualHead = 64
	return Note{agent, codec.Append(make([]byte, 0, usualHead+len(n.Text)), &n)}
}

// parseNote lets a note name nothing but a day's file.
func parseNote(from node.ID, text []byte) (n note, err error) {
	misnamed := func(h holding) bool {
		day, number, aside := strings.Cut(h.File, ".jsonl.")
		if _, err := strconv.ParseUint(number, 10, 16); aside && err == nil {
			h.File = day + ".jsonl"
		}
		return !record.IsDay(h.File) || h.Size < 0 || h.Of.Role() != node.RoleAgent || h.Of.Zone() != from.Zone()
	}
	named := func(file string) bool { return file == "" || record.IsDay(file) }
	decoded := codec.Decode(text, &n) == nil && n.Version == noteVersion && n.Size >= 0
	fileNamed := named(n.File)
	if n.Of != 0 {
		fileNamed = !misnamed(holding{n.Of, n.File, n.extent})
	}
	if !decoded || !fileNamed || !named(n.Next) || slices.ContainsFunc(n.Held, misnamed) {
		return n, fmt.Errorf("%s sent a note that is not in this build's format", from)
	}
	return n, nil
}
