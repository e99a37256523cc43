package ledger

import (
	"encoding/hex"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

var onTheFeeder = []wire.Hold{{Subject: wire.WholeZone}}

func placingOf(by, id string) Topic {
	return TopicOf(&wire.Ask{Place: onTheFeeder, ID: id, Author: wire.Author{By: by}})
}

func releaseOf(by, id string) Topic {
	return TopicOf(&wire.Ask{Release: onTheFeeder, ID: id, Author: wire.Author{By: by}})
}

func TestHoldsWhoseNamesShareAChecksumAreToldApart(t *testing.T) {
	const one, other = "job-ead80c9e29", "job-d88ce24507" // by CRC-32
	var stored Entry
	require.NoError(t, codec.Decode(codec.Append(nil, &Entry{Precedents: Precedents{{Topic: placingOf("user:ada", one), From: node.Operator(1), Epoch: 7}}}), &stored))
	for release, rival := range map[Topic]uint64{
		releaseOf("user:ada", other):      0,
		releaseOf("user:bob", "user:ada"): 0,
		releaseOf("user:bob", ""):         0,
		releaseOf("user:bob", one):        7,
		releaseOf("user:ada", ""):         7,
		releaseOf("user:Ada", ""):         7,
	} {
		require.Equal(t, rival, stored.Precedents.LastRival(node.Operator(0), release), "%+v", release)
	}
}

func TestAnEarlierReleasesPrecedentStopsWhatItDid(t *testing.T) {
	stored, err := hex.DecodeString("040000000000000008000000000000000000010199faaeff0691cdc69503818080f806076300") // as 08fc99c9 writes a hold under the id job-41
	require.NoError(t, err)
	var e Entry
	require.NoError(t, codec.Decode(stored, &e))
	require.EqualValues(t, 7, e.Precedents.LastRival(node.Operator(0), releaseOf("", "job-41")))
	_, remembered := e.Precedents.WithKey(99)
	require.True(t, remembered)
}
