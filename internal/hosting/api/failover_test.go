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
