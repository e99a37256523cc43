package internal_test

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheKnownIssuesAreTheTestsThatAreMarkedAsOpen(t *testing.T) {
	var marked, listed []string
	require.NoError(t, filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, 0)
		require.NoError(t, err)
		var test string
		for node := range ast.Preorder(file) {
			switch node := node.(type) {
			case *ast.FuncDecl:
				test = node.Name.Name
			case *ast.SelectorExpr:
				if from, ok := node.X.(*ast.Ident); ok && from.Name == "bugtest" {
					marked = append(marked, test)
				}
			}
		}
		return nil
	}))
	page, err := os.ReadFile("../docs/known-issues.md")
	require.NoError(t, err)
	for _, name := range regexp.MustCompile("`(Test\\w+)`").FindAllStringSubmatch(string(page), -1) {
		listed = append(listed, name[1])
	}
	require.ElementsMatch(t, marked, listed)
}
