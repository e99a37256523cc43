package host

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestASmallSocketBufferIsTold(t *testing.T) {
	capped := false
	for _, name := range []string{"rmem_max", "wmem_max"} {
		text, err := os.ReadFile("/proc/sys/net/core/" + name)
		if err != nil {
			t.Skip("the kernel's caps cannot be read:", err)
		}
		most, err := strconv.Atoi(strings.TrimSpace(string(text)))
		require.NoError(t, err)
		capped = capped || most < socketBuffer
	}
	n := newField(t, 0).agent
	require.Equal(t, capped, n.CheckBuffers() != nil)

	const oldDefault = 212992
	require.NoError(t, unix.SetsockoptInt(int(n.port.socket), unix.SOL_SOCKET, unix.SO_RCVBUF, oldDefault/2))
	require.ErrorContains(t, n.CheckBuffers(), "grants 106496 bytes: set net.core.rmem_max")
}
