package plan_test

import (
	"bytes"
	"compress/gzip"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// sample was written by version 1, for two feeders of four relays.
const sample = "testdata/v1.jsonl.gz"

func load(t *testing.T) *plan.Plan {
	p, err := plan.Load(sample)
	require.NoError(t, err)
	return p
}

// **A plan** has its version in its header.
func TestAStoredPlanKeepsItsDigest(t *testing.T) {
	p, path := load(t), filepath.Join(t.TempDir(), plan.FileName)
	require.NoError(t, p.Seal())
	require.NoError(t, p.Save(path))
	again, err := plan.Load(path)
	require.NoError(t, err)
	require.Equal(t, load(t), again)

	p.Zones[1].Relays[0].Ladder[0].Phase.TMS += 0.01
	require.ErrorContains(t, p.Save(path), "changed since it was sealed")
	require.NoError(t, p.Seal())
	require.NotEqual(t, again.Digest, p.Digest)
}

func TestADamagedFileIsRefused(t *testing.T) {
	whole, err := os.ReadFile(sample)
	require.NoError(t, err)
	flipped := bytes.Clone(whole)
	flipped[len(flipped)-100] ^= 1
	zipped := func(text string) []byte {
		var buffer bytes.Buffer
		w := gzip.NewWriter(&buffer)
		_, _ = w.Write([]byte(text))
		require.NoError(t, w.Close())
		return buffer.Bytes()
	}
	for _, c := range []struct {
		content []byte
		message string
	}{
		{whole[:len(whole)-10], "zone 1"}, {flipped, "zone 1"}, {nil, "not a plan file"}, {[]byte("relay,group\n"), "not a plan file"},
		{zipped(`{"version":2}`), "plan version 2"}, {zipped(`{"version":1,"digest":"00"}`), "does not match its digest"},
	} {
		path := filepath.Join(t.TempDir(), plan.FileName)
		require.NoError(t, os.WriteFile(path, c.content, 0o600))
		_, err := plan.Load(path)
		require.ErrorContains(t, err, c.message)
		require.ErrorContains(t, err, path)
	}
}

func TestAnInconsistentPlanIsNotSealed(t *testing.T) {
	for message, spoil := range map[string]func(*plan.Zone){
		"no bound 999":            func(z *plan.Zone) { z.Relays[1].Valid[0] = plan.Conditions{{Bound: 999}} },
		"the default has":         func(z *plan.Zone) { z.Relays[1].Valid[z.Relays[1].Default()-1] = plan.Conditions{{}} },
		"does not fit site":       func(z *plan.Zone) { z.Bounds[0].Terms = []plan.Term{{Site: 999}} },
		"not fit the primary":     func(z *plan.Zone) { z.Pairs[0].Primary = 999 },
		"could fall back before":  func(z *plan.Zone) { z.Pairs[0].Ordered, z.Relays[z.Pairs[0].Backup].Lease = true, plan.LongestLease },
		"differs from the plan's": func(z *plan.Zone) { z.Sites[0].Control = plan.Report },
		"tms must be above 0":     func(z *plan.Zone) { z.Relays[1].Ladder[0].Phase.TMS = -1 },
		"allow group 1 and not": func(z *plan.Zone) {
			z.Relays[1].Valid[0], z.Relays[1].Valid[1] = nil, plan.Conditions{{Bound: plan.Never}}
		},
		"allow the primary's group": func(z *plan.Zone) {
			rows := ladders(z).Compatible
			rows[0][0], rows[1] = plan.Conditions{{Bound: plan.Never}}, make([]plan.Conditions, len(rows[1]))
		},
		"is not ordered, yet": func(z *plan.Zone) {
			pair := ladders(z)
			pair.Ordered, z.Relays[pair.Backup].Valid = false, make([]plan.Conditions, len(pair.Compatible[0]))
			for _, row := range pair.Compatible {
				row[0] = plan.Conditions{{Bound: plan.Never}}
			}
		},
		"which does not list it": func(z *plan.Zone) { z.Sites = z.Sites[1:] },
		"are outside the limits": func(z *plan.Zone) { z.Relays[1].Lease = plan.LongestLease / 7 },
	} {
		p := load(t)
		spoil(p.Zones[0])
		require.ErrorContains(t, p.Seal(), message)
	}
}

// ladders finds a pair whose relays both have several groups.
func ladders(z *plan.Zone) *plan.Pair {
	return &z.Pairs[slices.IndexFunc(z.Pairs, func(p plan.Pair) bool { return len(p.Compatible) > 1 && len(p.Compatible[0]) > 1 })]
}
