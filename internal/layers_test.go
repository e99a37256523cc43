package internal_test

import (
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const prefix = "github.com/epochrelay/epochrelay/internal/"

// layers may each import themselves and those before. So the product never imports the test
// bed, which only the commands wire in.
var layers = []string{"files", "physics", "planning", "protocol", "hosting", "testbed", "commands", "systemtest"}

// eachImport visits the imports of every source file that is not a test.
func eachImport(t *testing.T, visit func(file, imported string)) { eachImportOf(t, false, visit) }

func eachImportOf(t *testing.T, tests bool, visit func(file, imported string)) {
	require.NoError(t, filepath.WalkDir(".", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") != tests {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ImportsOnly)
		require.NoError(t, err)
		for _, spec := range file.Imports {
			visit(filepath.ToSlash(path), strings.Trim(spec.Path.Value, `"`))
		}
		return nil
	}))
}

func layer(t *testing.T, path string) int {
	name, _, _ := strings.Cut(path, "/")
	require.Contains(t, layers, name, "%s is in no layer", path)
	return slices.Index(layers, name)
}

func TestImportsRunOneWay(t *testing.T) {
	eachImport(t, func(file, imported string) {
		if inner, ours := strings.CutPrefix(imported, prefix); ours && layer(t, inner) > layer(t, file) {
			t.Errorf("%s imports %s, from a later layer", file, inner)
		}
	})
}

func TestTheProtocolDoesNoIO(t *testing.T) {
	eachImport(t, func(file, imported string) {
		root, _, _ := strings.Cut(imported, "/")
		if strings.HasPrefix(file, "protocol/") && slices.Contains([]string{"os", "net", "sync", "syscall", "context"}, root) {
			t.Errorf("%s imports %s", file, imported)
		}
	})
}

func TestTheJudgesShareNoCoordinationLogic(t *testing.T) {
	eachImport(t, func(file, imported string) {
		judge := strings.HasPrefix(file, "testbed/check/") || strings.HasPrefix(file, "testbed/truegrid/")
		for _, judged := range []string{"planning/planner", "protocol/agent", "protocol/zone", "protocol/peer", "protocol/switching", "protocol/replica", "protocol/durable"} {
			if judge && strings.HasPrefix(imported, prefix+judged) {
				t.Errorf("%s imports %s", file, judged)
			}
		}
	})
}

func TestEveryPropertyTestHasAFixedSeed(t *testing.T) {
	importers := map[string][]string{}
	eachImportOf(t, true, func(file, imported string) { importers[imported] = append(importers[imported], file) })
	require.NotEmpty(t, importers["pgregory.net/rapid"])
	require.Subset(t, importers[prefix+"files/seedtest"], importers["pgregory.net/rapid"])
}

func TestTheLeadersDecisionsKnowNoRaft(t *testing.T) {
	eachImport(t, func(file, imported string) {
		decides := strings.HasPrefix(file, "protocol/zone/") || strings.HasPrefix(file, "protocol/peer/")
		if decides && (imported == prefix+"protocol/replica" || strings.HasPrefix(imported, "go.etcd.io/raft")) {
			t.Errorf("%s imports %s", file, imported)
		}
	})
}
