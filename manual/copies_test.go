package main

import (
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// Keys and slots keep their sizes, and can change twice in a second.
func TestTheManualsRepeatedCopiesCompareContents(t *testing.T) {
	copies := regexp.MustCompile(`rsync (-\w+) --delete`).FindAllStringSubmatch(read(t, "docs/upkeep.md")+read(t, "docs/deploy.md"), -1)
	require.NotEmpty(t, copies)
	for _, found := range copies {
		require.Contains(t, found[1], "c", found[0])
	}
}
