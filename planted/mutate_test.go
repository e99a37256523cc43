package planted_test

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Mutation finds the conditions that no test needs. It is off since it takes hours of processor time, and since
// a person must judge each survivor. Run it after changing these files. journal/mutants.md explains today's.
var mutate = flag.Bool("mutate", false, "take each condition out of the safety rules in turn, and list those that nothing misses")

// safetyRules are the files, under internal/protocol, that say when a relay may move and a switch may close.
var safetyRules = []string{
	"switching/rule.go", "switching/zone.go", "switching/change.go", "switching/release.go", "switching/find.go",
	"zone/switches.go", "relay/lease.go",
}

var mutantSeeds = flag.Int("mutant-seeds", 1500, "how many seeds of the search a mutant gets once the tests have let it pass")

// mutant is a condition that is taken out: a term of a conjunction is made true, and any other false.
type mutant struct {
	file, function, text string
	from, to             int
	becomes              bool
}

func (m mutant) String() string {
	return fmt.Sprintf("%s, %s: `%s` is %t", m.file, m.function, m.text, m.becomes)
}

// mutantsOf lists those of a file's source.
func mutantsOf(t *testing.T, file, source string) (all []mutant) {
	parsed, err := parser.ParseFile(token.NewFileSet(), file, source, 0)
	require.NoError(t, err)
	var function string
	add := func(becomes bool, terms ...ast.Expr) {
		for _, term := range terms {
			if _, compound := logical(term); !compound {
				from, to := int(term.Pos()-parsed.FileStart), int(term.End()-parsed.FileStart)
				all = append(all, mutant{file, function, strings.Join(strings.Fields(source[from:to]), " "), from, to, becomes})
			}
		}
	}
	ast.Inspect(parsed, func(n ast.Node) bool {
		switch n := n.(type) {
		case *ast.FuncDecl:
			function = n.Name.Name
		case *ast.CallExpr:
			return !strings.HasPrefix(source[n.Pos()-parsed.FileStart:], "node.Assert(")
		case *ast.IfStmt:
			add(false, n.Cond)
		case *ast.SwitchStmt:
			for _, clause := range n.Body.List {
				if n.Tag == nil {
					add(false, clause.(*ast.CaseClause).List...)
				}
			}
		case *ast.BinaryExpr:
			if both, compound := logical(n); compound {
				add(both.Op == token.LAND, both.X, both.Y)
			}
		}
		return true
	})
	return all
}

func logical(e ast.Expr) (*ast.BinaryExpr, bool) {
	both, ok := ast.Unparen(e).(*ast.BinaryExpr)
	return both, ok && (both.Op == token.LAND || both.Op == token.LOR)
}

// switched returns the source with every mutant in it, each behind its number, so that one build serves them all.
func switched(source string, mutants []mutant, first int) string {
	type insertion struct {
		at   int
		text string
	}
	var insertions []insertion
	for i, m := range mutants {
		guard := fmt.Sprintf(`(mutant != "%d" && (`, first+i)
		if m.becomes {
			guard = fmt.Sprintf(`(mutant == "%d" || (`, first+i)
		}
		insertions = append(insertions, insertion{m.from, guard}, insertion{m.to, "))"})
	}
	slices.SortStableFunc(insertions, func(a, b insertion) int { return cmp.Compare(a.at, b.at) })
	for _, i := range slices.Backward(insertions) {
		source = source[:i.at] + i.text + source[i.at:]
	}
	return source
}

// allMutants returns them in the order of their numbers, and the flag that builds them in.
func allMutants(t *testing.T) (all []mutant, overlay string) {
	dir, replace := t.TempDir(), map[string]string{}
	put := func(file, text string) {
		name, err := filepath.Abs(filepath.Join("..", "internal", "protocol", file))
		require.NoError(t, err)
		replace[name] = filepath.Join(dir, strings.ReplaceAll(file, "/", "_"))
		require.NoError(t, os.WriteFile(replace[name], []byte(text), 0o600))
	}
	for _, file := range safetyRules {
		source, err := os.ReadFile(filepath.Join("..", "internal", "protocol", file))
		require.NoError(t, err)
		own := mutantsOf(t, file, string(source))
		put(file, switched(string(source), own, len(all)))
		put(path.Dir(file)+"/mutant.go", fmt.Sprintf("package %s\nimport \"os\"\nvar mutant = os.Getenv(\"MUTANT\")\n", path.Dir(file)))
		all = append(all, own...)
	}
	return all, overlayOf(t, dir, replace)
}

func TestEachConditionBecomesAMutant(t *testing.T) {
	const source = "package p\nfunc f() bool {\nif a {\n}\nreturn b && (c || d)\n}"
	require.Equal(t, "package p\nfunc f() bool {\nif (mutant != \"0\" && (a)) {\n}\n"+
		`return (mutant == "1" || (b)) && ((mutant != "2" && (c)) || (mutant != "3" && (d)))`+"\n}", switched(source, mutantsOf(t, "p.go", source), 0))
}

// `go test ./planted -mutate -run Mutants -v -timeout 3h` takes out each condition of the safety rules in turn.
// `journal/mutants.md` gives a reason for each that no test misses.
func TestMutants(t *testing.T) {
	mutants, overlay := allMutants(t)
	if !*mutate {
		t.SkipNow()
	}
	dir := t.TempDir()
	output, err := goCommand(t, "test", overlay, "-vet=off", "-c", "-o", dir+"/", "./internal/protocol/...")
	require.NoError(t, err, output)
	var judges [][]string // each has its folder, its program and that one's arguments
	for _, folder := range []string{"protocol/switching", "protocol/relay", "protocol/zone", "protocol"} {
		judges = append(judges, []string{"../internal/" + folder, filepath.Join(dir, path.Base(folder)+".test"), "-test.failfast", "-test.skip=Stories"})
	}
	passes := func(t *testing.T, number int, judge []string, limit time.Duration) (string, bool) {
		ctx, cancel := context.WithTimeout(t.Context(), limit)
		defer cancel()
		command := exec.CommandContext(ctx, judge[1], judge[2:]...)
		command.Dir, command.Env = judge[0], append(os.Environ(), fmt.Sprint("MUTANT=", number))
		said, err := command.CombinedOutput()
		return string(said), err == nil
	}
	for _, judge := range judges {
		said, passed := passes(t, -1, judge, time.Hour)
		require.True(t, passed, "the tests fail with no mutant: %s", said)
	}
	search := []string{".", buildWith(t, "./planted/hunt", overlay), `-breaks=\w+`, fmt.Sprint("-seeds=", *mutantSeeds)}
	for number, m := range mutants {
		t.Run(fmt.Sprint(number), func(t *testing.T) {
			t.Parallel()
			for _, judge := range judges {
				if _, passed := passes(t, number, judge, 2*time.Minute); !passed {
					t.Log("killed by a test:", m)
					return
				}
			}
			if said, found := passes(t, number, search, time.Hour); found {
				t.Logf("killed by the search: %s: %.160q", m, said)
			} else {
				t.Log("SURVIVES:", m)
			}
		})
	}
}
