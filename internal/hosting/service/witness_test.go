package service

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAConnectionThatOutlastsAnOutageShowsThatARelayStayedUp(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()
	address := listener.Addr().String()
	b := &Bench{Ask: func() {}, calls: &calls{}, witness: newWitness(address)}
	defer b.witness.close()
	far, err := listener.Accept()
	require.NoError(t, err)
	outage := func() {
		overdue, cancel := context.WithTimeout(t.Context(), 0)
		defer cancel()
		_, err := b.calls.dial(overdue, "tcp", address)
		require.Error(t, err)
	}

	outage()
	b.CyclePower()
	require.False(t, b.StayedUp(), "a converter keeps its connections while its relay is off")
	outage()
	require.True(t, b.StayedUp())
	require.NoError(t, far.Close())
	require.False(t, b.StayedUp())
}
