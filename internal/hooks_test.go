package internal_test

import (
	"debug/elf"
	"fmt"
	"go/ast"
	"go/types"
	"maps"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

var (
	inTestBed = regexp.MustCompile(`^testbed/`)
	// deployed is the code that acts in a node. It leaves out the devices' packages, whose profiles come from files.
	deployed = regexp.MustCompile(`^(protocol/|hosting/(api|daemon|disk|host|keys|memory|nodeconfig|nodelog|record(/\w+)?|scada|service)\.)`)
	// seams are the fields there that only the test bed sets. What they do is the test bed's own code.
	seams = []string{"hosting/api.Drills", "hosting/service.Log", "hosting/service.Started", "hosting/service.Surroundings", "protocol/node.Tables"}
)

// No failure, control or probe of the test bed is in `epochrelay-node`. None can be reached from `epochrelay api`, `scada`,
// `serve`, `agent`, `relay` or `site`.
func TestNoHookIsDeployed(t *testing.T) {
	t.Parallel()
	c, packages := load(t, "./commands", func(string) bool { return true })
	calls := c.calls()

	t.Run("the node program has no function that only tests call", func(t *testing.T) {
		serving := calls.from(append(c.implementations(packages), "", "commands.Main", "commands/cli.NodeRoot")...)
		hooks := func(program string) []string {
			return slices.DeleteFunc(symbols(t, program), func(f string) bool {
				_, declared := calls[f]
				return !declared || serving[f] || !strings.HasPrefix(f, "protocol/") && !strings.HasPrefix(f, "hosting/")
			})
		}
		require.Empty(t, hooks("../cmd/epochrelay-node"), "move each to the test bed. If it needs private state, make it a function and no method")
		require.Subset(t, hooks("../cmd/epochrelay"), []string{"protocol/zone.BoundsOf", "hosting/service.Open"})
	})

	t.Run("no service's command leads to the test bed", func(t *testing.T) {
		leads := func(commands ...string) bool {
			require.Subset(t, slices.Collect(maps.Keys(calls)), commands)
			return slices.ContainsFunc(slices.Collect(maps.Keys(calls.from(commands...))), inTestBed.MatchString)
		}
		require.False(t, leads("commands.Main", "commands.newAPI", "commands.newScada", "commands/cli.NodeRoot"))
		require.True(t, leads("commands.newWorker"))
	})

	t.Run("the test bed sets no switch", func(t *testing.T) {
		require.ElementsMatch(t, seams, c.setOnlyByTheTestBed())
	})
}

// short gives a function one name, whether that comes from the compiler or the linker.
var short = strings.NewReplacer(prefix, "", "(", "", "*", "", ")", "").Replace

func symbols(t *testing.T, program string) (names []string) {
	path := filepath.Join(t.TempDir(), "program")
	said, err := exec.CommandContext(t.Context(), "go", "build", "-buildvcs=false", "-ldflags=-w", "-o", path, program).CombinedOutput()
	require.NoError(t, err, "%s", said)
	file, err := elf.Open(path)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	all, err := file.Symbols()
	require.NoError(t, err)
	for _, s := range all {
		names = append(names, short(s.Name))
	}
	return names
}

// callGraph has the functions that each one names. Under "" are those that a package names as it starts.
type callGraph map[string][]string

func (c *code) calls() callGraph {
	graph, within := callGraph{}, map[*ast.Ident]string{}
	for _, f := range c.functions {
		name := short(c.Defs[f.Name].(*types.Func).FullName())
		graph[name] = nil
		for n := range ast.Preorder(f) {
			if id, is := n.(*ast.Ident); is && f.Name.Name != "init" {
				within[id] = name
			}
		}
	}
	for id, used := range c.Uses {
		if f, is := used.(*types.Func); is && !c.inTestBed(id) {
			graph[within[id]] = append(graph[within[id]], short(f.Origin().FullName()))
		}
	}
	return graph
}

func (c *code) inTestBed(n ast.Node) bool {
	return strings.Contains(c.files.Position(n.Pos()).Filename, "/internal/testbed/")
}

func (g callGraph) from(next ...string) map[string]bool {
	reached := map[string]bool{}
	for ; len(next) > 0; next = next[1:] {
		if f := next[0]; !reached[f] {
			reached[f], next = true, append(next, g[f]...)
		}
	}
	return reached
}

// implementations lists the methods that some interface outside the test bed may call.
func (c *code) implementations(packages []*types.Package) (methods []string) {
	shape := func(f *types.Func) string {
		text := f.Name()
		for _, v := range slices.AppendSeq(slices.Collect(f.Signature().Params().Variables()), f.Signature().Results().Variables()) {
			text += fmt.Sprint(" ", types.Unalias(v.Type()))
		}
		return text
	}
	wanted := map[string]bool{"Error string": true, "Unwrap error": true, "MarshalText []byte error": true}
	note := func(t types.Type) {
		if i, is := t.Underlying().(*types.Interface); is {
			for m := range i.Methods() {
				wanted[shape(m)] = true
			}
		}
	}
	for expr, typed := range c.Types {
		if !c.inTestBed(expr) {
			note(typed.Type)
		}
	}
	for _, p := range packages {
		for _, library := range slices.DeleteFunc(slices.Clone(p.Imports()), func(p *types.Package) bool { return strings.HasPrefix(p.Path(), prefix) }) {
			for _, name := range library.Scope().Names() {
				note(library.Scope().Lookup(name).Type())
			}
		}
	}
	for _, f := range c.functions {
		if method := c.Defs[f.Name].(*types.Func); f.Recv != nil && wanted[shape(method)] {
			methods = append(methods, short(method.FullName()))
		}
	}
	return methods
}

// setOnlyByTheTestBed lists the fields of deployed code that the test bed assigns, and nothing else does.
func (c *code) setOnlyByTheTestBed() (fields []string) {
	set := map[bool]map[string]bool{false: {}, true: {}}
	for _, f := range c.functions {
		for n := range ast.Preorder(f) {
			var targets []ast.Expr
			switch n := n.(type) {
			case *ast.AssignStmt:
				targets = n.Lhs
			case *ast.KeyValueExpr:
				targets = []ast.Expr{n.Key}
			}
			for _, target := range targets {
				id, _ := target.(*ast.Ident)
				if selector, is := target.(*ast.SelectorExpr); is {
					id = selector.Sel
				}
				if v, is := c.Uses[id].(*types.Var); is && v.IsField() {
					set[c.inTestBed(f)][short(v.Pkg().Path()+"."+v.Name())] = true
				}
			}
		}
	}
	return slices.DeleteFunc(slices.Collect(maps.Keys(set[true])), func(field string) bool { return set[false][field] || !deployed.MatchString(field) })
}
