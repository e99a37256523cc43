package agent

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPaceForgetsALongerInterval(t *testing.T) {
	const now, long, short = time.Hour, time.Second, 25 * time.Millisecond
	var p pace
	for range 2 * burst {
		p.spend(now, long)
	}
	require.Equal(t, now+long, p.ready(long))
	require.Equal(t, now+short, p.ready(short))
}
