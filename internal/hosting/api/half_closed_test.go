package api

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// afterItsEnd serves an order only once net/http has seen its client stop sending, and returns whether each was let through.
func afterItsEnd(t *testing.T) (dial func() *net.TCPConn, passed <-chan bool) {
	g, outcomes := newGate(ticks()), make(chan bool, 1)
	first := g.ticket()
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, plain *http.Request) {
		r, answering := outlastingHalfClose(plain)
		<-plain.Context().Done()
		r.Header.Set(ticketHeader, first)
		sent := g.openAsSaid(r).sent()
		answering(false)
		outcomes <- sent && r.Context().Err() == nil
		_, _ = io.WriteString(w, strconv.FormatBool(sent))
	}))
	server.Config.ConnContext, server.Listener = meet, callers{Listener: server.Listener}
	server.Start()
	t.Cleanup(server.Close)
	return func() *net.TCPConn {
		conn, err := net.Dial("tcp", server.Listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = conn.Close() })
		return conn.(*net.TCPConn)
	}, outcomes
}

// A client may close its sending half and wait for the answer. Its order gets `late` if another about the same thing has come since its ticket.
func TestAClientThatHasStoppedSendingIsServedButOvertakesNoOrder(t *testing.T) {
	dial, passed := afterItsEnd(t)
	for _, isFirst := range []bool{true, false} {
		conn := dial()
		order(t, conn)
		require.NoError(t, conn.CloseWrite())
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, []any{isFirst, strconv.FormatBool(isFirst)}, []any{<-passed, string(body)})
	}
}

func TestTheRequestOfAClientThatHasGoneStillEnds(t *testing.T) {
	dial, passed := afterItsEnd(t)
	conn := dial()
	order(t, conn)
	require.NoError(t, conn.Close())
	require.False(t, <-passed)
}

func TestAnAnswerThatHasBegunOutlastsTheEndOfItsClientsSending(t *testing.T) {
	begun := make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, plain *http.Request) {
		r, answering := outlastingHalfClose(plain)
		answering(false)
		close(begun)
		<-plain.Context().Done()
		select {
		case <-r.Context().Done():
		case <-time.After(50 * time.Millisecond): // an end would be passed on at once
			_, _ = io.WriteString(w, "whole")
		}
	}))
	server.Config.ConnContext, server.Listener = meet, callers{Listener: server.Listener}
	server.Start()
	defer server.Close()
	conn, err := net.Dial("tcp", server.Listener.Addr().String())
	require.NoError(t, err)
	defer func() { _ = conn.Close() }()
	order(t, conn)
	<-begun
	require.NoError(t, conn.(*net.TCPConn).CloseWrite())
	answer, err := io.ReadAll(conn)
	require.NoError(t, err)
	require.Contains(t, string(answer), "whole")
}
