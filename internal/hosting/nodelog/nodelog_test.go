package nodelog

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func TestALogThatNobodyReadsDropsLinesAndCountsThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		q := NewQueue(writer)
		for i := range 1 + queuedLines + 7 {
			_, _ = fmt.Fprintln(q, "line")
			if i == 0 {
				synctest.Wait()
			}
		}
		go func() {
			q.Flush()
			_ = writer.Close()
		}()
		text, err := io.ReadAll(reader)
		require.NoError(t, err)
		require.Equal(t, 1+queuedLines, strings.Count(string(text), "line\n"))
		require.Contains(t, string(text), `"lines":7}`)
	})
}

// Trouble with a peer is at `ERROR`. `a datagram cannot be sent` comes every 10 s, with a count. The others are `peer refused`,
// `peer not found` and `revoked key refused`.
func TestDatagramsThatNeverLeaveAreLoggedAndCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var text bytes.Buffer
		u := unsent{log: slog.New(slog.NewTextHandler(&text, nil))}
		for range 11 {
			u.observe(node.Unsent{To: node.Site(3), Reason: "no route"})
			time.Sleep(unsentInterval / 10)
		}
		require.Equal(t, 2, strings.Count(text.String(), "peer=s3 reason=\"no route\""))
		require.Contains(t, text.String(), "since_start=11")
	})
}

func TestASettledLineHasLeftTheProcessUnlessItsReaderIsBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reader, writer := io.Pipe()
		q := NewQueue(writer)
		log := q.Logger(slog.LevelInfo).With("node", "o0")
		waits := func() time.Duration {
			start := time.Now()
			log.Warn("request")
			Settle(log)
			return time.Since(start)
		}
		read := func() {
			_, err := reader.Read(make([]byte, 1000))
			assert.NoError(t, err)
		}
		time.AfterFunc(time.Millisecond, read)
		require.Equal(t, time.Millisecond, waits())

		require.Equal(t, settleWait, waits())
		require.Zero(t, waits(), "a reader that is stuck costs one wait")
		read()
		read()
		synctest.Wait()
		time.AfterFunc(time.Millisecond, read)
		require.Equal(t, time.Millisecond, waits(), "it has caught up")
		q.Flush()
	})
}
