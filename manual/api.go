package main

import (
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/epochrelay/epochrelay/manual/page"
)

const openAPIFile = "internal/hosting/api/openapi.yaml"

func init() {
	declare("api", "The API", page.Text("This is "+page.Link(openAPIFile)+", which a running API serves as `/openapi.yaml`."), func(w *page.Writer) {
		var spec openAPI
		if err := yaml.Unmarshal(w.Read(openAPIFile), &spec); err != nil {
			w.Failf("%s: %v", openAPIFile, err)
		}
		for _, block := range spec.blocks() {
			block(w)
		}
	})
}

type openAPI struct {
	Info     struct{ Description string }
	Security []map[string][]string
	Paths    map[string]struct {
		Parameters []apiParameter
		Methods    map[string]apiOperation `yaml:",inline"`
	}
	Components struct {
		Tokens     map[string]struct{ Description string } `yaml:"securitySchemes"`
		Bodies     map[string]apiBody                      `yaml:"requestBodies"`
		Parameters map[string]apiParameter
		Responses  map[string]apiBody
		Schemas    map[string]apiSchema
	}
}

type apiOperation struct {
	Summary, Description string
	Security             *[]map[string][]string
	Parameters           []apiParameter
	Body                 apiBody `yaml:"requestBody"`
	Responses            map[string]apiBody
}

type apiParameter struct {
	Ref                   string `yaml:"$ref"`
	Name, In, Description string
	Required              bool
	Schema                apiSchema
}

type apiBody struct {
	Ref         string `yaml:"$ref"`
	Description string
	Content     map[string]struct{ Schema apiSchema }
}

func (b apiBody) schema() apiSchema { return b.Content["application/json"].Schema }

// kind lists the forms that the body may take.
func (b apiBody) kind() string {
	var forms []string
	for _, media := range sortedKeys(b.Content) {
		if media == "application/json" {
			forms = append(forms, b.schema().kind())
		} else {
			forms = append(forms, page.Code(media))
		}
	}
	return strings.Join(forms, " or ")
}

func sortedKeys[V any](m map[string]V) []string { return slices.Sorted(maps.Keys(m)) }

func (spec openAPI) blocks() []page.Block {
	var requests, answers, objects []page.Block
	for _, route := range sortedKeys(spec.Paths) {
		item := spec.Paths[route]
		for _, method := range sortedKeys(item.Methods) {
			requests = append(requests, spec.request(strings.ToUpper(method)+" "+route, item.Methods[method], item.Parameters))
		}
	}
	for _, name := range sortedKeys(spec.Components.Responses) {
		answer := spec.Components.Responses[name]
		answers = append(answers, page.Section(name+" answer", page.Text(answer.Description), page.Text("Body: "+answer.kind()), answer.schema().table("Key")))
	}
	for _, name := range sortedKeys(spec.Components.Schemas) {
		schema := spec.Components.Schemas[name]
		objects = append(objects, page.Section(name, page.Text(schema.Description), page.Text("Type: "+schema.kind()), schema.table("Key")))
	}
	return []page.Block{
		page.Text(spec.Info.Description), page.Text("Send a token as `Authorization: Bearer TOKEN`. " + spec.Components.Tokens["token"].Description),
		page.Section("Requests", requests...), page.Section("Common answers", answers...), page.Section("Objects", objects...),
	}
}

func (spec openAPI) request(heading string, op apiOperation, shared []apiParameter) page.Block {
	token := "It needs no token."
	if security := *cmp.Or(op.Security, &spec.Security); len(security) > 0 {
		token = "It needs a token that may " + page.Code(security[0]["token"]...) + "."
	}
	body := op.Body
	if body.Ref != "" {
		body = spec.Components.Bodies[path.Base(body.Ref)]
	}
	blocks := []page.Block{
		page.Text(op.Summary + ". " + token), page.Text(op.Description),
		page.Rows([]string{"Parameter", "In", "Type", "Meaning"}, slices.Concat(shared, op.Parameters), func(p apiParameter) []string {
			if p.Ref != "" {
				p = spec.Components.Parameters[path.Base(p.Ref)]
			}
			return []string{page.Code(p.Name), p.In, p.Schema.requiredKind(p.Required), p.Description}
		}),
	}
	if body.Content != nil {
		blocks = append(blocks, page.Text("Body: "+body.kind()+". "+cmp.Or(body.Description, body.schema().Description)), body.schema().table("Key of the body"))
	}
	blocks = append(blocks, page.Rows([]string{"Status", "Body", "Meaning"}, sortedKeys(op.Responses), func(status string) []string {
		answer := op.Responses[status]
		status = strings.Replace(status, "default", "any other", 1)
		if answer.Ref != "" {
			return []string{status, sectionLink(path.Base(answer.Ref) + " answer"), ""}
		}
		return []string{status, answer.kind(), answer.Description}
	}), op.Responses["200"].schema().table("Key of the answer"))
	return page.Section(page.Code(heading), blocks...)
}

func sectionLink(heading string) string {
	return "[" + heading + "](#" + strings.ToLower(strings.ReplaceAll(heading, " ", "-")) + ")"
}
