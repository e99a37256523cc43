package relay

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestOneCopyOfASignatureServesAWholeProcess(t *testing.T) {
	board, woken := node.NewBoard(1), 0
	var nodes [2]*Node
	for r := range nodes {
		nodes[r] = Start(0, node.Config{ID: node.Relay(0, r), Board: board, Wake: func() { woken++ }}, Spec{Agents: 3, Default: 1}, NoPass, new(line))
		nodes[r].join()
	}
	nodes[1].ahead.grant = &wire.Grant{Certificate: &node.Certificate{Term: 2, Epoch: 9, Signatures: make([]node.AgentSignature, 1)}}
	nodes[0].receiveSignature(1, &wire.Signed{Term: 2, Epoch: 9})
	require.Equal(t, 1, woken)
	nodes[1].receiveSignature(1, &wire.Signed{Term: 2, Epoch: 8})
	require.NotNil(t, nodes[1].ahead.complete(3), "a late copy of an older one takes nothing away")
}
