package worker

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// A node's record reaches the kernel before any datagram that follows from it. So a kill loses nothing that another node has
// acted on.
func TestLogIsWholeWithoutACloseAndDropsATornRecord(t *testing.T) {
	loop, err := host.NewLoop()
	require.NoError(t, err)
	defer loop.Close()
	path := filepath.Join(t.TempDir(), "raw.jsonl")
	log, err := CreateLog(loop, path)
	require.NoError(t, err)
	defer log.Close()

	var wrote, read []string
	for size := 1; size < 3*windowSize(1<<30); size *= 2 {
		wrote = append(wrote, strings.Repeat("x", size))
		log.Add(&history.Record{Kind: history.Refused, Text: wrote[len(wrote)-1]})
	}
	copy(log.free, "{\"t\":1,\x00\x00\x00\"}\n")

	for range 2 {
		require.NoError(t, TrimLog(path))
	}
	require.NoError(t, history.Read(path, func(r *history.Record) error {
		read = append(read, r.Text)
		return nil
	}))
	require.Equal(t, wrote, read)
}
