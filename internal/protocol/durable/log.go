// Package durable is the form in which an agent stores its log, and gives it to one that recovers.
package durable

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const logVersion = 2

var errUnreadable = errors.New("the stored log is whole, but is not one that this build can read")

// Log is everything that an agent keeps: a snapshot and the few entries after it. It is
// small enough to write whole each time, so the disk needs no compaction.
type Log struct {
	Term, Vote uint64
	// Index and LogTerm are those of the last entry that State has.
	Index, LogTerm uint64
	State          ledger.Entry
	Entries        []Entry
}

// Entry is one of Raft's. Data is an encoded ledger.Entry, or empty at the start of a term.
type Entry struct {
	Term uint64
	Data []byte
}

// Blank stands for no log at all. It is older than any, and never goes to disk.
func Blank() *Log { return &Log{Index: 1} }

// IsBlank reports whether it stands for no log.
func (d *Log) IsBlank() bool { return d.LogTerm == 0 }

// Fields implements codec.Value.
func (d *Log) Fields(c *codec.Codec) {
	version := uint64(logVersion)
	codec.Whole(c, &version)
	codec.Whole(c, &d.Term)
	codec.Whole(c, &d.Vote)
	codec.Whole(c, &d.Index)
	codec.Whole(c, &d.LogTerm)
	c.Require(d.Index > 0 && d.Index < 1<<62)
	if version == 1 {
		(*ledger.First)(&d.State).Fields(c)
	} else {
		d.State.Fields(c)
	}
	codec.List(c, &d.Entries, func(c *codec.Codec, e *Entry) {
		codec.Whole(c, &e.Term)
		codec.Bytes(c, &e.Data)
		if version == 1 && len(e.Data) > 0 {
			// Every agent rewrites an entry in the same way, so their logs still match.
			var entry ledger.Entry
			c.Require(codec.Decode(e.Data, (*ledger.First)(&entry)) == nil)
			e.Data = codec.Append(nil, &entry)
		}
	})
}

// Decode reads a state of this version or an earlier one.
func Decode(blob []byte) (*Log, error) {
	if version, _ := binary.Uvarint(blob); version > logVersion {
		return nil, fmt.Errorf("the stored log has version %d, and this build reads up to %d", version, labelledVersion)
	}
	var d Log
	ok := codec.Decode(blob, &d) == nil && blob[0] > 0
	for _, e := range d.Entries {
		ok = ok && (len(e.Data) == 0 || WellFormed(e.Data))
	}
	if !ok {
		return nil, errUnreadable
	}
	return &d, nil
}

// LastIndex is the index of the last entry.
func (d *Log) LastIndex() uint64 { return d.Index + uint64(len(d.Entries)) }

// LastTerm is the term of the last entry.
func (d *Log) LastTerm() uint64 {
	if len(d.Entries) == 0 {
		return d.LogTerm
	}
	return d.Entries[len(d.Entries)-1].Term
}

// MoreUpToDate is Raft's order on logs.
func (d *Log) MoreUpToDate(than *Log) bool {
	return cmp.Or(cmp.Compare(d.LastTerm(), than.LastTerm()), cmp.Compare(d.LastIndex(), than.LastIndex())) > 0
}

// Head is the state with every entry folded in.
func (d *Log) Head() *ledger.Entry {
	head := d.State.Clone()
	for _, e := range d.Entries {
		Fold(head, e.Data)
	}
	return head
}

// Compact folds in the entries that are sure to be committed, of which a disk that fails or is
// restarted can have any number. A leader proposes an entry only once its last is certified.
func (d *Log) Compact() *Log {
	sure := 0
	for i := 1; i < len(d.Entries); i++ {
		if before := d.Entries[i-1]; len(before.Data) > 0 && before.Term == d.Entries[i].Term {
			sure = i
		}
	}
	if sure == 0 {
		return d
	}
	folded := *d
	folded.Entries = d.Entries[:sure]
	return &Log{Term: d.Term, Vote: d.Vote, Index: folded.LastIndex(), LogTerm: folded.LastTerm(), State: *folded.Head(), Entries: d.Entries[sure:]}
}

// SurelyAbsent is the agent whose absence is committed, with no return after it, or 0.
func (d *Log) SurelyAbsent() node.ID {
	returns := func(e Entry) bool { return len(e.Data) > 0 && ledger.AbsentIn(e.Data) != d.State.Absent }
	if slices.ContainsFunc(d.Entries, returns) {
		return 0
	}
	return d.State.Absent
}

// Fold applies an entry, unless it is the empty one that starts a term.
func Fold(state *ledger.Entry, data []byte) {
	if len(data) > 0 {
		state.Fold(DecodeEntry(data))
	}
}

// DecodeEntry decodes what was checked when it came in.
func DecodeEntry(data []byte) *ledger.Entry {
	var e ledger.Entry
	if err := codec.Decode(data, &e); err != nil {
		panic(err)
	}
	return &e
}

// WellFormed reports whether data is an entry.
func WellFormed(data []byte) bool { return codec.Decode(data, new(ledger.Entry)) == nil }
