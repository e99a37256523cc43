package main

import (
	"fmt"
	"io/fs"
	"net/url"
	"path"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

func TestTheWrittenManualIsShortEnoughToRead(t *testing.T) {
	words := func(name string) int { return len(strings.Fields(read(t, name))) }
	names, err := fs.Glob(repository, "docs/*.md")
	require.NoError(t, err)
	require.NotEmpty(t, names)
	total := 0
	for _, name := range append(names, "README.md", "DEVELOPERS.md") {
		// A limit on length must never be a reason to leave a bug unlisted.
		if name != "docs/known-issues.md" {
			total += words(name)
		}
	}
	require.LessOrEqual(t, total, 35_000, "move what is only looked up into the reference")
	require.LessOrEqual(t, words("README.md"), 600)
}

func TestEveryRelativeLinkResolves(t *testing.T) {
	documents := map[string]document{}
	for _, name := range filesEnding(t, ".md") {
		documents[name] = parseMarkdown(t, read(t, name))
	}
	for _, name := range sortedKeys(documents) {
		for _, link := range documents[name].links {
			address, err := url.Parse(link)
			require.NoError(t, err, name)
			if address.IsAbs() {
				continue
			}
			target := name
			if address.Path != "" {
				target = path.Join(path.Dir(name), address.Path)
			}
			if _, err := fs.Stat(repository, target); err != nil {
				t.Errorf("%s: %s: there is no such file", name, link)
			} else if address.Fragment != "" && !documents[target].anchors[address.Fragment] {
				t.Errorf("%s: %s: there is no such heading", name, link)
			}
		}
	}
}

func TestLinksAndAnchorsAreFoundOutsideCode(t *testing.T) {
	d := parseMarkdown(t, "# A site's `max_a`\n## [Twice](a.md)\n## Twice\n![b](b.png) `[c](c.md)`\n```sh\n# d [e](e.md)\n```\n")
	require.Equal(t, document{links: []string{"a.md", "b.png"}, anchors: map[string]bool{"a-sites-max_a": true, "twice": true, "twice-1": true}}, d)
}

type document struct {
	links   []string
	anchors map[string]bool
}

func parseMarkdown(t *testing.T, markdown string) document {
	d, source, words := document{anchors: map[string]bool{}}, []byte(markdown), ""
	tree := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	require.NoError(t, ast.Walk(tree, func(node ast.Node, entering bool) (ast.WalkStatus, error) {
		if entering {
			if node.Type() == ast.TypeBlock {
				words = ""
			}
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Text:
			words += string(node.Value(source))
		case *ast.Heading:
			d.addAnchor(words)
		case *ast.Link:
			d.links = append(d.links, string(node.Destination))
		case *ast.Image:
			d.links = append(d.links, string(node.Destination))
		}
		return ast.WalkContinue, nil
	}))
	return d
}

var punctuation = regexp.MustCompile(`[^\pL\pN_ -]`)

// addAnchor names a heading as GitHub does, which is not as goldmark would.
func (d document) addAnchor(heading string) {
	first := strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading), ""), " ", "-")
	anchor := first
	for n := 1; d.anchors[anchor]; n++ {
		anchor = fmt.Sprintf("%s-%d", first, n)
	}
	d.anchors[anchor] = true
}
