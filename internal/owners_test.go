package internal_test

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const mostMethods = 50

var (
	// leaderPackages are held to the rules.
	leaderPackages = []string{"protocol/agent", "protocol/zone", "protocol/peer"}
	// valuePackages have types that an owner keeps. To call a method that changes one is to assign it.
	valuePackages = []string{"protocol/switching", "protocol/ledger"}
)

func TestTheLeadersStateHasSmallOwners(t *testing.T) {
	c, packages := loadLeader(t)
	require.Len(t, packages, len(leaderPackages))
	for _, p := range packages {
		require.Empty(t, c.offences(p))
	}
}

func TestEachWayRoundAnOwnerIsNoticed(t *testing.T) {
	const source = `package p
type part struct{ n int }
func (p *part) bump() { p.add() }
func (p *part) add() { p.n++ }
type owner struct{ n int; parts []part; seen map[int]bool }
func (o *owner) reset() { o.n, o.parts[0].n = 0, 0; o.parts[0].bump() }
type other struct{ owner *owner }
func fill(n *int) { *n = 1 }
`
	offences := func(more string) []string {
		c := newCode()
		file, err := parser.ParseFile(c.files, "p.go", source+more, 0)
		require.NoError(t, err)
		return c.offences(c.add(t, "p", nil, file))
	}
	require.Empty(t, offences("func (x *other) f() { x.owner.reset(); copied := x.owner.parts[0]; copied.n = 1 }"))
	for _, statement := range []string{
		"x.owner.n = 1", "x.owner.parts[0].n++", "p := &x.owner.parts[0]; p.n = 1", "n := &x.owner.n; *n = 1", "*x.owner = owner{}",
		"seen := x.owner.seen; seen[0] = true", "clear(x.owner.seen)", "x.owner.parts[0].bump()", "fill(&x.owner.n)",
	} {
		require.Len(t, offences("func (x *other) f() { "+statement+" }"), 1, statement)
	}
	var large strings.Builder
	for i := range mostMethods {
		fmt.Fprintf(&large, "func (large) m%d() {}\n", i)
	}
	require.Empty(t, offences(large.String()+"type large struct{}"))
	require.Len(t, offences(large.String()+"type large struct{ *owner }"), 1, "embedded methods count")
}

// code is some packages, with their types.
type code struct {
	types.Info
	files     *token.FileSet
	functions []*ast.FuncDecl
	// origin is what each local variable was declared as.
	origin map[types.Object]ast.Expr
	// changers are the full names of the methods that change their receivers, and fillers those of the functions that change an argument.
	changers, fillers map[string]bool
}

func newCode() *code {
	return &code{
		Info:  types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Defs: map[*ast.Ident]types.Object{}, Uses: map[*ast.Ident]types.Object{}, Selections: map[*ast.SelectorExpr]*types.Selection{}},
		files: token.NewFileSet(), origin: map[types.Object]ast.Expr{}, changers: map[string]bool{}, fillers: map[string]bool{},
	}
}

func loadLeader(t *testing.T) (*code, []*types.Package) {
	c, all := load(t, "./protocol/agent", func(name string) bool { return slices.Contains(slices.Concat(leaderPackages, valuePackages), name) })
	return c, slices.DeleteFunc(all, func(p *types.Package) bool {
		return !slices.Contains(leaderPackages, strings.TrimPrefix(p.Path(), prefix))
	})
}

// load reads those that are wanted of a package and of the internal ones that it needs.
func load(t *testing.T, root string, wanted func(name string) bool) (c *code, all []*types.Package) {
	listing, err := exec.CommandContext(t.Context(), "go", "list", "-export", "-deps", "-json=ImportPath,Dir,Export,GoFiles", root).Output()
	require.NoError(t, err)
	c, exports := newCode(), map[string]string{}
	imports := importer.ForCompiler(c.files, "gc", func(path string) (io.ReadCloser, error) { return os.Open(exports[path]) })
	for list := json.NewDecoder(strings.NewReader(string(listing))); list.More(); {
		var p struct {
			ImportPath, Dir, Export string
			GoFiles                 []string
		}
		require.NoError(t, list.Decode(&p))
		exports[p.ImportPath] = p.Export
		if name, ours := strings.CutPrefix(p.ImportPath, prefix); !ours || !wanted(name) {
			continue
		}
		var files []*ast.File
		for _, source := range p.GoFiles {
			file, err := parser.ParseFile(c.files, filepath.Join(p.Dir, source), nil, 0)
			require.NoError(t, err)
			files = append(files, file)
		}
		all = append(all, c.add(t, p.ImportPath, imports, files...))
	}
	return c, all
}

// add takes in a package, after those that it imports.
func (c *code) add(t *testing.T, path string, imports types.Importer, files ...*ast.File) *types.Package {
	p, err := (&types.Config{Importer: imports}).Check(path, c.files, files, &c.Info)
	require.NoError(t, err)
	for _, file := range files {
		for n := range ast.Preorder(file) {
			switch n := n.(type) {
			case *ast.FuncDecl:
				c.functions = append(c.functions, n)
			case *ast.AssignStmt:
				for i := 0; n.Tok == token.DEFINE && i < len(n.Rhs); i++ {
					c.origin[c.Defs[n.Lhs[i].(*ast.Ident)]] = n.Rhs[i]
				}
			}
		}
	}
	return p
}

// findChangers fills changers and fillers.
func (c *code) findChangers() {
	for known := -1; known < len(c.changers)+len(c.fillers); {
		known = len(c.changers) + len(c.fillers)
		for _, f := range c.functions {
			method := c.Defs[f.Name].(*types.Func)
			for _, target := range c.targets(f) {
				if _, root := c.trace(target.Expr); root != nil && root == method.Signature().Recv() {
					c.changers[method.FullName()] = true
				} else if v, ok := root.(*types.Var); ok && v.Kind() == types.ParamVar {
					c.fillers[method.FullName()] = true
				}
			}
		}
	}
}

// target is something that a function changes, perhaps by calling its method.
type target struct {
	ast.Expr
	called bool
}

func (c *code) targets(f *ast.FuncDecl) (all []target) {
	for n := range ast.Preorder(f) {
		switch n := n.(type) {
		case *ast.AssignStmt:
			for _, left := range n.Lhs {
				if _, variable := left.(*ast.Ident); !variable {
					all = append(all, target{Expr: left})
				}
			}
		case *ast.IncDecStmt:
			all = append(all, target{Expr: n.X})
		case *ast.CallExpr:
			callee := c.callee(n)
			for i, argument := range n.Args {
				address, unary := argument.(*ast.UnaryExpr)
				if unary && address.Op == token.AND && c.fillers[callee] || i == 0 && slices.Contains([]string{"copy", "clear", "delete"}, types.ExprString(n.Fun)) {
					all = append(all, target{Expr: argument})
				}
			}
			if c.changers[callee] {
				all = append(all, target{n.Fun, true})
			}
		}
	}
	return all
}

// callee is the full name of the function that is called, if it has one.
func (c *code) callee(call *ast.CallExpr) string {
	name, _ := call.Fun.(*ast.Ident)
	if selector, ok := call.Fun.(*ast.SelectorExpr); ok {
		name = selector.Sel
	}
	if f, ok := c.Uses[name].(*types.Func); ok {
		return f.FullName()
	}
	return ""
}

// trace returns the types that an expression reaches into, outermost first, and the variable that it starts from.
func (c *code) trace(e ast.Expr) (path []types.Type, root types.Object) {
	switch e := ast.Unparen(e).(type) {
	case *ast.Ident:
		if origin := c.origin[c.Uses[e]]; origin != nil && shares(c.TypeOf(e)) {
			return c.trace(origin)
		}
		return nil, c.Uses[e]
	case *ast.SelectorExpr:
		path, root = c.trace(e.X)
		if s := c.Selections[e]; s != nil {
			path = append(path, pointee(s.Recv()))
			for _, embedded := range s.Index()[:len(s.Index())-1] {
				path = append(path, pointee(path[len(path)-1].Underlying().(*types.Struct).Field(embedded).Type()))
			}
		}
	case *ast.IndexExpr:
		return c.trace(e.X)
	case *ast.SliceExpr:
		return c.trace(e.X)
	case *ast.StarExpr:
		path, root = c.trace(e.X)
		return append(path, c.TypeOf(e)), root
	case *ast.UnaryExpr:
		return c.trace(e.X)
	}
	return path, root
}

func shares(t types.Type) bool {
	switch t.Underlying().(type) {
	case *types.Pointer, *types.Slice, *types.Map:
		return true
	}
	return false
}

func pointee(t types.Type) types.Type {
	if pointer, ok := t.(*types.Pointer); ok {
		return pointer.Elem()
	}
	return t
}

// holds reports whether one type is another, or has it by value. A pointer only names somebody else's state.
func holds(outer, inner types.Type) bool {
	if types.Identical(outer, inner) {
		return true
	}
	switch outer := outer.Underlying().(type) {
	case *types.Slice:
		return holds(outer.Elem(), inner)
	case *types.Struct:
		return slices.ContainsFunc(slices.Collect(outer.Fields()), func(f *types.Var) bool { return holds(f.Type(), inner) })
	}
	return false
}

// offences lists a package's types that have too many methods, and its changes to a field that neither its type nor that one's holder makes.
func (c *code) offences(p *types.Package) (all []string) {
	c.findChangers()
	var declared []types.Type
	for _, name := range p.Scope().Names() {
		if named, ok := p.Scope().Lookup(name).(*types.TypeName); ok {
			declared = append(declared, named.Type())
		}
	}
	all = crowded(p, mostMethods)
	for _, f := range c.functions {
		receiver := c.Defs[f.Name].(*types.Func).Signature().Recv()
		for _, target := range c.targets(f) {
			path, root := c.trace(target.Expr)
			// Anybody may call an owner's own methods. An owner is a type that no other holds.
			if last := len(path) - 1; target.called && slices.Contains(declared, path[last]) &&
				!slices.ContainsFunc(declared, func(t types.Type) bool { return t != path[last] && holds(t, path[last]) }) {
				continue
			}
			localCopy := root != nil && !shares(root.Type()) && !slices.ContainsFunc(path, func(t types.Type) bool { return !holds(root.Type(), t) })
			path = slices.DeleteFunc(path, func(t types.Type) bool { return !slices.Contains(declared, t) })
			if len(path) == 0 || localCopy || c.fills(target.Expr) {
				continue
			}
			if receiver == nil || !holds(pointee(receiver.Type()), path[len(path)-1]) {
				all = append(all, fmt.Sprintf("%s: %s changes %s", c.files.Position(target.Pos()), f.Name, types.ExprString(target.Expr)))
			}
		}
	}
	return all
}

// fills reports whether an expression is the whole of a value that its function has just made.
func (c *code) fills(e ast.Expr) bool {
	whole, ok := e.(*ast.StarExpr)
	if !ok {
		return false
	}
	variable, _ := whole.X.(*ast.Ident)
	made, ok := c.origin[c.Uses[variable]].(*ast.CallExpr)
	return variable != nil && ok && types.ExprString(made.Fun) == "new"
}
