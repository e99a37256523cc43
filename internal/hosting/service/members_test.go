package service

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// **An agent's `members.json`** has a key `version`.
func TestAStoredListOfMembersAllowsOnlyVacanciesAndNewcomers(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(dir, record.MembersFile), []byte(`{"version":1,"names":{"a0.0":"F1","r0.0":"head","r0.1":"spur"}}`), 0o600))
	claim := func(relays ...plan.Relay) error {
		known, err := record.ReadMembers(dir)
		require.NoError(t, err)
		return claimNumbers(&nodeconfig.Config{Data: dir, Zone: &plan.Zone{Name: "F1", Relays: relays}}, known)
	}
	require.NoError(t, claim(plan.Relay{Name: "head"}, plan.Relay{}, plan.Relay{Name: "tail"}))
	require.ErrorContains(t, claim(plan.Relay{Name: "head"}, plan.Relay{Name: "tail"}), `r0.1 stood for "spur", and here it stands for "tail"`)
}
