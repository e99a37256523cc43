package history_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// **A run's history** has a key `version` in its header.
func TestVersion1ReadsAndWritesBack(t *testing.T) {
	const path = "testdata/v1.jsonl"
	var written []byte
	require.NoError(t, history.Read(path, func(r *history.Record) (err error) {
		written, err = history.Append(written, r)
		return err
	}))
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.Equal(t, string(stored), string(written))
}

func write(t *testing.T, lines ...string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "raw.jsonl")
	require.NoError(t, os.WriteFile(path, []byte(strings.Join(lines, "\n")), 0o600))
	return path
}

// Each process writes a file of its own, and these are merged afterwards. A last line that a kill has torn is dropped.
func TestOnlyTheLastLineMayBeTorn(t *testing.T) {
	err := history.Read(write(t, `{"t":1,"k":"begin"}`, `{"t":2,"k":"ado`, `{"t":3,"k":"end"}`, ``), func(*history.Record) error { return nil })
	require.ErrorContains(t, err, "raw.jsonl:2:")
}

func threeZones() *plan.Plan {
	return &plan.Plan{Sites: []plan.Site{{Zones: []int{2, 0}}}, Zones: []*plan.Zone{{}, {Index: 1}, {Index: 2}}}
}

// Records with the same `t` keep the order in which they were written. Stamps of two machines show an order only if they differ
// by more than the sum of the machines' `error_ns`.
func TestMergeOrdersTwoMachinesAndSplitsByPart(t *testing.T) {
	dir, p := t.TempDir(), threeZones()
	h := &history.Header{Parts: [][]int{{0, 2}, {1}}, Machines: []history.Machine{{}, {Origin: time.Hour}}}
	require.NoError(t, history.Merge(dir, h, p, []history.Raw{
		{Path: write(t,
			`{"t":25000000000,"k":"end"}`,
			`{"t":7,"k":"inject","id":1,"failure":{"kind":"partition","nodes":["r1.0","s0"]}}`, ``)},
		{Machine: 1, Path: write(t,
			`{"t":3600000000009,"k":"adopted","n":"r2.0","epoch":4}`,
			`{"t":3600000000009,"k":"switched","n":"r2.0","group":1}`,
			`{"t":3600000000005,"k":"pickup","n":"r1.0"}`,
			`{"t":36000000`)},
	}))
	for part, want := range []string{
		`{"t":7,"k":"inject","id":1,"failure":{"kind":"partition","nodes":["s0"]}}
{"t":9,"k":"adopted","n":"r2.0","m":1,"epoch":4}
{"t":9,"k":"switched","n":"r2.0","m":1,"group":1}
{"t":25000000000,"k":"end"}
`, `{"t":5,"k":"pickup","n":"r1.0","m":1}
{"t":7,"k":"inject","id":1,"failure":{"kind":"partition","nodes":["r1.0"]}}
{"t":25000000000,"k":"end"}
`} {
		got, err := os.ReadFile(history.StreamFile(dir, part))
		require.NoError(t, err)
		assert.Equal(t, want, string(got))
	}
	read, err := history.ReadHeader(dir)
	require.NoError(t, err)
	assert.Equal(t, h, read)
}

func TestMergeRefusesAnUnmeasuredClock(t *testing.T) {
	p := threeZones()
	err := history.Merge(t.TempDir(), &history.Header{Parts: [][]int{{0, 2}, {1}}}, p, []history.Raw{{Machine: 1, Path: write(t)}})
	require.ErrorContains(t, err, "no measured clock error")
}

func TestCertificatesKeepTheirGroupsAsNumbers(t *testing.T) {
	r, _ := history.FromEvent(1, node.Agent(0, 1), node.Certified{Certificate: node.Certificate{Groups: []plan.Group{1, 6}}})
	line, err := history.Append(nil, &r)
	require.NoError(t, err)
	assert.Contains(t, string(line), `"groups":[1,6]`)
}

func BenchmarkAppendAdopted(b *testing.B) {
	r := &history.Record{At: time.Minute, Kind: history.Adopted, Node: node.Relay(100, 30), Epoch: 5000}
	b.Run("direct", func(b *testing.B) {
		for line := make([]byte, 0, 128); b.Loop(); {
			_, _ = history.Append(line, r)
		}
	})
	b.Run("library", func(b *testing.B) {
		for b.Loop() {
			_, _ = json.Marshal(r)
		}
	})
}

func TestALineOverTheLimitIsRefused(t *testing.T) {
	long := func(size int) string { return `{"t":2,"k":"load","text":"` + strings.Repeat("x", size) + `"}` }
	taken := 0
	err := history.Read(write(t, long(1<<20), long(17<<20), ``), func(*history.Record) error {
		taken++
		return nil
	})
	require.ErrorContains(t, err, "raw.jsonl:2: the line is longer than 16 MiB")
	assert.Equal(t, 1, taken)
}
