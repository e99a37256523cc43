package commands

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// Without `--id`, each `ctl hold` places a new hold. Its answer or its error gives the id with which to repeat or release it.
func TestCtlNamesTheIDOfAHoldWhoseAnswerIsLost(t *testing.T) {
	for name, lose := range map[string]func(http.ResponseWriter){
		"the connection closes": func(http.ResponseWriter) { panic(http.ErrAbortHandler) },
		"a proxy answers":       func(w http.ResponseWriter) { http.Error(w, "<html>", http.StatusBadGateway) },
		"the answer is cut off": func(w http.ResponseWriter) {
			w.Header().Set("Content-Length", "100")
			_, _ = w.Write([]byte(`{"held":`))
		},
	} {
		t.Run(name, func(t *testing.T) { checkLostHold(t, lose) })
	}
}

func checkLostHold(t *testing.T, lose func(http.ResponseWriter)) {
	ids := make(chan string, 2)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			_, _ = w.Write([]byte("{}"))
			return
		}
		ids <- r.URL.Query().Get("id")
		lose(w)
	}))
	defer server.Close()
	token := filepath.Join(t.TempDir(), "operate.token")
	require.NoError(t, os.WriteFile(token, []byte(strings.Repeat("a", 64)), 0o600))
	hold := func() string {
		cmd := newCtl()
		cmd.SilenceUsage, cmd.SilenceErrors = true, true
		cmd.SetArgs([]string{"hold", "zone", "F1", "--api", server.URL, "--token-file", token})
		err := cmd.Execute()
		require.Len(t, ids, 1, err)
		id := <-ids
		require.ErrorContains(t, err, "--id "+id)
		return id
	}
	require.NotEqual(t, hold(), hold())
}
