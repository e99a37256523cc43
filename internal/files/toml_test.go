package files

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestErrorsNameTheLineAndTheKey(t *testing.T) {
	for text, want := range map[string]string{
		"[[bus]]\nkv = '11'":            "g.toml:2: bus.kv: cannot be a TOML string",
		"[[bus]]\nvolts = 11":           "g.toml:2: bus.volts: unknown key",
		"[[bus]]\nkv = 1\nkv = 2":       "g.toml:3:",
		"[[bus]]\nkv = 1\nKV = 2":       "g.toml:3: bus.kv: given twice",
		"bus = [{kv = 1}, {volts = 2}]": "g.toml:1: bus.volts: unknown key",
		"# [{'\n[[buss]]":               "g.toml:2: buss: unknown key",
		"[[bus]\n":                      "g.toml:1:6: ",
	} {
		var into struct{ Bus []struct{ KV float64 } }
		require.ErrorContains(t, DecodeTOML("g.toml", text, &into), want)
	}
}
