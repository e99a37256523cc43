package importer

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/physics/grid"
)

func TestATypeGivenAfterTheImportSetsTheBlindTime(t *testing.T) {
	listed := Options{RelayList: "testdata/relays.csv"}
	for _, options := range []Options{{}, listed} {
		g, _ := read(t, village, options)
		path := save(t, "grid.toml", "")
		require.NoError(t, g.WriteFile(path))
		same, err := grid.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, g.Digest(), same.Digest())

		text, err := os.ReadFile(path)
		require.NoError(t, err)
		typed, err := grid.ReadFile(save(t, "typed.toml", "default_type = 'slow'\n"+string(text)+`
[[relay_type]]
name = "slow"
curves = [{ curve="iec-vi", tms={min=0.05, max=1, step=0.01} }]
pickup_a = {min=0.1, max=16, step=0.01}
groups = 6
blind = "800ms"
`))
		require.NoError(t, err)
		blind := map[time.Duration][]string{}
		for _, relay := range typed.Relays {
			if relay.Fixed == nil {
				blind[relay.SwitchTime] = append(blind[relay.SwitchTime], relay.Name)
			}
		}
		require.Empty(t, blind[grid.DefaultType().Blind])
		require.NotEmpty(t, blind[800*time.Millisecond])
		if options.RelayList != "" {
			require.Contains(t, blind[8*time.Millisecond], "Head N", "the list states this one")
		}
	}
}
