package record

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

var noon = time.Date(2030, 5, 1, 12, 0, 0, 0, time.UTC)

const contextSample = `{"version":1,"signers":{"agents":3,"keys":[{"node":"a4.0","exchange":"dc98f4a83ce8bf7c63f02c52198096919f717e5fa9d21de1ef00427e4e328405","signing":"dc57cef844a38a8349df402bd9cbe0d74924766c110d137ad22a78dd25fed53b"}],"since":"2030-05-01T12:00:00Z"},"plan":"ab","terms":{"storm":{"ordered":"storm","gives":"storm","relays":[],"groups":null}},"seal":"2a2d98a5"}
`

// **A record's `context/known.json`** has a key `version`.
func TestAStoredContextOpensAndADamagedOneIsWrittenAnew(t *testing.T) {
	key := keys.FromSeed(node.Agent(4, 0), [32]byte{1}).Public()
	s := Settings{Dir: t.TempDir(), Plan: "ab", Planned: &plan.Zone{
		Index: 4, Agents: 3, Modes: []plan.Mode{{Name: "storm", Kind: plan.Ordered}},
	}}
	path, told := filepath.Join(s.Dir, ContextFile), Keys{Accepted: []keys.Public{key}, Unlisted: true}
	require.NoError(t, os.Mkdir(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, []byte(strings.Replace(contextSample, `"gives":"storm"`, `"gives":"stork"`, 1)), 0o600))
	require.Zero(t, ReadContext(s.Dir))
	require.NoError(t, s.KeepContext(noon, told))
	written := ReadContext(s.Dir)

	require.NoError(t, os.WriteFile(path, []byte(contextSample), 0o600))
	stored := ReadContext(s.Dir)
	require.Equal(t, written, stored)
	require.Equal(t, []any{Signers{Agents: 3, Keys: told.Accepted, Since: noon}, "storm"}, []any{stored.Signers, stored.Terms["storm"].Gives})
}

func TestAKeeperWritesAgainForNewKeysAndForAFileThatIsLostOrDamaged(t *testing.T) {
	s := Settings{Dir: filepath.Join(t.TempDir(), Folder), Plan: "ab", Planned: &plan.Zone{Index: 4, Agents: 3}}
	path := filepath.Join(s.Dir, ContextFile)
	var keeper ContextKeeper
	var told Keys
	accept := func() {
		told.Accepted = append(told.Accepted, keys.FromSeed(node.Agent(4, len(told.Accepted)), [32]byte{1}).Public())
	}
	accept()
	require.NoError(t, keeper.Keep(s, noon, told))
	require.NoDirExists(t, s.Dir)
	for i, change := range []func(){
		func() { require.NoError(t, os.Mkdir(s.Dir, 0o700)) },
		accept,
		func() { require.NoError(t, os.Remove(path)) },
		func() { require.NoError(t, os.WriteFile(path, []byte("junk"), 0o600)) },
	} {
		change()
		for range 2 { // the second has the file as the first left it
			require.NoError(t, keeper.Keep(s, noon, told))
			require.Equal(t, told.Accepted, ReadContext(s.Dir).Signers.Keys, "change %d", i)
		}
	}
}
