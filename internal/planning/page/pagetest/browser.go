package pagetest

import (
	"encoding/json"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// patience is generous, since these waits are for outcomes and not for speed.
const patience = 30 * time.Second

// Tab is a live page in Chromium, driven over its debugging pipe. A script's exception fails the test.
type Tab struct {
	t        testing.TB
	commands io.Writer
	decoder  *json.Decoder
	session  string
	sent     int
	// loaded names the last document that has loaded.
	loaded   string
	pace     pace
	deadline time.Time
}

// spaced turns the zero that ends each message into a space.
type spaced struct{ io.Reader }

func (s spaced) Read(p []byte) (int, error) {
	n, err := s.Reader.Read(p)
	for i := range p[:n] {
		if p[i] == 0 {
			p[i] = ' '
		}
	}
	return n, err
}

// NewTab starts a browser with an empty tab, or skips the test.
func NewTab(t testing.TB) *Tab {
	cmd := command(t, "--remote-debugging-pipe", "--window-size=1440,900")
	theirIn, commands, err := os.Pipe()
	require.NoError(t, err)
	replies, theirOut, err := os.Pipe()
	require.NoError(t, err)
	// Its children keep this open, so that the test can outlast them all.
	alive, theirAlive, err := os.Pipe()
	require.NoError(t, err)
	// The browser closes by itself when its pipe does, and takes its children with it.
	cmd.ExtraFiles, cmd.Cancel, cmd.WaitDelay = []*os.File{theirIn, theirOut}, commands.Close, patience
	cmd.Stdout = theirAlive
	require.NoError(t, cmd.Start())
	_, _, _ = theirIn.Close(), theirOut.Close(), theirAlive.Close()
	tab := &Tab{t: t, commands: commands}
	tab.decoder = json.NewDecoder(spaced{polled{replies, tab.idle}})
	t.Cleanup(func() {
		tab.deadline = time.Now().Add(2 * patience)
		_, _ = io.Copy(io.Discard, polled{alive, tab.idle})
		_, _, _ = cmd.Wait(), replies.Close(), alive.Close()
	})

	target := tab.call("Target.createTarget", map[string]any{"url": "about:blank"}).TargetID
	tab.session = tab.call("Target.attachToTarget", map[string]any{"targetId": target, "flatten": true}).SessionID
	tab.call("Runtime.enable", nil)
	tab.call("Page.enable", nil)
	tab.call("Page.setLifecycleEventsEnabled", map[string]any{"enabled": true})
	return tab
}

func (tab *Tab) idle(fd int) error {
	if time.Now().After(tab.deadline) {
		return os.ErrDeadlineExceeded
	}
	tab.pace.glanceAt(unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
	return nil
}

type result struct {
	TargetID, SessionID string
	LoaderID, Name      string
	Result              struct{ Value any }
	ExceptionDetails    any
}

func (tab *Tab) call(method string, params any) result {
	tab.t.Helper()
	r, failure := tab.try(method, params)
	require.Nil(tab.t, failure, method)
	return r
}

// try is call for a method that the browser may fail.
func (tab *Tab) try(method string, params any) (_ result, failure any) {
	tab.t.Helper()
	tab.sent++
	text, err := json.Marshal(struct {
		ID      int    `json:"id"`
		Method  string `json:"method"`
		Params  any    `json:"params,omitempty"`
		Session string `json:"sessionId,omitempty"`
	}{tab.sent, method, params, tab.session})
	require.NoError(tab.t, err)
	_, err = tab.commands.Write(append(text, 0))
	require.NoError(tab.t, err)
	tab.deadline = time.Now().Add(2 * patience)
	for {
		var reply struct {
			ID             int
			Result, Params result
			Error          any
		}
		require.NoError(tab.t, tab.decoder.Decode(&reply))
		require.Nil(tab.t, reply.Params.ExceptionDetails, "the page's script failed")
		if reply.Params.Name == "load" {
			tab.loaded = reply.Params.LoaderID
		}
		if reply.ID == tab.sent {
			return reply.Result, reply.Error
		}
	}
}

// Open goes to an address, and waits for its document, so that nothing is asked of the one before.
func (tab *Tab) Open(address string) {
	tab.t.Helper()
	loader := tab.call("Page.navigate", map[string]any{"url": address}).LoaderID
	tab.Until(address+" to load", func() bool {
		tab.call("Page.enable", nil) // to hear its events
		return loader == "" || loader == tab.loaded
	})
}

// Reload loads the page again, and waits for its document as Open does.
func (tab *Tab) Reload() {
	tab.t.Helper()
	before := tab.loaded
	tab.call("Page.reload", nil)
	tab.Until("the page to load again", func() bool {
		tab.call("Page.enable", nil)
		return tab.loaded != before
	})
}

// Eval returns the value of a JavaScript expression, or of its promise.
func (tab *Tab) Eval(expression string) any {
	tab.t.Helper()
	value, failure := tab.evaluate(expression)
	require.Nil(tab.t, failure, expression)
	return value
}

// evaluate gives a failure if the page is left meanwhile.
func (tab *Tab) evaluate(expression string) (value, failure any) {
	tab.t.Helper()
	r, failure := tab.try("Runtime.evaluate", map[string]any{"expression": tab.pace.tell() + expression, "returnByValue": true, "awaitPromise": true})
	require.Nil(tab.t, r.ExceptionDetails, expression)
	return r.Result.Value, failure
}

// Await waits until an expression is true, on this page or one that follows it.
func (tab *Tab) Await(expression string) {
	tab.t.Helper()
	tab.Until(expression, func() bool {
		value, _ := tab.evaluate("Boolean(" + expression + ")")
		return value == true
	})
}

// Until waits for something that the browser does.
func (tab *Tab) Until(what string, done func() bool) {
	tab.t.Helper()
	for start := time.Now(); !done(); tab.pace.glanceAt() {
		if time.Since(start) > patience {
			require.Fail(tab.t, "never true: "+what, tab.Eval("document.body.innerText"))
		}
	}
}

// InZone puts the browser in a time zone.
func (tab *Tab) InZone(name string) {
	tab.t.Helper()
	tab.call("Emulation.setTimezoneOverride", map[string]any{"timezoneId": name})
}

// OnPaper lays the page out as a print does, in the width of A4 less its margins.
func (tab *Tab) OnPaper() {
	tab.t.Helper()
	const pixels = 718
	tab.call("Emulation.setEmulatedMedia", map[string]any{"media": "print"})
	tab.call("Emulation.setDeviceMetricsOverride", map[string]any{"width": pixels, "height": 1000, "deviceScaleFactor": 1, "mobile": false})
}
