package pipe

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/codec"
)

type text []byte

func (v *text) Fields(c *codec.Codec) { codec.Bytes(c, (*[]byte)(v)) }

func TestBacklogArrivesWholeAndInOrder(t *testing.T) {
	loop, err := host.NewLoop()
	require.NoError(t, err)
	defer loop.Close()
	loop.At(host.Now()+20*time.Second, func() { loop.Stop(errors.New("stuck")) })
	ends, err := Pair()
	require.NoError(t, err)
	sender, err := Attach(loop, ends[0], func(*text) {}, func() {})
	require.NoError(t, err)
	var sent, got []text
	_, err = Attach(loop, ends[1], func(message *text) {
		if got = append(got, *message); len(got) == len(sent) {
			sender.Close()
		}
	}, func() { loop.Stop(nil) })
	require.NoError(t, err)

	for i := range 300 {
		sent = append(sent, text(strings.Repeat("x\n", 1+17*i)))
		sender.Send(&sent[i])
	}
	require.NotEmpty(t, sender.out, "more than the kernel holds")
	require.NoError(t, loop.Run())
	require.Equal(t, sent, got)
}
