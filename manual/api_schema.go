package main

import (
	"fmt"
	"path"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/epochrelay/epochrelay/manual/page"
)

// apiSchema is as much of JSON Schema as the API's description uses.
type apiSchema struct {
	Ref            string `yaml:"$ref"`
	Type           any
	Description    string
	Required, Enum []string
	Properties     map[string]apiSchema
	Items          *apiSchema
	AllOf          []apiSchema    `yaml:"allOf"`
	Others         yaml.Node      `yaml:"additionalProperties"`
	Bounds         map[string]any `yaml:",inline"`
}

func (s apiSchema) kind() string {
	var values apiSchema
	text := strings.ReplaceAll(strings.Trim(fmt.Sprint(s.Type), "[]"), " ", " or ")
	switch {
	case s.Ref != "":
		text = sectionLink(path.Base(s.Ref))
	case s.Enum != nil:
		text = "one of " + page.Code(s.Enum...)
	case s.Items != nil:
		text = strings.Replace(text, "array", "list of "+s.Items.kind(), 1)
	case s.Others.Kind == yaml.MappingNode && s.Others.Decode(&values) == nil:
		text = "object whose values are each " + values.kind()
	case s.AllOf != nil:
		var parts []string
		for _, part := range s.AllOf {
			parts = append(parts, part.kind())
		}
		text = strings.Join(parts, " and ")
	case s.Type == nil:
		text = "any"
	}
	for _, bound := range sortedKeys(s.Bounds) {
		text += fmt.Sprintf(", %s `%v`", bound, s.Bounds[bound])
	}
	return text
}

func (s apiSchema) requiredKind(required bool) string {
	if required {
		return s.kind() + ", required"
	}
	return s.kind()
}

func (s apiSchema) table(column string) page.Block {
	return page.Table([]string{column, "Type", "Meaning"}, s.rows(""))
}

// rows lists the keys, with those of any inner object that has no name of its own.
func (s apiSchema) rows(prefix string) (rows [][]string) {
	for _, part := range s.AllOf {
		rows = append(rows, part.rows(prefix)...)
	}
	if s.Items != nil {
		rows = append(rows, s.Items.rows(prefix+"[]")...)
	}
	for _, key := range sortedKeys(s.Properties) {
		inner, name := s.Properties[key], strings.TrimPrefix(prefix+"."+key, ".")
		rows = append(rows, []string{page.Code(name), inner.requiredKind(slices.Contains(s.Required, key)), inner.Description})
		rows = append(rows, inner.rows(name)...)
	}
	return rows
}
