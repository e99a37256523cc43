package keys

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

var (
	agent0, agent1 = node.Agent(3, 0), node.Agent(3, 1)
	relay0         = node.Relay(3, 0)
)

func rings(verifier *Verifier) map[node.ID]*Ring {
	directory, all := Directory{}, map[node.ID]*Ring{}
	for _, id := range []node.ID{agent0, agent1, relay0} {
		key := Generate(id)
		directory[id], all[id] = key.Public(), NewRing(key, directory, verifier)
	}
	return all
}

// Each node has one secret of 32 random bytes, and knows only its peers' public keys. HKDF-SHA256 derives an X25519 key from
// it, which gives each pair of nodes a secret that is bound to both names. An agent also derives an Ed25519 key, to sign
// epochs.
func TestEachPairHasItsOwnSecret(t *testing.T) {
	all := rings(NewVerifier(4))
	there, ok := all[agent0].Shared(relay0)
	require.True(t, ok)
	back, _ := all[relay0].Shared(agent0)
	other, _ := all[agent1].Shared(relay0)
	require.Equal(t, there, back)
	require.NotEqual(t, there, other)

	_, ok = all[agent0].Shared(node.Site(9))
	require.False(t, ok, "a stranger")
	all[agent0].peers[node.Site(9)] = Public{ID: node.Site(9)}
	_, ok = all[agent0].Shared(node.Site(9))
	require.False(t, ok, "a key of low order")
}

// A process checks each signature once, and remembers it with its key and its text. A node accepts a remembered signature only
// under a key that it trusts itself.
func TestRememberedSignatureVouchesForNothingElse(t *testing.T) {
	verifier := NewVerifier(2)
	all := rings(verifier)
	var first node.Signature
	for i := range 10 {
		message := []byte{byte(i)}
		signature := all[agent0].Sign(message)
		if i == 0 {
			first = signature
		}
		require.True(t, all[relay0].Verify(agent0, message, signature))
		require.True(t, all[agent0].Verify(agent0, message, signature))
		require.False(t, all[relay0].Verify(agent1, message, signature))
		require.False(t, all[relay0].Verify(agent0, []byte("other"), signature))
		require.False(t, all[agent0].Verify(relay0, message, all[relay0].Sign(message)))
		require.False(t, all[relay0].Verify(node.Agent(4, 0), message, node.Signature{}))
	}
	require.True(t, all[relay0].Verify(agent0, []byte{0}, first), "forgotten, and checked again")
	require.LessOrEqual(t, len(verifier.newer)+len(verifier.older), 4)
}

const (
	sampleSeed = "000102030405060708090a0b0c0d0e0f101112131415161718191a1b1c1d1e1f"
	sampleFile = "epochrelay-private-key-v1 a3.0 " + sampleSeed + "\n"
)

func write(t *testing.T, text string, mode os.FileMode) string {
	path := filepath.Join(t.TempDir(), FileName(agent0))
	require.NoError(t, os.WriteFile(path, []byte(text), mode))
	require.NoError(t, os.Chmod(path, mode))
	return path
}

// **A key file** has its version in its first word.
func TestStoredKeyKeepsItsMeaningAndNeverPrints(t *testing.T) {
	key, err := Load(write(t, sampleFile, 0o600), agent0)
	require.NoError(t, err)
	public, err := json.Marshal(key.Public())
	require.NoError(t, err)
	require.JSONEq(t, `{"node": "a3.0",
		"exchange": "8e6d0cf315a5249259185f73a6b31dd6f9245aa41ff7bbed5738cc78560d8c05",
		"signing": "a030af2a4dec301e1d17fd4597dea46d57636d3899b52afa78947bbec9931d39"}`, string(public))

	encoded, err := json.Marshal(key)
	require.NoError(t, err)
	shown := fmt.Sprintf("%s %v %#v %+v", encoded, key, key, struct{ hidden Private }{key})
	for _, secret := range []string{sampleSeed[:12], "1 2 3", "0x1, 0x2", "1,2,3"} {
		require.NotContains(t, shown, secret)
	}
}

// A key file has mode 0600, in a folder of mode 0700. A node refuses one that other users can read, or that belongs to another
// node.
func TestLoadRefuses(t *testing.T) {
	for cause, path := range map[string]string{
		"mode 0644":      write(t, sampleFile, 0o644),
		"not a key file": write(t, strings.Replace(sampleFile, "v1", "v2", 1), 0o600),
		"damaged":        write(t, sampleFile[:70], 0o600),
		"key of a3.1":    write(t, strings.Replace(sampleFile, "a3.0", "a3.1", 1), 0o600),
	} {
		_, err := Load(path, agent0)
		require.ErrorContains(t, err, cause)
		require.NotContains(t, err.Error(), sampleSeed[:12])
	}
}

func TestMakeKeepsExistingKeys(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "keys")
	before, err := Make(dir, []node.ID{agent0})
	require.NoError(t, err)
	after, err := Make(dir, []node.ID{agent0, relay0})
	require.NoError(t, err)
	require.Equal(t, before[agent0], after[agent0])
	require.Len(t, after, 2)
}
