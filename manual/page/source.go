package page

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"strings"
)

const module = "github.com/epochrelay/epochrelay/"

// source parses the module's packages as they are asked for.
type source struct {
	root     string
	goFiles  []string
	packages map[string][]*ast.File
}

func newSource(root string) (*source, error) {
	found, err := Files(root, ".go")
	return &source{root: root, goFiles: found, packages: map[string][]*ast.File{}}, err
}

// Files lists the module's own files whose names end in a suffix, relative to root.
func Files(root, suffix string) (found []string, err error) {
	err = fs.WalkDir(os.DirFS(root), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		installed := name == ".git" || name == ".tools" || entry.Name() == "node_modules"
		built := name == "bin" || name == "dist" || name == "out"
		if entry.IsDir() && (installed || built) {
			return fs.SkipDir
		}
		if strings.HasSuffix(name, suffix) {
			found = append(found, name)
		}
		return nil
	})
	return found, err
}

// Read gives the content of one of the module's files.
func (w *Writer) Read(name string) []byte {
	text, err := os.ReadFile(filepath.Join(w.root, name))
	if err != nil {
		w.Failf("%v", err)
	}
	return text
}

// Package gives a package's files, without its tests. Dir is relative to the module.
func (w *Writer) Package(dir string) []*ast.File {
	if files, parsed := w.packages[dir]; parsed {
		return files
	}
	for _, name := range w.goFiles {
		if path.Dir(name) != dir || strings.HasSuffix(name, "_test.go") {
			continue
		}
		if file, err := parse(name, w.Read(name)); err != nil {
			w.Failf("%v", err)
		} else {
			w.packages[dir] = append(w.packages[dir], file)
		}
	}
	return w.packages[dir]
}

func parse(name string, text []byte) (*ast.File, error) {
	return parser.ParseFile(token.NewFileSet(), name, text, parser.ParseComments|parser.SkipObjectResolution)
}

// split reads a name such as "physics/grid.Limits", which is under internal/.
func split(qualified string) (dir, name string) {
	dir, name, _ = strings.Cut(qualified, ".")
	if outside, ok := strings.CutPrefix(dir, "/"); ok {
		return outside, name
	}
	return "internal/" + dir, name
}

// typeExpr is a type as it is written, with the file whose imports it uses.
type typeExpr struct {
	ast.Expr
	dir  string
	file *ast.File
}

func (t typeExpr) part(inner ast.Expr) typeExpr { return typeExpr{inner, t.dir, t.file} }

// named gives the package and name of a named type. The package is empty if it is not the module's.
func (t typeExpr) named() (dir, name string) {
	switch e := t.Expr.(type) {
	case *ast.StarExpr:
		return t.part(e.X).named()
	case *ast.IndexExpr:
		return t.part(e.X).named()
	case *ast.Ident:
		return t.dir, e.Name
	case *ast.SelectorExpr:
		for _, spec := range t.file.Imports {
			imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module)
			if qualifier := fmt.Sprint(e.X); ours && (spec.Name.String() == qualifier || path.Base(imported) == qualifier) {
				return imported, e.Sel.Name
			}
		}
	}
	return "", ""
}

func (w *Writer) definition(dir, name string) (typeExpr, bool) {
	for _, file := range w.Package(dir) {
		for _, decl := range declarations(file, token.TYPE) {
			for _, spec := range decl.Specs {
				if spec := spec.(*ast.TypeSpec); spec.Name.Name == name {
					return typeExpr{spec.Type, dir, file}, true
				}
			}
		}
	}
	return typeExpr{}, false
}

// isText reports whether a type encodes itself as text.
func (w *Writer) isText(dir, name string) bool {
	for _, file := range w.Package(dir) {
		for _, decl := range file.Decls {
			method, ok := decl.(*ast.FuncDecl)
			if !ok || method.Recv == nil || !strings.HasSuffix(method.Name.Name, "arshalText") {
				continue
			}
			if _, receiver := (typeExpr{Expr: method.Recv.List[0].Type}).named(); receiver == name {
				return true
			}
		}
	}
	return false
}

func declarations(file *ast.File, kind token.Token) (found []*ast.GenDecl) {
	for _, decl := range file.Decls {
		if decl, ok := decl.(*ast.GenDecl); ok && decl.Tok == kind {
			found = append(found, decl)
		}
	}
	return found
}
