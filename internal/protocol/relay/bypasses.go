package relay

import (
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

const outFact, outBeforeFact node.Fact = "relay_out", "relay_out_before"

// bypasses are those that a node remembers. They outlive its zone's log and the node itself, for the next log to ask.
type bypasses struct {
	// out is the relay that the log last had out. A new log may have been told of the wrong one, so outBefore
	// keeps the lost log's until the new one knows its mode.
	out, outBefore node.ID
}

func (b *bypasses) recallOut(memory *node.Memory) {
	b.out, b.outBefore = node.ID(memory.Get(outFact)), node.ID(memory.Get(outBeforeFact))
}

// hearOut takes in a grant that says which relay is out, or that none is. A log that has yet to find its mode cannot vouch that none is.
func (b *bypasses) hearOut(g *wire.Grant, memory *node.Memory) {
	if g.Out == 0 && g.Unknown {
		return
	}
	if !g.Unknown {
		b.outBefore = 0
	} else if b.outBefore == 0 && g.Out != b.out {
		b.outBefore = b.out
	}
	b.out = g.Out
	memory.Set(outFact, uint64(b.out))
	memory.Set(outBeforeFact, uint64(b.outBefore))
}
