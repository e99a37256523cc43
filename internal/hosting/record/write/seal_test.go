package write

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Each line ends with a seal, which is a checksum of its text and its place. If a search meets a broken one, `doubt` names the
// file and the line, and the hold and the mode are unknown. A missing seal counts as broken, unless those before it are missing
// too.
func TestAnEditedRecordIsAnsweredWithDoubt(t *testing.T) {
	const s = time.Second
	// A file of 3,000 s is searched, and not read whole.
	for _, lasts := range []time.Duration{30 * s, 3000 * s} {
		l := elect(t, 1, 0)
		l.Led(0)
		for i, group := range []plan.Group{2, 3} {
			at := time.Duration(i) * 5 * s
			l.certify(at, uint64(10+i), group)
			l.Observe(noon.Add(at), node.Stayed{Relay: 1, Group: group, Epoch: uint64(10 + i), Left: node.Never})
			l.flush(at, 0, 0)
		}
		for at := 10 * s; at <= lasts; at += 5 * s {
			l.flush(at, 0, 0)
		}
		path, asked := filepath.Join(l.settings.Dir, noon.Format(record.FileLayout)), noon.Add(lasts-10*s)
		written, err := os.ReadFile(path)
		require.NoError(t, err)
		stay, err := query.Query([]string{l.settings.Dir}, relay, asked)
		require.NoError(t, err)
		require.Equal(t, []any{plan.Group(3), "", false}, []any{stay.Group, stay.Doubt, stay.HeldUnknown})

		for name, edit := range map[string][2]string{
			"one digit of a signature": {`"2":"0`, `"2":"1`},
			"a mode is added":          {`"leader":0`, `"mode":"storm","leader":0`},
			"the group":                {`"group":3`, `"group":4`},
			"a move is removed":        {`.*"group":3.*\n`, ""},
			"the group, and its seal":  {`"group":3(.*),"seal":"\w+"`, `"group":4$1`},
		} {
			require.NoError(t, os.WriteFile(path, regexp.MustCompile(edit[0]).ReplaceAll(written, []byte(edit[1])), 0o600))
			stay, err := query.Query([]string{l.settings.Dir}, relay, asked)
			require.NoError(t, err, name)
			require.Contains(t, stay.Doubt, "edited or damaged at "+path+":", name)
			require.Equal(t, []any{true, "unknown"}, []any{stay.HeldUnknown, stay.Mode}, name)
		}
		require.NoError(t, os.WriteFile(path, regexp.MustCompile(`.*"confirmed".*\n`).ReplaceAll(written, nil), 0o600))
		_, err = query.Query([]string{l.settings.Dir}, relay, asked)
		require.ErrorIs(t, err, record.ErrAltered)
	}
}

// sealedSample goes on from a line of an earlier release, as the day of an upgrade does.
const sealedSample = `
{"at":"2030-05-01T11:00:00Z","term":0,"header":{"version":1,"zone":4}}

{"at":"2030-05-01T12:00:00Z","term":0,"header":{"version":1,"zone":4},"seal":"33d9177a"}
{"at":"2030-05-01T12:00:01Z","term":1,"confirmed":{"relay":1,"group":2,"epoch":10,"since":"2030-05-01T12:00:00.5Z"},"seal":"2f9f850b"}
`

func TestStoredLinesAreJudgedWithAndWithoutSeals(t *testing.T) {
	for text, altered := range map[string]bool{sealedSample: false, sample: false, strings.Replace(sample, signature, "00", 1): true} {
		dir := t.TempDir()
		require.NoError(t, os.WriteFile(filepath.Join(dir, "2030-05-01.jsonl"), []byte(text), 0o600))
		stay, err := query.Query([]string{dir}, relay, noon.Add(time.Second))
		require.NoError(t, err)
		require.Equal(t, altered, stay.Doubt != "", stay.Doubt)
	}
}
