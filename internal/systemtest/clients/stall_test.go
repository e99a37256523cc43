package clients_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/systemtest/rig"
)

// A client has 10 s to send a request, and an idle connection is closed after as long.
func TestARequestThatStallsIsClosed(t *testing.T) {
	t.Parallel()
	c := rig.Deployed(t, host.Linux{}, nil)
	c.Start(rig.Operator)
	client, err := api.NewClient(c.URL, c.Tokens[api.Read], "")
	require.NoError(t, err)
	stream, err := client.Do(t.Context(), "GET", "/v1/events/stream?zone=F2&notable=true", nil)
	require.NoError(t, err)
	defer func() { _ = stream.Close() }()

	const short, chunked = "Content-Length: 100\r\n\r\n{", "Transfer-Encoding: chunked\r\n\r\n5\r\n{"
	token := "Authorization: Bearer " + c.Tokens[api.Operate] + "\r\n"
	var all sync.WaitGroup
	for _, request := range [][2]string{
		{"PUT " + c.Site + "/status", short}, {"PUT " + c.Site + "/status", chunked}, {"PUT " + c.Site + "/status", token + short},
		{"PUT " + c.Site + "/status?wiat=1s", token + short}, {"GET /healthz", chunked}, {"PUT /nowhere", short}, {"POST /v1/utility", short},
		{"PUT //v1/utility", short}, {"OPTIONS *", short}, {"GET /healthz", "Accept:"}, {"GET /healthz", "\r\n"},
	} {
		all.Go(func() {
			conn, err := net.Dial("tcp", strings.TrimPrefix(c.URL, "http://"))
			if !assert.NoError(t, err) {
				return
			}
			defer func() { _ = conn.Close() }()
			_ = conn.SetDeadline(time.Now().Add(rig.Patience))
			_, _ = fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: api\r\n%s", request[0], request[1])
			_, err = io.ReadAll(conn)
			assert.NoError(t, err, "%q", request)
		})
	}
	all.Wait()

	// A stream outlasts the limit: its third heartbeat comes 15 s after its start.
	lines, beats := bufio.NewScanner(stream), 0
	for beats < 3 && lines.Scan() {
		if lines.Text() == ":" {
			beats++
		}
	}
	require.Equal(t, 3, beats)
}
