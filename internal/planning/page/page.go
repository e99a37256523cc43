// Package page writes self-contained HTML pages, and holds the script that draws their
// diagrams as inline SVG. Names reach the page only as escaped text or as data.
package page

import (
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	_ "embed" // the script and the style
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"html"
	"strings"

	"github.com/epochrelay/epochrelay/internal/files"
)

var (
	//go:embed style.css
	style string
	//go:embed draw.js
	drawJS string
	//go:embed plot.js
	plotJS string
	//go:embed oneline.js
	onelineJS string
	//go:embed timeline.js
	timelineJS string
	//go:embed tables.js
	tablesJS string
)

// Script defines the drawing functions, for any page that has data to draw.
func Script() string { return drawJS + plotJS + onelineJS + timelineJS }

// Page is a document under construction.
type Page struct {
	title string
	body  strings.Builder
	// data follows the script, so that a page is drawn as soon as what it needs has been read. The long tables' rows come last.
	data       strings.Builder
	longTables [][][]string
}

// New starts a page.
func New(title string) *Page {
	p := &Page{title: title}
	p.element("h1", title)
	return p
}

func (p *Page) element(tag, text string) {
	fmt.Fprintf(&p.body, "<%s>%s</%[1]s>\n", tag, html.EscapeString(text))
}

// Heading starts a section.
func (p *Page) Heading(text string) { p.element("h2", text) }

// Text adds a paragraph.
func (p *Page) Text(text string) { p.element("p", text) }

// Verdict adds a paragraph that stands out as good news or bad.
func (p *Page) Verdict(good bool, text string) {
	fmt.Fprintf(&p.body, "<p class=\"verdict %t\">%s</p>\n", good, html.EscapeString(text))
}

// mostRows are laid out as a page opens. A large utility's changes of mode have tens of thousands.
const mostRows = 500

// Table adds a table whose first row holds the headings, unless that is its only row. A long one shows its first rows, and has a search for the rest.
func (p *Page) Table(rows [][]string) {
	if len(rows) < 2 {
		return
	}
	if count := len(rows) - 1; count > mostRows {
		fmt.Fprintf(&p.body, `<div class="long" data-rows="rows%d"><p class="note">These are the first %d of %d rows.</p>`, len(p.longTables), mostRows, count)
		p.longTables, rows = append(p.longTables, rows), rows[:1+mostRows]
		defer p.body.WriteString("</div>\n")
	}
	p.body.WriteString(`<div class="scroll"><table><thead>`)
	p.row("th", rows[0])
	p.body.WriteString("</thead>")
	for _, row := range rows[1:] {
		p.row("td", row)
	}
	p.body.WriteString("</table></div>\n")
}

func (p *Page) row(cell string, texts []string) {
	p.body.WriteString("<tr>")
	for _, text := range texts {
		p.element(cell, text)
	}
	p.body.WriteString("</tr>")
}

// Slot adds an empty element for the script to fill.
func (p *Page) Slot(id string) {
	fmt.Fprintf(&p.body, "<div id=\"%s\"></div>\n", html.EscapeString(id))
}

// Packed is a value as compressed JSON, which a browser unpacks only when it is asked for.
type Packed []byte

// Pack compresses a value.
func Pack(value any) (Packed, error) {
	var packed bytes.Buffer
	zip := gzip.NewWriter(&packed)
	err := errors.Join(json.NewEncoder(zip).Encode(value), zip.Close())
	return packed.Bytes(), err
}

// Data adds a value that the script gets with load(id).
func (p *Page) Data(id string, value Packed) {
	fmt.Fprintf(&p.data, "<script type=\"text/plain\" id=\"%s\">%s</script>\n", html.EscapeString(id), base64.StdEncoding.EncodeToString(value))
}

// Save writes the page, with a script that runs after the drawing functions are defined.
// The page may run nothing else, and fetch nothing.
func (p *Page) Save(path, script string) error {
	for i, rows := range p.longTables {
		packed, err := Pack(rows)
		if err != nil {
			return err
		}
		p.Data(fmt.Sprint("rows", i), packed)
	}
	p.longTables = nil
	document, _ := assemble(p.title, "", p.body.String(), tablesJS+script, p.data.String(), "'none'")
	return files.Replace(path, document, files.Public)
}

// Live returns an empty page whose script may fetch from the page's own origin, and its content
// security policy.
func Live(title, moreStyle, script string) (document []byte, policy string) {
	return assemble(title, moreStyle, "", script, "", "'self'")
}

func assemble(title, moreStyle, body, script, data, connect string) (document []byte, policy string) {
	script = Script() + script
	digest := sha256.Sum256([]byte(script))
	policy = fmt.Sprintf("default-src 'none'; style-src 'unsafe-inline'; img-src data:; form-action 'none'; connect-src %s; script-src 'sha256-%s'",
		connect, base64.StdEncoding.EncodeToString(digest[:]))
	return fmt.Appendf(nil, `<!doctype html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta http-equiv="Content-Security-Policy" content="%s">
<link rel="icon" href="data:,">
<title>%s</title>
<style>%s</style>
<body>
<noscript>The diagrams on this page need JavaScript.</noscript>
%s<script>%s</script>
%s</html>
`, policy, html.EscapeString(title), style+moreStyle, body, script, data), policy
}
