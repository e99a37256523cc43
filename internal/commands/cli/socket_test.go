package cli

import (
	"errors"
	"net"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReloadThatFailsIsNoSuccess(t *testing.T) {
	socket, outcomes := filepath.Join(t.TempDir(), "s"), make(chan error, 2)
	reload := func() error { return Reload().RunE(Reload(), []string{socket}) }
	require.Error(t, reload(), "no node runs")
	listener, err := takeOrders(socket, func(order) (string, error) { return "", notReloaded(<-outcomes) })
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	_, err = takeOrders(socket, nil)
	require.ErrorContains(t, err, "another process takes orders")
	outcomes <- nil
	outcomes <- errors.New("a0.0.key is missing")
	require.NoError(t, reload())
	require.ErrorContains(t, reload(), "not reloaded: a0.0.key is missing")
}

// starved fails to accept once, as when the process has no file descriptor left.
type starved struct {
	net.Listener
	failed bool
}

func (s *starved) Accept() (net.Conn, error) {
	if s.failed {
		return s.Listener.Accept()
	}
	s.failed = true
	return nil, syscall.EMFILE
}

func TestReloadsOutlastAShortageOfDescriptors(t *testing.T) {
	socket, ended := filepath.Join(t.TempDir(), "s"), make(chan struct{})
	listener, err := net.Listen("unix", socket)
	require.NoError(t, err)
	go func() {
		defer close(ended)
		answerOrders(&starved{Listener: listener}, func(order) (string, error) { return "", nil })
	}()
	require.NoError(t, Reload().RunE(Reload(), []string{socket}))
	require.NoError(t, listener.Close())
	<-ended
}
