// Package bugtest marks the test of a bug that is still open.
package bugtest

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
)

// inner names the test that this process was started to run.
const inner = "EPOCHRELAY_OPEN_BUG"

// Open marks a test as expected to fail with the symptom in its output. The test is skipped while
// it does, and fails once it passes or fails otherwise. It runs in a process of its own, so call
// this first: before t.Parallel, and outside any bubble.
func Open(t *testing.T, symptom string) {
	t.Helper()
	if os.Getenv(inner) == t.Name() {
		return
	}
	if err := shows(t.Name(), symptom); err != nil {
		t.Fatal(err)
	}
	t.Skip("known issue: " + symptom)
}

func shows(test, symptom string) error {
	only := "^" + strings.ReplaceAll(regexp.QuoteMeta(test), "/", "$/^") + "$"
	command := exec.Command(os.Args[0], "-test.run="+only, "-test.timeout=10m")
	command.Env = append(os.Environ(), inner+"="+test)
	output, err := command.CombinedOutput()
	if err == nil {
		return errors.New("the bug is gone: remove this mark, and the bug's entry in docs/known-issues.md")
	}
	if !strings.Contains(string(output), symptom) {
		return fmt.Errorf("the test fails without showing %q: %w\n%s", symptom, err, output)
	}
	return nil
}
