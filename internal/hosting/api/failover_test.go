package api_test

import (
	"bufio"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
)

func TestARefusalAtTheNextAPIDoesNotSayThatTheFirstDidNothing(t *testing.T) {
	var lost atomic.Bool
	first := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut || lost.Load() {
			lost.Store(true)
			panic(http.ErrAbortHandler)
		}
	}))
	defer first.Close()
	second := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			w.WriteHeader(http.StatusUnauthorized)
			_, _ = io.WriteString(w, `{"error": {"code": "unauthenticated", "message": "no such token"}}`)
		}
	}))
	defer second.Close()
	client, err := api.NewClient(first.URL+","+second.URL, "token", "")
	require.NoError(t, err)
	require.Equal(t, control.NotCertified, order{"PUT", "/v1/mode", nil}.through(client))
	require.EqualValues(t, "unauthenticated", order{"PUT", "/v1/mode", nil}.through(client))
}

func TestAStreamBeginsWithAnIDToResumeFrom(t *testing.T) {
	onFireDay(t, func(t *testing.T, c *cluster) {
		client, err := api.NewClient(c.url, c.tokens[api.Operate], "")
		require.NoError(t, err)
		stream, err := client.Do(t.Context(), "GET", "/v1/events/stream", nil)
		require.NoError(t, err)
		defer func() { _ = stream.Close() }()
		lines := bufio.NewScanner(stream)
		for _, want := range []string{`^id: [1-9]\d*$`, `^$`} {
			require.True(t, lines.Scan())
			require.Regexp(t, want, lines.Text())
		}
	})
}
