package rig

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

// APIFolder has the API's description and its rules for alerts.
const APIFolder = "../../hosting/api/"

type Object = map[string]any

var Description = sync.OnceValue(func() (root Object) {
	text, err := os.ReadFile(APIFolder + "openapi.yaml")
	if err != nil {
		panic(err)
	}
	if err := yaml.Unmarshal(text, &root); err != nil {
		panic(err)
	}
	return root
})

// At follows keys, and any references on the way. It returns nil if there is nothing there.
func At(from any, keys ...string) Object {
	here, _ := from.(Object)
	if ref, ok := here["$ref"].(string); ok {
		here = At(Description(), strings.Split(ref, "/")[1:]...)
	}
	if len(keys) == 0 {
		return here
	}
	return At(here[keys[0]], keys[1:]...)
}

func List(from any) []any {
	items, _ := from.([]any)
	return items
}

// Routes has a line for each route of the description: its method, path, access and query, and whether it takes a body.
// The API's own test holds that these are exactly the routes that it serves.
func Routes() (described []string) {
	for path, item := range At(Description(), "paths") {
		for method, value := range At(item) {
			if method == "parameters" {
				continue
			}
			operation, access, query := At(value), any("public"), []string{}
			security, own := operation["security"]
			if !own {
				security = Description()["security"]
			}
			for _, need := range List(security) {
				access = List(At(need)["token"])[0]
			}
			for _, parameter := range List(operation["parameters"]) {
				query = append(query, At(parameter)["name"].(string))
			}
			slices.Sort(query)
			described = append(described, fmt.Sprint(strings.ToUpper(method), " ", path, " ", access, " ", query, " ", At(operation, "requestBody") != nil))
		}
	}
	slices.Sort(described)
	return described
}

var describedPaths = sync.OnceValue(func() map[*regexp.Regexp]any {
	items, parameter := map[*regexp.Regexp]any{}, regexp.MustCompile(`\{\w+\}`)
	for path, item := range At(Description(), "paths") {
		items[regexp.MustCompile("^"+parameter.ReplaceAllString(path, "[^/]+")+"$")] = item
	}
	return items
})

// conform checks a JSON answer against the description. A key that it leaves out fails too.
func conform(t testing.TB, request *http.Request, a Answer) {
	t.Helper()
	response := At(Description(), "components", "responses", "Failure")
	for path, item := range describedPaths() {
		if a.Status == http.StatusOK && path.MatchString(request.URL.EscapedPath()) {
			response = At(item, strings.ToLower(request.Method), "responses", "200")
		}
	}
	var value any
	require.NoError(t, json.Unmarshal(a.Body, &value))
	match(t, request.URL.Path, At(response, "content", "application/json", "schema"), value)
}

var kinds = map[string]string{"object": "map[string]interface {}", "array": "[]interface {}", "string": "string", "boolean": "bool", "number": "float64", "integer": "float64"}

// match sees every field of every answer, so it looks keys up itself: require.Contains would scan them by reflection.
func match(t testing.TB, where string, schema Object, value any) {
	name := schema["type"]
	if nullable := List(name); nullable != nil {
		if name = nullable[0]; value == nil {
			return
		}
	}
	if kinds[fmt.Sprint(name)] != fmt.Sprintf("%T", value) {
		t.Fatalf("%s is %T, and is described as %v", where, value, name)
	}
	if options := List(schema["enum"]); options != nil {
		require.Contains(t, options, value, where)
	}
	for _, item := range List(value) {
		match(t, where+"[]", At(schema, "items"), item)
	}
	properties := Object{}
	for _, part := range append(slices.Clone(List(schema["allOf"])), schema) {
		maps.Copy(properties, At(part, "properties"))
		for _, key := range List(At(part)["required"]) {
			if _, has := At(value)[key.(string)]; !has {
				t.Fatalf("%s lacks %q", where, key)
			}
		}
	}
	for key, field := range At(value) {
		if len(properties) > 0 {
			if properties[key] == nil {
				t.Fatalf("%s has %q, which is not described", where, key)
			}
			match(t, where+"."+key, At(properties[key]), field)
		}
	}
}
