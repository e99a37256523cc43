package pagetest

import "github.com/stretchr/testify/require"

// mostStops bounds the places that the Tab key goes through on one page.
const mostStops = 500

// Press presses Tab, Enter, Escape or Space.
func (tab *Tab) Press(key string) {
	tab.t.Helper()
	code := map[string]int{"Tab": 9, "Enter": 13, "Escape": 27, "Space": 32}[key]
	text := map[string]string{"Enter": "\r", "Space": " "}[key]
	if key == "Space" {
		key = text
	}
	tab.call("Input.dispatchKeyEvent", map[string]any{"type": "keyDown", "key": key, "windowsVirtualKeyCode": code, "text": text})
	tab.call("Input.dispatchKeyEvent", map[string]any{"type": "keyUp", "key": key, "windowsVirtualKeyCode": code})
}

// Type replaces the text of the field that has the focus.
func (tab *Tab) Type(text string) {
	tab.t.Helper()
	tab.Eval("document.activeElement.select()")
	tab.call("Input.insertText", map[string]any{"text": text})
}

// Reach waits for the element that an expression gives, and presses Tab until it has the focus.
func (tab *Tab) Reach(element string) {
	tab.t.Helper()
	tab.Await(element)
	for stops := 0; tab.Eval("document.activeElement === ("+element+")") != true; stops++ {
		require.Less(tab.t, stops, mostStops, "the keyboard does not reach %s", element)
		tab.Press("Tab")
	}
}

// Choose reaches an element and presses Enter on it. The key is held back if a redraw has moved the focus meanwhile.
func (tab *Tab) Choose(element string) {
	tab.t.Helper()
	tab.Until("Enter on "+element, func() bool {
		tab.Reach(element)
		tab.Eval(`addEventListener('keydown', e => (window.chosen = document.activeElement === (` + element + `)) || e.preventDefault(), { once: true, capture: true })`)
		tab.Press("Enter")
		return tab.Eval("window.chosen") == true
	})
}

// SaveDownloads has the browser put what it downloads into a folder.
func (tab *Tab) SaveDownloads(dir string) {
	tab.t.Helper()
	tab.call("Page.setDownloadBehavior", map[string]any{"behavior": "allow", "downloadPath": dir})
}
