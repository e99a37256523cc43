package commands

import (
	"bytes"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control"
)

// beginAgainst gives `ctl begin --all` to an API that first runs out of time with each of some outcomes for F1, F2 and F3. It returns the tries made.
func beginAgainst(t *testing.T, timedOut [][3]string, flags ...string) (tries int, out string, err error) {
	asked := make(chan bool, len(timedOut)+1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			_, _ = w.Write([]byte("{}"))
			return
		}
		try := len(asked)
		asked <- true
		if try == len(timedOut) {
			_, _ = w.Write([]byte(`{"zones": [{"zone": "F1"}, {"zone": "F2"}, {"zone": "F3", "begun": true}]}`))
			return
		}
		var zones []string
		for i, outcome := range timedOut[try] {
			if outcome != "" {
				zones = append(zones, fmt.Sprintf(`{"zone": "F%d", "outcome": %q}`, i+1, outcome))
			}
		}
		w.WriteHeader(http.StatusGatewayTimeout)
		_, _ = fmt.Fprintf(w, `{"error": {"code": "not_begun", "message": "late", "zones": [%s]}}`, strings.Join(zones, ","))
	}))
	defer server.Close()
	token := filepath.Join(t.TempDir(), "operate.token")
	require.NoError(t, os.WriteFile(token, []byte(strings.Repeat("a", 64)), 0o600))
	var printed bytes.Buffer
	cmd := newCtl()
	cmd.SilenceUsage, cmd.SilenceErrors = true, true
	cmd.SetOut(&printed)
	cmd.SetArgs(append([]string{"begin", "--all", "--api", server.URL, "--token-file", token}, flags...))
	err = cmd.Execute()
	return len(asked), printed.String(), err
}

func TestCtlBeginGoesOnWhileZonesAreBeingBegun(t *testing.T) {
	tries, out, err := beginAgainst(t, [][3]string{{"finished", "unfinished", "unfinished"}, {"", "finished", "unfinished"}})
	require.NoError(t, err)
	require.Equal(t, 3, tries)
	var all control.Begun
	require.NoError(t, json.Unmarshal([]byte(out), &all))
	require.Equal(t, []bool{true, true, true}, []bool{all.Zones[0].Begun, all.Zones[1].Begun, all.Zones[2].Begun})
}

func TestCtlBeginStopsOnceItGetsNoFurther(t *testing.T) {
	first := [3]string{"finished", "unfinished", "not_certified"}
	tries, _, err := beginAgainst(t, [][3]string{first, {"", "unfinished", "not_certified"}})
	require.ErrorContains(t, err, "Earlier tries have begun F1")
	require.Equal(t, 2, tries)

	tries, _, err = beginAgainst(t, [][3]string{{"finished", "finished", "not_certified"}})
	require.ErrorContains(t, err, "not_begun")
	require.Equal(t, 1, tries, "no repeat can help a zone that lacks an agent")

	tries, _, err = beginAgainst(t, [][3]string{first}, "--wait", "5s")
	require.ErrorContains(t, err, "not_begun")
	require.Equal(t, 1, tries, "a wait that is given is kept")
}
