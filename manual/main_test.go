package main

import (
	"io/fs"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

var repository = os.DirFS("..")

func TestTheGeneratedPagesAreCurrent(t *testing.T) {
	texts, err := generate("..")
	require.NoError(t, err)
	for name, text := range texts {
		if stored, _ := fs.ReadFile(repository, name); string(stored) != text {
			t.Errorf("%s is stale: run `go run ./manual`", name)
		}
	}
	stored, err := fs.Glob(repository, folder+"/*")
	require.NoError(t, err)
	for _, name := range stored {
		if _, generated := texts[name]; !generated {
			t.Errorf("%s is not generated: declare it in manual/, or delete it", name)
		}
	}
}
