package main

import (
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const internal = "github.com/epochrelay/epochrelay/internal/"

// allowed lists all that the program may link. A name that ends in a slash takes in every package below it.
var allowed = []string{
	"commands/cli", "files", "files/", "physics/grid", "physics/protection", "physics/sheet", "planning/plan", "protocol/",
	"hosting/devices/", "hosting/disk", "hosting/host", "hosting/inventory", "hosting/keys", "hosting/memory", "hosting/nodeconfig", "hosting/nodelog",
	"hosting/record", "hosting/record/", "hosting/roles", "hosting/service", "hosting/task",
}

// strangers lists what a program links, directly or not, and may not link here.
func strangers(t *testing.T, program string) (found []string) {
	listed, err := exec.Command("go", "list", "-deps", program).Output()
	require.NoError(t, err)
	for path := range strings.FieldsSeq(string(listed)) {
		name, ours := strings.CutPrefix(path, internal)
		if ours && !slices.ContainsFunc(allowed, func(a string) bool { return name == a || strings.HasSuffix(a, "/") && strings.HasPrefix(name, a) }) {
			found = append(found, name)
		}
	}
	return found
}

func TestNoPlannerImporterOrTestBedIsLinked(t *testing.T) {
	require.Empty(t, strangers(t, "."))
	require.Subset(t, strangers(t, "../epochrelay"), []string{"planning/planner", "physics/importer", "testbed/model", "hosting/api"})
}
