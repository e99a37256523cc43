package commands

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCtlSaysWhichDayAHistoryLeavesOut(t *testing.T) {
	api := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write([]byte("{}")) }))
	defer api.Close()
	token := filepath.Join(t.TempDir(), "read.token")
	require.NoError(t, os.WriteFile(token, []byte("a-token-that-is-long-enough"), 0o600))
	history := func(to string) string {
		return exitsWith(t, 0, "ctl", "--api", api.URL, "--token-file", token, "history", "--time-zone", "UTC", "--from", "2026-05-01", "--to", to)
	}
	require.Contains(t, history("2026-05-31"), "ends as 2026-05-31 begins. To include that day, give --to 2026-06-01.")
	require.NotContains(t, history("2026-05-31T12:00"), "To include")
}
