package live

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/audit/diary"
)

// Other clusters' devices run in the same process, and stand still while the runtime waits for one large copy or search.
func TestSecretsAreFoundWithoutHoldingTheLogsInMemory(t *testing.T) {
	const size = 16 << 20
	var written bytes.Buffer
	c := newCluster(Audit{Dir: t.TempDir(), Serve: true})
	c.world = &world{start: time.Now(), out: json.NewEncoder(&written)}
	folder := c.path("deployed", "machines", "field")
	require.NoError(t, os.MkdirAll(folder, 0o755))
	for i := range 4 {
		c.enrol(fmt.Sprint("s", i), filepath.Join(folder, "s.json"))
	}
	secret := func(name string) string { return "the-secret-that-is-in-" + name }
	leaks := map[string]int{"kept.key": 0, "readable.key": 1, "diary.token": 1, "middle.key": 1, "end.key": 1}
	for name := range leaks {
		require.NoError(t, os.WriteFile(filepath.Join(folder, name), []byte(secret(name)+"\n"), 0o600))
	}
	require.NoError(t, os.Chmod(filepath.Join(folder, "readable.key"), 0o644))
	// One lies across the middle, and the last line is torn.
	half := strings.Repeat("a line.\n", size/16-1)
	require.NoError(t, os.WriteFile(c.logOf("s0"), []byte(half+secret("middle.key")+"\n"+half+secret("end.key")), 0o644))
	require.NoError(t, os.WriteFile(c.path(diary.File), []byte(secret("diary.token")), 0o644))

	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	require.NoError(t, c.inspectSecrets())
	runtime.ReadMemStats(&after)

	found := map[string]int{}
	for line := range bytes.Lines(written.Bytes()) {
		var e diary.Entry
		require.NoError(t, json.Unmarshal(line, &e))
		found[filepath.Base(e.Path)] = e.Value
	}
	require.Equal(t, leaks, found)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(size/2))
}
