package api_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control"
)

type object = map[string]any

var description = sync.OnceValue(func() (root object) {
	if err := yaml.Unmarshal(api.Description(), &root); err != nil {
		panic(err)
	}
	return root
})

// at follows keys, and any references on the way. It returns nil if there is nothing there.
func at(from any, keys ...string) object {
	here, _ := from.(object)
	if ref, ok := here["$ref"].(string); ok {
		here = at(description(), strings.Split(ref, "/")[1:]...)
	}
	if len(keys) == 0 {
		return here
	}
	return at(here[keys[0]], keys[1:]...)
}

func list(from any) []any {
	items, _ := from.([]any)
	return items
}

func TestTheDescriptionHasExactlyTheRoutes(t *testing.T) {
	var described []string
	for path, item := range at(description(), "paths") {
		for method, value := range at(item) {
			if method == "parameters" {
				continue
			}
			operation, access, query := at(value), any("public"), []string{}
			security, own := operation["security"]
			if !own {
				security = description()["security"]
			}
			for _, need := range list(security) {
				access = list(at(need)["token"])[0]
			}
			for _, parameter := range list(operation["parameters"]) {
				query = append(query, at(parameter)["name"].(string))
			}
			slices.Sort(query)
			described = append(described, fmt.Sprint(strings.ToUpper(method), " ", path, " ", access, " ", query, " ", at(operation, "requestBody") != nil))
		}
	}
	require.ElementsMatch(t, api.Routes(), described)

	var codes []control.Code
	for _, code := range list(at(description(), "components", "schemas", "Failure", "properties", "error", "properties", "code")["enum"]) {
		codes = append(codes, control.Code(code.(string)))
	}
	require.ElementsMatch(t, api.Codes(), codes)
}

var describedPaths = sync.OnceValue(func() map[*regexp.Regexp]any {
	items, parameter := map[*regexp.Regexp]any{}, regexp.MustCompile(`\{\w+\}`)
	for path, item := range at(description(), "paths") {
		items[regexp.MustCompile("^"+parameter.ReplaceAllString(path, "[^/]+")+"$")] = item
	}
	return items
})

// conform checks a JSON answer against the description. A key that it leaves out fails too.
func conform(t testing.TB, request *http.Request, a answer) {
	t.Helper()
	response := at(description(), "components", "responses", "Failure")
	for path, item := range describedPaths() {
		if a.status == http.StatusOK && path.MatchString(request.URL.EscapedPath()) {
			response = at(item, strings.ToLower(request.Method), "responses", "200")
		}
	}
	var value any
	require.NoError(t, json.Unmarshal(a.body, &value))
	match(t, request.URL.Path, at(response, "content", "application/json", "schema"), value)
}

var kinds = map[string]string{"object": "map[string]interface {}", "array": "[]interface {}", "string": "string", "boolean": "bool", "number": "float64", "integer": "float64"}

// match sees every field of every answer, so it looks keys up itself: require.Contains would scan them by reflection.
func match(t testing.TB, where string, schema object, value any) {
	name := schema["type"]
	if nullable := list(name); nullable != nil {
		if name = nullable[0]; value == nil {
			return
		}
	}
	if kinds[fmt.Sprint(name)] != fmt.Sprintf("%T", value) {
		t.Fatalf("%s is %T, and is described as %v", where, value, name)
	}
	if options := list(schema["enum"]); options != nil {
		require.Contains(t, options, value, where)
	}
	for _, item := range list(value) {
		match(t, where+"[]", at(schema, "items"), item)
	}
	properties := object{}
	for _, part := range append(slices.Clone(list(schema["allOf"])), schema) {
		maps.Copy(properties, at(part, "properties"))
		for _, key := range list(at(part)["required"]) {
			if _, has := at(value)[key.(string)]; !has {
				t.Fatalf("%s lacks %q", where, key)
			}
		}
	}
	for key, field := range at(value) {
		if len(properties) > 0 {
			if properties[key] == nil {
				t.Fatalf("%s has %q, which is not described", where, key)
			}
			match(t, where+"."+key, at(properties[key]), field)
		}
	}
}
