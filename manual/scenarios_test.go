package main

import (
	"io/fs"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// found gives the words that a pattern's group matches in some files, other than tests.
func found(t *testing.T, glob, pattern string) (words []string) {
	names, err := fs.Glob(repository, glob)
	require.NoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, "_test.go") {
			continue
		}
		for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(read(t, name), -1) {
			words = append(words, strings.Fields(match[1])...)
		}
	}
	require.NotEmpty(t, words)
	return words
}

func read(t *testing.T, name string) string {
	text, err := fs.ReadFile(repository, name)
	require.NoError(t, err)
	return string(text)
}

const shownWord = "`(\\w+)`"

// A scenario's reader names its keys itself, so the tags could part from it.
func TestTheScenarioPageHasTheKeysThatAreRead(t *testing.T) {
	const reader = "internal/testbed/scenario/*.go"
	keys := found(t, reader, `(?:\(t, |\bt\.\w+\(|share\()"(\w+)"`)
	require.Subset(t, found(t, folder+"/scenarios.md", shownWord), keys)
	require.Subset(t, keys, found(t, reader, `key:"([\w ]+)"`))
}

func TestEveryKindOfEventAndOfRecordIsShown(t *testing.T) {
	for name, source := range map[string]string{"scenarios": "scenario", "history": "history"} {
		require.Subset(t, found(t, folder+"/"+name+".md", shownWord), found(t, "internal/testbed/"+source+"/*.go", `Kind += "(\w+)"`))
	}
}
