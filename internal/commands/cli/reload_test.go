package cli

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReloadThatFailsIsNoSuccess(t *testing.T) {
	socket, outcomes := filepath.Join(t.TempDir(), "s"), make(chan error, 2)
	reload := func() error { return Reload().RunE(nil, []string{socket}) }
	require.Error(t, reload(), "no node runs")
	listener, err := serveReloads(socket, func() error { return <-outcomes })
	require.NoError(t, err)
	defer func() { require.NoError(t, listener.Close()) }()
	outcomes <- nil
	outcomes <- errors.New("a0.0.key is missing")
	require.NoError(t, reload())
	require.ErrorContains(t, reload(), "not reloaded: a0.0.key is missing")
}
