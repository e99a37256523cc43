package internal_test

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// directWriters may write a file in place, each for its reason. All else goes through package files.
var directWriters = map[string]string{
	"files/files.go":                   "the atomic path itself",
	"hosting/disk/store.go":            "two slots with checksums, written in turn",
	"hosting/disk/progress.go":         "one sector with a checksum, which only ever adds doubt",
	"files/stored.go":                  "only reads, with a flag that os.Open lacks",
	"hosting/record/write/recorder.go": "appends lines, and a reader drops a torn one",
	"hosting/record/copier/extent.go":  "the same",
	"hosting/keys/file.go":             "never replaces a file, and is given only staged and temporary folders",
	"testbed/history/header.go":        "writes into a run's stage",
	"testbed/history/stream.go":        "the same",
	"testbed/history/merge.go":         "the same",
	"testbed/worker/disk.go":           "damages an agent's disk on purpose",
	"testbed/launch/run.go":            "scratch in the work folder",
	"testbed/launch/work.go":           "a lock, and a log that is appended to",
	"testbed/spread/memory.go":         "appends readings in the work folder",
	"testbed/spread/merge.go":          "scratch in the work folder",
	"testbed/worker/log.go":            "a log that must outlast a kill",
}

func TestOnlyTheListedFilesWriteInPlace(t *testing.T) {
	writes := regexp.MustCompile(`\bos\.(WriteFile|Create|CreateTemp|OpenFile|CopyFS|Truncate)\(`)
	var found []string
	require.NoError(t, filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		forTests := strings.HasSuffix(path, "_test.go") || strings.HasSuffix(filepath.Dir(path), "test") || filepath.Dir(path) == "systemtest/rig"
		if err != nil || !strings.HasSuffix(path, ".go") || forTests {
			return err
		}
		text, err := os.ReadFile(path)
		if writes.Match(text) {
			found = append(found, filepath.ToSlash(path))
		}
		return err
	}))
	require.Subset(t, slices.Collect(maps.Keys(directWriters)), found, "use files.Replace, files.Stream or files.ReplaceSet")
}
