package api_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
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
	require.Equal(t, reply.NotCertified, rig.Order{Method: "PUT", Path: "/v1/mode", Body: nil}.Through(client))
	require.EqualValues(t, "unauthenticated", rig.Order{Method: "PUT", Path: "/v1/mode", Body: nil}.Through(client))
}

func TestAnOrderGoesOnToTheNextAPIIfOneCannotCheckItsToken(t *testing.T) {
	serve := func(status int, body string) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPut {
				w.WriteHeader(status)
				_, _ = io.WriteString(w, body)
			}
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	const down = `{"error": {"code": "not_ready", "message": "the provider is down"}}`
	unready, order := serve(http.StatusServiceUnavailable, down), rig.Order{Method: "PUT", Path: "/v1/mode", Body: nil}
	for others, want := range map[string]reply.Code{serve(http.StatusOK, "{}"): "", serve(http.StatusServiceUnavailable, down): "not_ready"} {
		client, err := api.NewClient(unready+","+others, "token", "")
		require.NoError(t, err)
		require.Equal(t, want, order.Through(client))
	}
}
