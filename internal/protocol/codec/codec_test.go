package codec_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
)

// message has, in its later release, one more field at the end of the whole and of each part.
type message struct {
	later bool
	parts []part
	tail  uint64
	added []part
}

type part struct {
	old   uint64
	added [2]byte
}

func (m *message) Fields(c *codec.Codec) {
	each := func(c *codec.Codec, p *part) {
		if codec.Whole(c, &p.old); m.later {
			codec.Fixed(c, p.added[:])
		}
	}
	codec.List(c, &m.parts, each)
	if codec.Whole(c, &m.tail); m.later {
		codec.List(c, &m.added, each)
	}
}

func TestReleasesReadEachOthersMessages(t *testing.T) {
	newer := &message{later: true, parts: []part{{1, [2]byte{2, 3}}, {400, [2]byte{5, 6}}}, tail: 7, added: make([]part, 100)}
	older := &message{parts: []part{{old: 1}, {old: 400}}, tail: 7}

	read := new(message)
	require.NoError(t, codec.DecodeMessage(codec.AppendMessage(nil, newer), read))
	require.Equal(t, older, read)

	read = &message{later: true}
	require.NoError(t, codec.DecodeMessage(codec.AppendMessage(nil, older), read))
	require.Equal(t, &message{later: true, parts: older.parts, tail: 7}, read)

	require.Error(t, codec.Decode(codec.Append(nil, newer), new(message)), "stored state must not lose a field in silence")
	require.Error(t, codec.Decode(codec.Append(nil, older), &message{later: true}))
}
