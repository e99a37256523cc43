package copier

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
)

func TestPiecesThatComeOutOfOrderAreSentOnce(t *testing.T) {
	l, follower := emptyRecord(t), emptyRecord(t)
	today, original := noon.Format(record.FileLayout), bytes.Repeat([]byte("a line\n"), 3000)
	require.NoError(t, appendTo(filepath.Join(l.Dir, today), original))
	server, copier, sent := copierOf(l, leading), copierOf(follower, following), 0
	questions, err := copier.Step(noon)
	for require.NoError(t, err); len(questions) > 0; questions = questions[1:] {
		replies, err := server.Hear(noon, following, questions[0].Text)
		require.NoError(t, err)
		for _, reply := range slices.Backward(replies) {
			piece, err := parseNote(leading, reply.Text)
			require.NoError(t, err)
			next, err := copier.Hear(noon, leading, reply.Text)
			require.NoError(t, err)
			questions, sent = append(questions, next...), sent+len(piece.Text)
		}
	}
	copied, err := os.ReadFile(filepath.Join(follower.CopiesOf(leading), today))
	require.NoError(t, err)
	require.Equal(t, original, copied)
	require.Len(t, original, sent)
}
