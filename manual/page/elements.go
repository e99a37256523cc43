package page

import (
	"go/ast"
	"go/token"
	"slices"
	"strings"
)

// Element is an entry of a map literal, with the comment above it and the words of the strings in its value.
type Element struct {
	Key, Comment string
	Words        []string
}

// Elements gives the entries of the first map literal in a function or a variable of a file.
func (w *Writer) Elements(name, declared string) (found []Element) {
	file, decl := w.declaration(name, declared)
	for node := range ast.Preorder(decl) {
		literal, ok := node.(*ast.CompositeLit)
		if !ok || !slices.ContainsFunc(literal.Elts, isKeyed) {
			continue
		}
		after := literal.Lbrace
		for _, element := range literal.Elts {
			pair := element.(*ast.KeyValueExpr)
			above := slices.IndexFunc(file.Comments, func(c *ast.CommentGroup) bool { return after < c.Pos() && c.End() < element.Pos() })
			after = element.End()
			if above < 0 {
				w.Failf("%s: the entry %s of %s has no comment", name, stringWords(pair.Key), declared)
				continue
			}
			found = append(found, Element{strings.Join(stringWords(pair.Key), " "), file.Comments[above].Text(), stringWords(pair.Value)})
		}
		return found
	}
	w.Failf("%s: %s has no map literal", name, declared)
	return nil
}

func isKeyed(element ast.Expr) bool {
	_, keyed := element.(*ast.KeyValueExpr)
	return keyed
}

// Words gives those of the strings in a function or a variable of a file.
func (w *Writer) Words(name, declared string) []string {
	_, decl := w.declaration(name, declared)
	return stringWords(decl)
}

// declaration is empty if the file has none of that name.
func (w *Writer) declaration(name, declared string) (*ast.File, ast.Node) {
	file, err := parse(name, w.Read(name))
	if err != nil {
		w.Failf("%v", err)
		return file, &ast.BadDecl{}
	}
	for node := range ast.Preorder(file) {
		function, isFunction := node.(*ast.FuncDecl)
		value, isValue := node.(*ast.ValueSpec)
		if isFunction && function.Name.Name == declared || isValue && value.Names[0].Name == declared {
			return file, node
		}
	}
	w.Failf("%s does not declare %s", name, declared)
	return file, &ast.BadDecl{}
}

func stringWords(root ast.Node) (words []string) {
	for node := range ast.Preorder(root) {
		if literal, ok := node.(*ast.BasicLit); ok && literal.Kind == token.STRING {
			words = append(words, strings.Fields(strings.Trim(literal.Value, "\"`"))...)
		}
	}
	return words
}
