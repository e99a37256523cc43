package main

import (
	"embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// frozen has the plans of the lines at their own sizes, as 0c0f3fb made them. So a change to the planner moves no figure.
//
//go:embed plans
var frozen embed.FS

func (u utility) planName(grid int) string {
	return fmt.Sprint(u.name, "-", u.feeders, "-", grid, "-", plan.FileName)
}

// thaw writes the frozen plan that has a path's name. Other sizes have none.
func thaw(path string) error {
	content, err := frozen.ReadFile("plans/" + filepath.Base(path))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(err, os.WriteFile(path, content, 0o600))
}
