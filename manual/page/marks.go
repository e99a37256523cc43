package page

import (
	"bytes"
	"errors"
	"fmt"
	"go/ast"
	"os"
	"path"
	"path/filepath"
	"strings"
)

// directive marks a doc comment as a row. The page's name and the section's heading follow it.
const directive = "//reference:"

type place struct{ page, section string }

// marks finds the rows of every section, in the order of their files.
func (s *source) marks() (map[place][][]string, error) {
	rows := map[place][][]string{}
	var problems []error
	for _, name := range s.goFiles {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		text, err := os.ReadFile(filepath.Join(s.root, name))
		if bytes.Contains(text, []byte(directive)) {
			err = addMarks(rows, name, text)
		}
		problems = append(problems, err)
	}
	return rows, errors.Join(problems...)
}

func addMarks(rows map[place][][]string, name string, text []byte) error {
	file, err := parse(name, text)
	if err != nil {
		return err
	}
	subjects := subjectsOf(file)
	for _, group := range file.Comments {
		for _, line := range group.List {
			target, marked := strings.CutPrefix(line.Text, directive)
			if !marked {
				continue
			}
			subject, attached := subjects[group]
			if !attached || group.Text() == "" {
				err = errors.Join(err, fmt.Errorf("%s: %q must end the doc comment of a declaration", name, line.Text))
				continue
			}
			page, section, _ := strings.Cut(target, " ")
			paragraphs := strings.Split(group.Text(), "\n\n")
			row := []string{withoutSubject(paragraphs[len(paragraphs)-1], subject), Link(name)}
			rows[place{page, section}] = append(rows[place{page, section}], row)
		}
	}
	return err
}

// Link points from a page to one of the module's files.
func Link(name string) string {
	return fmt.Sprintf("[%s](../../%s)", path.Join(path.Base(path.Dir(name)), path.Base(name)), name)
}

// subjectsOf gives the name that each doc comment describes.
func subjectsOf(file *ast.File) map[*ast.CommentGroup]string {
	subjects := map[*ast.CommentGroup]string{}
	var outer *ast.CommentGroup
	for node := range ast.Preorder(file) {
		switch node := node.(type) {
		case *ast.FuncDecl:
			subjects[node.Doc] = node.Name.Name
		case *ast.GenDecl:
			outer = node.Doc
		case *ast.TypeSpec:
			subjects[node.Doc], subjects[outer], outer = node.Name.Name, node.Name.Name, nil
		case *ast.ValueSpec:
			subjects[node.Doc], subjects[outer], outer = node.Names[0].Name, node.Names[0].Name, nil
		case *ast.Field:
			if len(node.Names) > 0 {
				subjects[node.Doc] = node.Names[0].Name
			}
		}
	}
	return subjects
}
