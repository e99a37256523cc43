package cable

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
)

func TestBacklogArrivesWholeAndInOrder(t *testing.T) {
	loop, err := host.NewLoop()
	require.NoError(t, err)
	defer loop.Close()
	loop.At(host.Now()+20*time.Second, func() { loop.Stop(errors.New("stuck")) })
	ends, err := Pair()
	require.NoError(t, err)
	sender, err := Attach(loop, ends[0], func(*string) {}, func() {})
	require.NoError(t, err)
	var sent, got []string
	receiver, err := Attach(loop, ends[1], func(text *string) {
		if got = append(got, *text); len(got) == len(sent) {
			sender.Close()
		}
	}, func() { loop.Stop(nil) })
	require.NoError(t, err)

	for i := range 300 {
		sent = append(sent, strings.Repeat("x\n", 17*i))
		sender.Send(sent[i])
	}
	require.NotEmpty(t, sender.out, "more than the kernel holds")
	receiver.Drain()
	require.NotEmpty(t, got)
	require.NoError(t, loop.Run())
	require.Equal(t, sent, got)
}
