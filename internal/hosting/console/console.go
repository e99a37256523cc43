// Package console is the live console: one page that reads the API and draws with the study's code.
package console

import (
	"embed"
	"net/http"

	"github.com/epochrelay/epochrelay/internal/planning/page"
	"github.com/epochrelay/epochrelay/internal/planning/studypage"
)

//go:embed *.js console.css
var files embed.FS

func read(names ...string) (text string) {
	for _, name := range names {
		content, _ := files.ReadFile(name) // they are embedded
		text += string(content)
	}
	return text
}

// Page serves the console. It may run only its own script, and talk only to its own origin.
func Page() http.Handler {
	script := studypage.PairScript() + read("client.js", "outcomes.js", "orders.js", "modes.js", "standing.js", "events.js", "others.js", "past.js", "history.js", "audit.js", "abnormal.js", "unprotected.js", "ties.js",
		"rollout.js", "machines.js", "overview.js", "routes.js", "feeder.js", "signon.js", "main.js")
	document, policy := page.Live("epochrelay", read("console.css"), script)
	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "text/html; charset=utf-8")
		w.Header().Set("Content-Security-Policy", policy+"; frame-ancestors 'none'")
		w.Header().Set("Referrer-Policy", "no-referrer")
		_, _ = w.Write(document)
	})
}
