package main

import (
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// trainWithModes starts two feeders with fire risk. ctl runs a command on them, which must exit with a status.
func trainWithModes(t *testing.T, layout string) (cluster *program, ctl func(status int, line string) string) {
	cluster = start(t, "train", layout, "--listen", "127.0.0.1:0", write(t, "modes.toml", strings.Join([]string{
		"name = 'modes'", "seed = 1", "duration = '60s'", "[grid]", "profile = 'mixed'", "feeders = 2", "relays = 16", "sites = 4", "seed = 3", "fire_risk = 1",
	}, "\n")))
	cluster.await("Ctrl-C")
	found := regexp.MustCompile(`EPOCHRELAY_API=(\S+) EPOCHRELAY_TOKEN_FILE=(\S+)`).FindStringSubmatch(cluster.output())
	return cluster, func(status int, line string) string {
		return start(t, append([]string{"ctl", "--api", found[1], "--token-file", found[2]}, strings.Fields(line)...)...).exits(status)
	}
}

func TestCtlTakesFeedersToFastTripAndBack(t *testing.T) {
	t.Parallel()
	cluster, ctl := trainWithModes(t, "--pack=1")
	require.Contains(t, ctl(0, "begin --all"), `"begun": false`)
	require.Contains(t, ctl(2, "begin"), "name the zones, or give --all")
	require.Contains(t, ctl(2, "mode fast-trip F1 --all"), "name the zones, or give --all")
	require.Contains(t, ctl(2, "mode fast F1"), "no_such_mode")
	require.Equal(t, 2, strings.Count(ctl(0, "mode fast-trip F1 F2 --preview --by Ada"), `"now": "normal"`))
	require.Equal(t, 2, strings.Count(ctl(0, "mode fast-trip --all --by Ada --reason wind"), `"outcome": "finished"`))
	require.Equal(t, 1, strings.Count(ctl(0, "mode normal F2"), `"outcome": "finished"`))
	require.Regexp(t, `(?s)"mode": "fast-trip".*"mode": "normal"`, ctl(0, "utility"))
	require.Contains(t, ctl(0, "export --zone F1 --span 5m "+time.Now().Format(time.RFC3339)), "fast-trip is ordered,Ada,wind,\n")
	require.Contains(t, ctl(0, "find f2.r1"), `"name": "F2.R1"`)

	ctl(0, "hold zone F2 --by Ada"+patiently())
	require.Contains(t, ctl(0, "release zone F2 --by Bo"+patiently()), `"held": true`)
	ctl(0, "hold zone F2 --by Ada --id crew-2"+patiently())
	require.Contains(t, ctl(2, "release zone F2 --by Ada"+patiently()), "Ada (id crew-2)")
	require.Contains(t, ctl(2, "release zone F2 --by Ada --id="+patiently()), "id must be")
	require.Contains(t, ctl(2, "hold zone F2 --reason "+strings.Repeat("x", 25_000)), "too_large")
	require.Contains(t, ctl(2, "release zone F2 --by Bo --id crew-2"+patiently()), "another person's")
	require.Contains(t, ctl(0, "release zone F2 --by Bo --id crew-2 --anyones"+patiently()), "STILL HELD by Ada")
	require.Contains(t, ctl(0, "release zone F2 --by Ada"+patiently()), `"held": false`)
	require.Contains(t, ctl(2, "pass F2.R1 12"), "16 hexadecimal digits")
	require.Contains(t, ctl(0, "pass F2.R1 00000000000000ab"+patiently()), `"pass": "00000000000000ab"`)
	require.NotContains(t, ctl(0, "pass F2.R1 none"+patiently()), `"pass"`)
	require.NoError(t, cluster.Process.Signal(syscall.SIGINT))
	cluster.exits(0)
}
