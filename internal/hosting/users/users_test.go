package users_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/users"
)

const sample = "testdata/version1.json"

// **`users.json`** has a key `version`.
func TestTheKeptListOpensAndASpoiledOneIsRefused(t *testing.T) {
	people, err := users.Load(sample)
	require.NoError(t, err)
	require.Equal(t, users.List{{Name: "ada", Role: users.Operator, Zones: []string{"N*"}, Token: users.HashOf("abc")}, {Name: "bob", Role: users.Reader}}, people)

	text, err := os.ReadFile(sample)
	require.NoError(t, err)
	for from, to := range map[string]string{`: 1`: `: 2`, `"bob"`: `"ADA"`, `"ada"`: `"a b"`, `"operator"`: `"root"`, `"N*"`: ``, `ba78`: `ba`, `]` + "\n}": ``} {
		file := filepath.Join(t.TempDir(), users.FileName)
		require.NoError(t, os.WriteFile(file, []byte(strings.Replace(string(text), from, to, 1)), 0o600))
		_, err := users.Load(file)
		require.ErrorContains(t, err, file, from)
	}
}

// A pattern in `--zones` takes in feeders that are added later. One that fits no feeder now is refused.
func TestOnlyAStarIsSpecialInAPattern(t *testing.T) {
	for _, pattern := range []string{"*", "N*", "*]", "N*/*]", "N1/[a]"} {
		require.True(t, users.Matches(pattern, "N1/[a]"), pattern)
	}
	for _, pattern := range []string{"", "N1", "n*", "N?/[a]", "*1", "N1*1/[a]", "N*x*"} {
		require.False(t, users.Matches(pattern, "N1/[a]"), pattern)
	}
}

// A name that comes with the shared token is recorded like `shared token: Ada` if it could pass for a person's. So once Ada is
// added, she ends what she gave earlier as `Ada` with its id and `--anyones`.
func TestNoUncheckedNamePassesForAPersons(t *testing.T) {
	people := users.List{{Name: "ada"}}
	for _, by := range []string{"ada", "Ada", "a\u200bda", "user:ada", "user:bob", "User : ada", "\u200buser:ada", "us\u0435r:ada", "user：ada", "\u202eada:resu", "Bob, user:ada"} {
		require.Equal(t, "shared token: "+by, people.Unchecked(by))
	}
	for _, by := range []string{"", "Bob", "Ada Lovelace", "crew: 4", "Владимир"} {
		require.Equal(t, by, people.Unchecked(by))
	}
}
