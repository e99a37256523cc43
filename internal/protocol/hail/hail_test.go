package hail

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// secrets are a pair's, of which the second is 0 outside a rotation.
type secrets struct {
	node.Keys
	first, second byte
}

func (s secrets) Shared(node.ID) ([32]byte, bool)     { return [32]byte{s.first}, s.first != 0 }
func (s secrets) AlsoShared(node.ID) ([32]byte, bool) { return [32]byte{s.second}, s.second != 0 }
func (secrets) Generation() uint64                    { return 0 }

// **An API's hails, and their answers,** have no version, since every version of the software must read them. A field may be
// added at the end.
func TestAWordIsAuthenticOnlyWholeAndUnderASharedSecret(t *testing.T) {
	sent := &Word{Kind: Answer, From: node.Site(3), Nonce: 7, Build: []byte("v1.2.3")}
	datagram := Seal(secrets{first: 1, second: 2}, node.Operator(0), sent)
	for keys, fit := range map[secrets]bool{{first: 1}: true, {first: 2}: true, {first: 3, second: 2}: true, {first: 3}: false, {}: false} {
		w, authentic := Open(keys, datagram)
		require.Equal(t, sent, w)
		require.Equal(t, fit, authentic)
	}
	datagram = Seal(secrets{first: 1}, node.Operator(0), sent)
	for i := 1; i < len(datagram); i++ {
		changed := bytes.Clone(datagram)
		changed[i] ^= 1
		for _, damaged := range [][]byte{changed, datagram[:i]} {
			_, authentic := Open(secrets{first: 1}, damaged)
			require.False(t, authentic)
		}
	}
}
