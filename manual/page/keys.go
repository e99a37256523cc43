package page

import (
	"cmp"
	"go/ast"
	"go/token"
	"go/types"
	"reflect"
	"slices"
	"strings"
)

// Keys is a table of a struct's keys, such as Keys("physics/grid.Limits", "toml"). Embedded structs are
// included. If keys are named, it has only those, and a name such as "-version" leaves that one out.
// A field's tag `is:"..."` replaces the words for its type. A field that several keys set lists them with spaces between.
func Keys(structure, tag string, keys ...string) Block {
	return func(w *Writer) {
		definition, _ := w.definition(split(structure))
		fields := w.fields(definition, tag)
		var rows [][]string
		for _, row := range w.describe(structure, fields, w.choose(structure, fields, keys)) {
			rows = append(rows, []string{Code(row.words...), strings.Join(slices.Compact(row.kinds), "; "), row.text})
		}
		Table([]string{"Key", "Type", "Meaning"}, rows)(w)
	}
}

// Constants is a table of the constants of a type, such as Constants("Kind", "testbed/scenario.Kind").
// Given a constant's name, it has those in the same parentheses. Values choose among them as for Keys.
func Constants(column, qualified string, values ...string) Block {
	return func(w *Writer) {
		dir, name := split(qualified)
		var constants []entry
		for _, file := range w.Package(dir) {
			for _, decl := range declarations(file, token.CONST) {
				block := literals(decl)
				if !slices.ContainsFunc(block, func(e entry) bool { return e.name == name }) {
					block = slices.DeleteFunc(block, func(e entry) bool { return e.kind != name })
				}
				constants = append(constants, block...)
			}
		}
		var rows [][]string
		for _, row := range w.describe(qualified, constants, w.choose(qualified, constants, values)) {
			rows = append(rows, []string{Code(row.words...), row.text})
		}
		Table([]string{column, "Meaning"}, rows)(w)
	}
}

// literals gives the constants whose values are written out.
func literals(decl *ast.GenDecl) (found []entry) {
	for _, spec := range decl.Specs {
		spec := spec.(*ast.ValueSpec)
		comment := cmp.Or(spec.Doc.Text(), spec.Comment.Text())
		if len(decl.Specs) == 1 {
			comment = cmp.Or(comment, decl.Doc.Text())
		}
		for i, value := range spec.Values {
			if literal, ok := value.(*ast.BasicLit); ok {
				_, kind := typeExpr{Expr: spec.Type, file: &ast.File{}}.named()
				found = append(found, entry{spec.Names[i].Name, cmp.Or(strings.Trim(literal.Value, "\"`"), `""`), kind, comment})
				comment = ""
			}
		}
	}
	return found
}

func (w *Writer) choose(of string, entries []entry, words []string) []entry {
	if len(entries) == 0 {
		w.Failf("%s is not found, or has nothing to list", of)
	}
	only := false
	for _, word := range words {
		word, excepted := strings.CutPrefix(word, "-")
		only = only || !excepted
		if !slices.ContainsFunc(entries, func(e entry) bool { return slices.Contains(strings.Fields(e.word), word) }) {
			w.Failf("%s has no %q", of, word)
		}
	}
	return slices.DeleteFunc(slices.Clone(entries), func(e entry) bool {
		named := slices.ContainsFunc(strings.Fields(e.word), func(word string) bool { return slices.Contains(words, word) })
		return slices.Contains(words, "-"+e.word) || only && !named
	})
}

func (w *Writer) fields(t typeExpr, tag string) (found []entry) {
	structure, ok := t.Expr.(*ast.StructType)
	if !ok {
		if definition, defined := w.definition(t.named()); defined {
			return w.fields(definition, tag)
		}
		return nil
	}
	for _, field := range structure.Fields.List {
		var tags reflect.StructTag
		if field.Tag != nil {
			tags = reflect.StructTag(strings.Trim(field.Tag.Value, "`"))
		}
		key, _, _ := strings.Cut(tags.Get(tag), ",")
		if key == "" && field.Names == nil {
			found = append(found, w.fields(t.part(field.Type), tag)...)
		}
		if key == "" || key == "-" {
			continue
		}
		_, name := t.part(field.Type).named()
		if field.Names != nil {
			name = field.Names[0].Name
		}
		// An outer field hides an embedded one with the same key.
		found = slices.DeleteFunc(found, func(e entry) bool { return e.word == key })
		found = append(found, entry{name, key, cmp.Or(tags.Get("is"), w.kind(t.part(field.Type))), cmp.Or(field.Doc.Text(), field.Comment.Text())})
	}
	if tag == "json" {
		for i := range found {
			found[i].kind = strings.NewReplacer("table", "object", "duration", "nanoseconds").Replace(found[i].kind)
		}
	}
	return found
}

var kinds = map[string]string{
	"string": "string", "bool": "boolean", "int": "integer", "uint": "integer", "byte": "integer", "float": "number",
	"time.Duration": "duration", "time.Time": "time", "[]byte": "string", "netip.Addr": "string", "netip.AddrPort": "string",
}

// kind says in a user's words what a type holds.
func (w *Writer) kind(t typeExpr) string {
	if word, ok := kinds[strings.TrimRight(types.ExprString(t.Expr), "0123456789")]; ok {
		return word
	}
	several := func(inner ast.Expr) string {
		noun, rest, _ := strings.Cut(w.kind(t.part(inner)), " ")
		return strings.TrimSpace(noun + "s " + rest)
	}
	switch e := t.Expr.(type) {
	case *ast.StarExpr:
		return w.kind(t.part(e.X))
	case *ast.ArrayType:
		return "list of " + several(e.Elt)
	case *ast.MapType:
		return "table of " + several(e.Value)
	case *ast.StructType:
		return "table"
	}
	if w.isText(t.named()) {
		return "string"
	}
	if definition, found := w.definition(t.named()); found {
		return w.kind(definition)
	}
	return "value"
}
