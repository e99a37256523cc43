package replica

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/ledger"
)

const durableVersion = 2

var errUnreadable = errors.New("the stored log is whole, but is not one that this build can read")

// durable is everything that an agent keeps: a snapshot and the few entries after it. It is
// small enough to write whole each time, so the disk needs no compaction.
type durable struct {
	term, vote     uint64
	index, logTerm uint64
	state          ledger.Entry
	entries        []storedEntry
}

type storedEntry struct {
	term uint64
	data []byte
}

// blank stands for no log at all. It is older than any, and never goes to disk.
func blank() *durable { return &durable{index: 1} }

func (d *durable) isBlank() bool { return d.logTerm == 0 }

func (d *durable) Fields(c *codec.Codec) {
	version := uint64(durableVersion)
	codec.Whole(c, &version)
	codec.Whole(c, &d.term)
	codec.Whole(c, &d.vote)
	codec.Whole(c, &d.index)
	codec.Whole(c, &d.logTerm)
	c.Require(d.index > 0 && d.index < 1<<62)
	if version == 1 {
		(*ledger.First)(&d.state).Fields(c)
	} else {
		d.state.Fields(c)
	}
	codec.List(c, &d.entries, func(c *codec.Codec, e *storedEntry) {
		codec.Whole(c, &e.term)
		codec.Bytes(c, &e.data)
		if version == 1 && len(e.data) > 0 {
			// Every agent rewrites an entry in the same way, so their logs still match.
			var entry ledger.Entry
			c.Require(codec.Decode(e.data, (*ledger.First)(&entry)) == nil)
			e.data = codec.Append(nil, &entry)
		}
	})
}

// decodeDurable reads a state of this version or an earlier one.
func decodeDurable(blob []byte) (*durable, error) {
	if version, _ := binary.Uvarint(blob); version > durableVersion {
		return nil, fmt.Errorf("the stored log has version %d, and this build reads up to %d", version, labelledVersion)
	}
	var d durable
	ok := codec.Decode(blob, &d) == nil && blob[0] > 0
	for _, e := range d.entries {
		ok = ok && (len(e.data) == 0 || wellFormed(e.data))
	}
	if !ok {
		return nil, errUnreadable
	}
	return &d, nil
}

func (d *durable) lastIndex() uint64 { return d.index + uint64(len(d.entries)) }

func (d *durable) lastTerm() uint64 {
	if len(d.entries) == 0 {
		return d.logTerm
	}
	return d.entries[len(d.entries)-1].term
}

// moreUpToDate is Raft's order on logs.
func (d *durable) moreUpToDate(than *durable) bool {
	return cmp.Or(cmp.Compare(d.lastTerm(), than.lastTerm()), cmp.Compare(d.lastIndex(), than.lastIndex())) > 0
}

// head is the state with every entry folded in.
func (d *durable) head() *ledger.Entry {
	head := d.state.Clone()
	for _, e := range d.entries {
		fold(head, e.data)
	}
	return head
}

// compact folds in the entries that are sure to be committed, of which a disk that fails or is
// restarted can have any number. A leader proposes an entry only once its last is certified.
func (d *durable) compact() *durable {
	sure := 0
	for i := 1; i < len(d.entries); i++ {
		if before := d.entries[i-1]; len(before.data) > 0 && before.term == d.entries[i].term {
			sure = i
		}
	}
	if sure == 0 {
		return d
	}
	folded := *d
	folded.entries = d.entries[:sure]
	return &durable{term: d.term, vote: d.vote, index: folded.lastIndex(), logTerm: folded.lastTerm(), state: *folded.head(), entries: d.entries[sure:]}
}
