package folder

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/epochrelay/epochrelay/internal/files/faulttest"
)

type list struct {
	Version int      `json:"version"`
	Items   []string `json:"items"`
}

const listFile = "list.json"

func recall(dir string) list {
	var stored list
	if !Folder(dir).Recall(slog.Default(), listFile, &stored, &stored.Version, 1) {
		return list{Version: 1}
	}
	return stored
}

func TestNoFailedCallOrKillLosesWhatAnAPIHasStored(t *testing.T) {
	faulttest.Sweep(t, faulttest.Story{
		Prepare: func(dir string) error { return Folder(dir).Store(listFile, list{1, []string{"earlier"}}) },
		Play: func(dir string, say func(string)) {
			for _, item := range []string{"first life", "second life"} {
				stored := recall(dir)
				if stored.Items = append(stored.Items, item); Folder(dir).Store(listFile, stored) == nil {
					say(item)
				}
			}
		},
		Judge: func(dir string, said []string) error {
			if _, err := os.Stat(filepath.Join(dir, listFile+".damaged")); err == nil {
				return fmt.Errorf("%s is called damaged", listFile)
			}
			stored := recall(dir)
			for _, item := range append(said, "earlier") {
				if item != "" && !slices.Contains(stored.Items, item) {
					return fmt.Errorf("%q is not in %q", item, stored.Items)
				}
			}
			return nil
		},
	})
}
