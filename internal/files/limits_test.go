package files

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func numbered(format string, count int) string {
	var text strings.Builder
	for i := range count {
		fmt.Fprintf(&text, format, i)
	}
	return text.String()
}

// refusedCheaply counts allocation, which unlike time does not depend on the machine.
func refusedCheaply(t *testing.T, want string, read func() error) {
	t.Helper()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.ErrorContains(t, read(), want)
	runtime.ReadMemStats(&after)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(64<<20), want)
}

// TOML may have 5,000 different keys, 500,000 values under one key, 20 million lines, and brackets 64 deep. Its tables may take
// 64 MiB of memory, plus twice the file's size.
func TestTOMLPastALimitIsRefusedCheaply(t *testing.T) {
	type typed struct {
		Bus []struct {
			KV   float64
			Room [40]int
		}
	}
	for _, c := range []struct {
		want, text string
		into       any
	}{
		{":1: k0: unknown key", numbered("k%d = 1\n", 200_000), new(typed)},
		{":2: bus.volts: unknown key", strings.Repeat("[[bus]]\nvolts = 1\n", 100_000), new(typed)},
		{"MiB of memory", strings.Repeat("[[bus]]\n", 1_000_000), new(typed)},
		{"MiB of memory", strings.Repeat("[[bus]]\n", 1_000_000), new(map[string]any)},
		{"5000 different keys", numbered("k%d = 1\n", 200_000), new(map[string]any)},
		{"too many tables follow", numbered("k%d = 1\n", 4000) + strings.Repeat("[[bus]]\n", 100_000), new(map[string]any)},
		{"limit of 500000 values", "a = [" + strings.Repeat("1,\n", 3_000_000) + "]", new(map[string]any)},
		{"limit of 500000 values", strings.Repeat("a.", 3_000_000) + "a = 1", new(map[string]any)},
		{"nested deeper", "a = " + strings.Repeat("[", 1_000_000), new(map[string]any)},
		{"limit of 20000000 lines", strings.Repeat("\n", maxLines) + "?", new(typed)},
	} {
		refusedCheaply(t, c.want, func() error { return DecodeTOML("g.toml", c.text, c.into) })
	}
}

func TestStringsAndCommentsHaveNoShape(t *testing.T) {
	text := strings.ReplaceAll(`a = "\"@"`+"\nb = '@\\' # @\nc = \"\"\"\n@\"\"\"\"\nd = '''@\n'''\ne = ['']\n", "@", strings.Repeat("[", 100))
	require.Equal(t, 1, measure([]byte(text)).depth)
	require.NoError(t, DecodeTOML("g.toml", text, new(map[string]any)))
	require.True(t, HasTOMLKey(text+"[[event]]\nf = 1", "event"))
	require.False(t, HasTOMLKey(text+"[[event]]\nf = 1", "f"))
}

// JSON may have brackets 64 deep, and an object for every 16 bytes. An unknown key is refused, as it is in TOML.
func TestJSONIsReadStrictly(t *testing.T) {
	for want, text := range map[string]string{
		`unknown key "later"`: `{"later": 1, "version": 2}`, "more follows": `{} {}`, "cut short": `{"version"`, "line 2: not JSON": "{\n?}",
		"nested deeper": strings.Repeat("[", 1_000_000), "objects in": `{"zones": [` + strings.Repeat("{},", 1_000_000) + "{}]}",
	} {
		var into struct {
			Version int
			Zones   []struct{ Room [40]int }
		}
		refusedCheaply(t, want, func() error { return DecodeJSON([]byte(text), &into) })
		require.Equal(t, strings.Contains(text, "later"), into.Version == 2)
	}
}

// A plan, or any other gzip file, may unpack to 100 times its packed size.
func TestUnpackingStopsAtABombAndAtTheMembersEnd(t *testing.T) {
	var packed bytes.Buffer
	for _, size := range []int{10, 3 << 20, 64 << 20} {
		packer := gzip.NewWriter(&packed)
		_, err := packer.Write(make([]byte, size))
		require.NoError(t, err)
		require.NoError(t, packer.Close())
	}
	in := bufio.NewReader(bytes.NewReader(packed.Bytes()))
	require.NoError(t, Unpack(io.Discard, in, 10))
	require.NoError(t, Unpack(io.Discard, in, 3<<20))
	refusedCheaply(t, "100 times its size", func() error { return Unpack(new(bytes.Buffer), in, MaxJSONBytes) })
	require.ErrorContains(t, Unpack(io.Discard, bufio.NewReader(&packed), 9), "more than the limit")
}
