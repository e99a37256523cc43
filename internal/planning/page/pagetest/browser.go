package pagetest

import (
	"encoding/json"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// patience is generous, since these waits are for outcomes and not for speed.
const patience = 30 * time.Second

// Tab is a live page in Chromium, driven over its debugging pipe. A script's exception fails the test.
type Tab struct {
	t        testing.TB
	commands io.Writer
	replies  *os.File
	decoder  *json.Decoder
	session  string
	sent     int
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
	// The browser closes by itself when its pipe does, and takes its children with it.
	cmd.ExtraFiles, cmd.Cancel, cmd.WaitDelay = []*os.File{theirIn, theirOut}, commands.Close, patience
	cmd.Stderr = io.Discard // so that Wait outlasts every child
	require.NoError(t, cmd.Start())
	_, _ = theirIn.Close(), theirOut.Close()
	t.Cleanup(func() { _, _ = cmd.Wait(), replies.Close() })

	tab := &Tab{t: t, commands: commands, replies: replies, decoder: json.NewDecoder(spaced{replies})}
	target := tab.call("Target.createTarget", map[string]any{"url": "about:blank"}).TargetID
	tab.session = tab.call("Target.attachToTarget", map[string]any{"targetId": target, "flatten": true}).SessionID
	tab.call("Runtime.enable", nil)
	return tab
}

type result struct {
	TargetID, SessionID string
	Result              struct{ Value any }
	ExceptionDetails    any
}

func (tab *Tab) call(method string, params any) result {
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
	require.NoError(tab.t, tab.replies.SetReadDeadline(time.Now().Add(2*patience)))
	for {
		var reply struct {
			ID             int
			Result, Params result
			Error          any
		}
		require.NoError(tab.t, tab.decoder.Decode(&reply))
		require.Nil(tab.t, reply.Params.ExceptionDetails, "the page's script failed")
		if reply.ID == tab.sent {
			require.Nil(tab.t, reply.Error, method)
			return reply.Result
		}
	}
}

// Open goes to an address.
func (tab *Tab) Open(address string) { tab.call("Page.navigate", map[string]any{"url": address}) }

// Eval returns the value of a JavaScript expression, or of its promise.
func (tab *Tab) Eval(expression string) any {
	tab.t.Helper()
	r := tab.call("Runtime.evaluate", map[string]any{"expression": expression, "returnByValue": true, "awaitPromise": true})
	require.Nil(tab.t, r.ExceptionDetails, expression)
	return r.Result.Value
}

// Await waits until an expression is true.
func (tab *Tab) Await(expression string) {
	tab.t.Helper()
	for start := time.Now(); tab.Eval("Boolean("+expression+")") != true; time.Sleep(5 * time.Millisecond) {
		if time.Since(start) > patience {
			require.Fail(tab.t, "never true: "+expression, tab.Eval("document.body.innerText"))
		}
	}
}
