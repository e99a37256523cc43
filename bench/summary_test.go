package main

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/testbed/scenario"
)

func TestEveryLineIsAScenario(t *testing.T) {
	for _, l := range lines {
		file := filepath.Join(t.TempDir(), "line.toml")
		require.NoError(t, os.WriteFile(file, []byte(l.scenario(1, 30*time.Second)), 0o600))
		s, err := scenario.Load(file)
		require.NoError(t, err, l.name)
		require.Equal(t, l.network.delay, s.Network.Delay)
	}
}

func TestSummaryGivesTheWorstRunAndEndsTheClimb(t *testing.T) {
	took := func(p99s ...any) (results []result) {
		for _, p99 := range p99s {
			var r result
			require.NoError(t, json.Unmarshal(fmt.Appendf(nil, `{"settle_ms": {"switching": {"p99": %v}, "all": {"p99": 30}}}`, p99), &r))
			results = append(results, r)
		}
		return results
	}
	this := &system{name: "this", results: map[string][]result{"rate-500": took(40, 20, 25), "rate-1000": took(400)}}
	etcd := &system{name: "etcd", etcd: true, results: map[string][]result{"rate-500": took(100), "rate-1000": took(90, 1e300, 80)}}
	chosen, err := choose([]string{"rate-500", "rate-1000", "rate-2000"})
	require.NoError(t, err)
	var text strings.Builder
	summarise(&text, chosen, []*system{this, etcd}, 100*time.Microsecond)
	for _, part := range []string{
		"rate-500 (floor 6.1)\n this p99 switching 25/40 all 30/30", " x2.5 x1\n", "switching 90/never",
		"this holds 1000/s within 500 ms; no more was tried\n", "etcd holds 500/s within 500 ms\n",
	} {
		require.Contains(t, text.String(), part)
	}
	require.True(t, this.plays(chosen[2]))
	require.False(t, etcd.plays(chosen[2]))
}
