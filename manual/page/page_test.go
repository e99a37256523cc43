package page_test

import (
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/manual/page"
)

// Sources and pages are written here with ' for a backquote.
const declarations = `package p
type Kind string
const (
	// Open and Shut are positions.
	Open Kind = "open"
	Shut Kind = "shut"
)
type base struct {
	// Name is what <people> call it.
	Name string 'toml:"name"'
}
type File struct {
	base
	// MinA and MaxA bound the current. For a fuse they are equal, and For is 0.
	MinA float64 'toml:"min_a"'
	MaxA *float64 'toml:"max_a,omitempty"'
	For int 'toml:"for" is:"seconds"' // For limits |MaxA|.
	Kinds []Kind 'toml:"kinds"'
	Index int 'toml:"-"'
}
`

func render(t *testing.T, source string, blocks ...page.Block) (string, error) {
	root := t.TempDir()
	require.NoError(t, os.CopyFS(root, fstest.MapFS{"internal/p/p.go": {Data: []byte(strings.ReplaceAll(declarations+source, "'", "`"))}}))
	texts, err := page.Render(root, []page.Page{{Name: "files", Title: "Files", Blocks: blocks}})
	return strings.ReplaceAll(strings.TrimPrefix(texts["files"], page.Notice), "`", "'"), err
}

func TestAPageShowsDeclarationsInAUsersWords(t *testing.T) {
	text, err := render(t, "// Read is not shown.\n//\n// A file may\n// be empty.\n//\n//reference:files Edge cases\nfunc Read() {}\n"+
		"// A key may be left out.\n//reference:files Edge cases\nfunc Omit() {}",
		page.Keys("p.File", "toml", "-kinds"), page.Constants("Kind", "p.Kind"), page.Section("Edge cases"))
	require.NoError(t, err)
	require.Equal(t, `# Files

| Key | Type | Meaning |
|---|---|---|
| 'name' | string | What &lt;people> call it. |
| 'min_a', 'max_a' | number | 'min_a' and 'max_a' bound the current. For a fuse they are equal, and 'for' is 0. |
| 'for' | seconds | Limits \|'max_a'\|. |

| Kind | Meaning |
|---|---|
| 'open', 'shut' | 'open' and 'shut' are positions. |

## Edge cases

| Rule | Source |
|---|---|
| A file may be empty. | [p/p.go](../../internal/p/p.go) |
| A key may be left out. | [p/p.go](../../internal/p/p.go) |
`, text)
}

func TestWhatAPageWouldLeaveOutIsAnError(t *testing.T) {
	for want, block := range map[string]page.Block{
		"Kinds (kinds) has no doc comment": page.Keys("p.File", "toml"),
		`p.File has no "gone"`:             page.Keys("p.File", "toml", "name", "gone"),
		"p.Gone is not found":              page.Keys("p.Gone", "toml"),
		"p.Lost is not found":              page.Constants("Kind", "p.Lost"),
		`the section "Cases" is empty`:     page.Section("Cases"),
	} {
		_, err := render(t, "", block)
		require.ErrorContains(t, err, want)
	}
	for want, source := range map[string]string{
		`no page "fils"`:           "// A rule.\n//reference:fils Files\nfunc f() {}",
		`with a section "Cases"`:   "// A rule.\n//reference:files Cases\nfunc f() {}",
		"must end the doc comment": "func f() {\n// A rule.\n//reference:files Files\n}",
	} {
		_, err := render(t, source, page.Text("Text."))
		require.ErrorContains(t, err, want)
	}
}

func TestAMapsEntriesComeWithTheirComments(t *testing.T) {
	var found []page.Element
	_, err := render(t, "func f() {\n_ = []string{\"no map\"}\n_ = map[string]string{\n// It is first.\n\"a\": 'x y',\n\"b\": \"z\",\n}\n}",
		page.Text("Text."), func(w *page.Writer) { found = w.Elements("internal/p/p.go", "f") })
	require.Equal(t, []page.Element{{Key: "a", Comment: "It is first.\n", Words: []string{"x", "y"}}}, found)
	require.ErrorContains(t, err, "the entry [b] of f has no comment")
}

func TestASortedSectionIgnoresTheOrderOfDeclarations(t *testing.T) {
	text, err := render(t, "// Step 2.\n//reference:files Steps\nfunc a() {}\n// Step 1.\n//reference:files Steps\nfunc b() {}", page.Sorted("Steps"))
	require.NoError(t, err)
	require.Regexp(t, `(?s)Step 1.*Step 2`, text)
}

func TestNotesEndTheirSectionAndATestsCommentIsNotTaken(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.CopyFS(root, fstest.MapFS{
		"internal/p/p_test.go":   {Data: []byte("package p\n// A test's rule.\n//reference:files Limits\nfunc TestIt() {}")},
		"manual/notes/files.txt": {Data: []byte("## Limits\n\n- A line may have 64 KiB.\n\n## Gone\n\n- A fact.\n")},
	}))
	texts, err := page.Render(root, []page.Page{{Name: "files", Title: "Files", Blocks: []page.Block{page.Section("Limits")}}})
	require.Equal(t, page.Notice+"# Files\n\n## Limits\n\n- A line may have 64 KiB.\n", texts["files"])
	require.EqualError(t, err, `manual/notes/files.txt: there is no page "files" with a section "Gone"`)
}
