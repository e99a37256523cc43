package commands

import (
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEventsThatCannotBeWrittenEndTheCommand(t *testing.T) {
	full, err := os.OpenFile("/dev/full", os.O_WRONLY, 0)
	require.NoError(t, err)
	defer func() { _ = full.Close() }()
	require.ErrorIs(t, printStream(full, strings.NewReader("data: {}\n\n")), syscall.ENOSPC)
}
