package service

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// witnessed is a bench, and the far end of its witness.
type witnessed struct {
	*Bench
	t        *testing.T
	listener net.Listener
	far      *net.TCPConn
}

func newWitnessed(t *testing.T) *witnessed {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	w := &witnessed{Bench: &Bench{Ask: func() {}, calls: &calls{}, witness: newWitness(listener.Addr().String(), time.Minute)}, t: t, listener: listener}
	t.Cleanup(func() { _, _ = w.witness.close(), listener.Close() })
	w.accept()
	return w
}

func (w *witnessed) accept() {
	require.NotNil(w.t, w.witness)
	far, err := w.listener.Accept()
	require.NoError(w.t, err)
	w.far = far.(*net.TCPConn)
	w.t.Cleanup(func() { _ = far.Close() })
}

func (w *witnessed) outage() {
	overdue, cancel := context.WithTimeout(w.t.Context(), 0)
	defer cancel()
	_, err := w.calls.dial(overdue, "tcp", w.listener.Addr().String())
	require.Error(w.t, err)
}

func (w *witnessed) hangUp() {
	require.NoError(w.t, w.far.Close())
	<-w.witness.ended
}

func TestOnlyAConnectionThatOutlastsAnOutageShowsThatARelayStayedUp(t *testing.T) {
	w := newWitnessed(t)
	w.outage()
	w.CyclePower()
	require.False(t, w.StayedUp(), "a converter keeps its connections while its relay is off")
	w.outage()
	require.True(t, w.StayedUp())
	require.NoError(t, w.far.SetLinger(0))
	w.hangUp()
	require.False(t, w.StayedUp(), "a relay that has restarted resets it")
}

func TestARelayThatClosesIdleConnectionsIsStillSeenToStayUp(t *testing.T) {
	w := newWitnessed(t)
	w.hangUp()
	w.outage()
	require.False(t, w.StayedUp(), "it closed before the outage")
	require.Same(t, w.witness, w.witness.renewed(time.Minute), "it has no room for one")

	w.witness.began -= toleratedFor
	w.witness = w.witness.renewed(time.Minute)
	w.accept()
	w.CyclePower()
	w.outage()
	w.hangUp()
	require.True(t, w.StayedUp())
}
