package link

import (
	"bytes"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Sealed returns the datagrams that Send would send, for another node to pass on.
func (l *Link) Sealed(now node.Time, to node.ID, v codec.Value) [][]byte {
	kept := &keeper{Outside: l.cfg.Outside}
	l.cfg.Outside = kept
	l.Send(now, to, v)
	l.cfg.Outside = kept.Outside
	return kept.datagrams
}

type keeper struct {
	node.Outside
	datagrams [][]byte
}

func (k *keeper) Send(_ node.ID, datagram []byte) {
	k.datagrams = append(k.datagrams, bytes.Clone(datagram))
}
