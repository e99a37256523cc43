// Package pagetest shows a page to a real browser, for tests.
package pagetest

import (
	"bytes"
	"net/url"
	"os"
	"os/exec"
	"testing"
)

// Available reports whether there is a browser to use. It takes seconds to start, so -short has none.
func Available() bool {
	_, err := exec.LookPath("chromium")
	return err == nil && !testing.Short()
}

// command returns Chromium, kept off the network. It skips the test if there is none.
func command(t testing.TB, more ...string) *exec.Cmd {
	t.Helper()
	if !Available() {
		t.Skip("it needs chromium, and -short=false")
	}
	args := []string{
		"--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking",
		"--disable-component-update", "--disable-sync", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir=" + t.TempDir(),
	}
	if os.Geteuid() == 0 {
		args = append(args, "--no-sandbox") // It will not start as root otherwise.
	}
	return exec.CommandContext(t.Context(), "chromium", append(args, more...)...)
}

// Render returns the document at a path once its script has run, with the choices given after
// the address's #. It skips the test if Chromium is not installed, and fails it if the script does.
func Render(t *testing.T, path string, choices url.Values) string {
	t.Helper()
	address := url.URL{Scheme: "file", Path: path}
	cmd := command(t, "--enable-logging=stderr", "--virtual-time-budget=20000", "--dump-dom", address.String()+"#"+choices.Encode())
	var log bytes.Buffer
	cmd.Stderr = &log
	document, err := cmd.Output()
	if err != nil {
		t.Fatalf("chromium: %v\n%s", err, &log)
	}
	for line := range bytes.Lines(log.Bytes()) {
		if bytes.Contains(line, []byte(":CONSOLE")) {
			t.Errorf("the page complains: %s", line)
		}
	}
	// The script's own source would match what tests look for.
	return string(document[:max(0, bytes.LastIndex(document, []byte("<script>")))])
}
