package main

import (
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/manual/page"
)

func init() {
	code := func(value string) string { return page.Code(value) }
	withStatus := func(value string) string { return strconv.Itoa(api.StatusOf(reply.Code(value))) + " " + code(value) }
	declare("codes", "Codes in answers",
		page.Text("These are the words that `ctl` and [the API](api.md) use in their answers. They come from "+page.Link(openAPIFile)+"."),
		page.Section("Errors", page.Text("`ctl` exits with 2 after a 4xx, and with 3 after any other failure. After a 504, the order may still take effect."),
			meanings("Failure error code", withStatus)),
		page.Section("Why a feeder has less than was ordered", meanings("Shortfalls code", code)),
		page.Section("Why a relay has no faster group", meanings("Relay why code", code)),
		page.Section("What is wrong with a machine", meanings("Machines machines troubles cause", code)),
		page.Section("Why a machine cannot be stopped", meanings("Stopping zones effect", code)),
		page.Section("Who moved a relay", meanings("Stay moved_by", code)),
		page.Section("Why a period is in doubt", page.Text("A period's `doubt` begins with one of these."), meanings("Period doubt", code)))
}

// codedSchema is the part of a schema that explains its values.
type codedSchema struct {
	Properties map[string]codedSchema
	Items      *codedSchema
	Enum       []string
	Meanings   map[string]string `yaml:"x-enumDescriptions"`
	Beginnings map[string]string `yaml:"x-beginnings"`
}

// meanings tabulates the values of a key, which is named by its schema and the keys that lead to it.
func meanings(keys string, label func(value string) string) page.Block {
	return func(w *page.Writer) {
		var spec struct {
			Components struct{ Schemas map[string]codedSchema }
		}
		if err := yaml.Unmarshal(w.Read(openAPIFile), &spec); err != nil {
			w.Failf("%s: %v", openAPIFile, err)
		}
		schema := codedSchema{Properties: spec.Components.Schemas}
		for key := range strings.FieldsSeq(keys) {
			schema = schema.Properties[key]
			if schema.Items != nil {
				schema = *schema.Items
			}
		}
		var rows [][]string
		for _, texts := range []map[string]string{schema.Meanings, schema.Beginnings} {
			for value, text := range texts {
				rows = append(rows, []string{label(value), text})
			}
		}
		slices.Sort(schema.Enum)
		if len(rows) == 0 || !slices.Equal(schema.Enum, sortedKeys(schema.Meanings)) {
			w.Failf("%s: %s must explain each of its values, and no other", openAPIFile, keys)
		}
		slices.SortFunc(rows, slices.Compare)
		page.Table([]string{"Value", "Meaning"}, rows)(w)
	}
}
