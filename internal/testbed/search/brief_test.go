package search

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
)

// Each is cut down to one substation, with as much load on each site as it had.
//
// `storm`, `cloud-front` and `tenfold` are planned with `every_group`, so that relays move. Three of their feeders lose their
// agents for 7 s.
func TestTheStormsMoveRelaysAndTestAllOfP4(t *testing.T) {
	sweeptest.Long(t)
	smaller := strings.NewReplacer(
		"feeders = 1200\n", "feeders = 6\n", "relays = 48000\n", "relays = 240\n", "sites = 13000\n", "sites = 65\n", "rate = 5000\n", "rate = 25\n",
		"feeders = 120\n", "feeders = 6\n", "relays = 4800\n", "relays = 240\n", "sites = 1300\n", "sites = 65\n", "rate = 50\n", "rate = 2.5\n",
		"sites = 300\n", "sites = 15\n", "count = 3\n", "count = 2\n",
	)
	for _, name := range []string{"cloud-front", "storm", "tenfold"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			text, err := os.ReadFile(filepath.Join("..", "..", "..", "scenarios", name+".toml"))
			require.NoError(t, err)
			r, err := new(Search).Try(t.Context(), smaller.Replace(string(text)))
			require.NoError(t, err)
			require.NoError(t, r.Broken())
			require.Positive(t, r.P4Parts.Settle.Checked, "no relay had to move")
			require.Positive(t, r.P4Parts.Learn.Checked)
			require.Positive(t, r.P4Parts.Fallback.Checked, "no leased relay was cut off")
		})
	}
}
