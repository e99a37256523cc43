package live

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAKillExcusesATornLine(t *testing.T) {
	const first, second = "one\ntw", "three\nfo"
	killed := process{cuts: []int64{int64(len(first))}}
	require.Equal(t, []string{"one\n", "three\n"}, killed.lines(first+second))
	require.Equal(t, []string{"one\n", "twthree\n"}, new(process).lines(first+second))
}
