package link_test

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/link"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// greetingOfF9ef0a8 is what that version's s0 first sent to a0.0, under the secret of these tests.
const greetingOfF9ef0a8 = "04148080809807000000000000010001000000000000f5277ca2f79982cfd83d3eb6a352f58b"

type listener struct {
	outbox
	events []node.Event
}

func (l *listener) Emit(event node.Event) { l.events = append(l.events, event) }

// **A datagram between nodes** has its version in its first byte, which the tag of a brief one covers too. A field that is
// added at the end of any record needs no new version.
func TestAPeerOfAnotherVersionIsRefusedByNameAndAForgeryIsNot(t *testing.T) {
	genuine, err := hex.DecodeString(greetingOfF9ef0a8)
	require.NoError(t, err)
	heard := new(listener)
	agent := link.New(node.Config{ID: node.Agent(0, 0), Boot: 2, Keys: new(end), Outside: heard})

	_, taken := agent.Open(0, append([]byte{genuine[0] - 1}, genuine[1:]...))
	require.False(t, taken)
	require.Empty(t, heard.events)

	_, taken = agent.Open(0, genuine)
	require.False(t, taken)
	reason := "it runs another version of epochrelay: its datagrams have version 4, and this node's have 9"
	require.Equal(t, []node.Event{node.Refused{Peer: node.Site(0), Reason: reason}}, heard.events)
}
