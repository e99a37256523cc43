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
		require.NoError(t, os.WriteFile(file, []byte(l.scenario(1, 30*time.Second, "")), 0o600))
		s, err := scenario.Load(file)
		require.NoError(t, err, l.name)
		require.Equal(t, l.network.delay, s.Network.Delay)
	}
}

func TestSummaryGivesTheWorstRunAndEndsTheClimb(t *testing.T) {
	took := func(p99s ...any) (results []result) {
		for _, p99 := range p99s {
			var r result
			require.NoError(t, json.Unmarshal(fmt.Appendf(nil, `{"settle_ms": {"switching": {"count": 1, "p99": %v}, "all": {"count": 1, "p99": 30}}}`, p99), &r))
			results = append(results, r)
		}
		return results
	}
	this := &system{name: "this", results: map[string][]result{"rate-500": took(40, 20, 25), "rate-1000": took(400, 300, 200)}}
	etcd := &system{name: "etcd", etcd: true, results: map[string][]result{"rate-500": took(100, 100, 100), "rate-1000": took(90, 1e300, 80)}}
	chosen, err := choose([]string{"rate-500", "rate-1000", "rate-2000"})
	require.NoError(t, err)
	for _, l := range chosen[:2] {
		this.noteRate(l, 3)
		etcd.noteRate(l, 3)
	}
	var text strings.Builder
	summarise(&text, chosen, []*system{this, etcd}, 100*time.Microsecond)
	for _, part := range []string{
		"rate-500 (floor 14.1)\n this switching 25/40, all 30/30", " x2.5 x1\n", "switching 90/never",
		"this holds 1000/s within 500 ms; no more was tried\n", "etcd holds 500/s within 500 ms, and not 1000/s\n",
	} {
		require.Contains(t, text.String(), part)
	}
	require.True(t, this.plays(chosen[2]))
	require.False(t, etcd.plays(chosen[2]))

	_, open := this.between()
	require.False(t, open, "no rate has failed")
	for l, open := etcd.between(); open; l, open = etcd.between() {
		require.True(t, etcd.plays(l))
		etcd.results[l.name] = took(1, 1, l.rate-200)
		etcd.noteRate(l, 3)
	}
	require.InDelta(t, 670, etcd.held, 30)
	require.LessOrEqual(t, 10*etcd.failed, 11*etcd.held)

	_, found := this.half()
	require.False(t, found, "the highest rate is not known yet")
	this.noteRate(chosen[2], 1)
	half, found := this.half()
	require.True(t, found)
	require.Equal(t, 500, half.rate)
}
