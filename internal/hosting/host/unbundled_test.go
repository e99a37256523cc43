package host

import (
	"bytes"
	"encoding/hex"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAReleaseWithNoBundlesIsRefusedAndNamedOnce(t *testing.T) {
	greetingOfF9ef0a8, err := hex.DecodeString("04148080809807000000000000010001000000000000f5277ca2f79982cfd83d3eb6a352f58b")
	require.NoError(t, err)
	var log bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	f := newField(t, 1)
	for range 3 {
		f.relays[0].port.deal(greetingOfF9ef0a8, f.here, Now())
	}
	require.Empty(t, f.probes[0].received)
	require.Equal(t, 1, strings.Count(log.String(), "another version"), log.String())
	require.Contains(t, log.String(), "from="+f.here.String()+" version=4")
}
