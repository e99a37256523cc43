package api

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/users"
	"github.com/epochrelay/epochrelay/internal/physics/grid"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// GridFile has the grid that the plan was made for.
const GridFile = "grid.toml"

// Files lists what the API keeps beside its configuration.
func Files() []string {
	return []string{plan.FileName, GridFile, rolloutFile, gateFile, Read.TokenFile(), Operate.TokenFile(), users.FileName}
}

// Furniture is the text of a grid's file and its plan's. At a large utility each takes a second to make, so all APIs share one.
type Furniture struct{ Grid, Plan []byte }

// FurnitureOf makes the two side by side.
func FurnitureOf(g *grid.Grid, p *plan.Plan) (f Furniture, err error) {
	var making sync.WaitGroup
	var gridErr error
	making.Go(func() { f.Grid, gridErr = g.Stored() })
	f.Plan, err = p.Stored()
	making.Wait()
	return f, errors.Join(gridErr, err)
}

// Furnish writes the files that an API needs. Tokens that are there already are kept.
func (f Furniture) Furnish(dir string) error {
	return errors.Join(
		files.Refresh(filepath.Join(dir, plan.FileName), f.Plan, files.Public), files.Refresh(filepath.Join(dir, GridFile), f.Grid, files.Public),
		makeToken(filepath.Join(dir, Read.TokenFile())), makeToken(filepath.Join(dir, Operate.TokenFile())),
	)
}

// Furnish is Furniture.Furnish, for one API.
func Furnish(dir string, g *grid.Grid, p *plan.Plan) error {
	f, err := FurnitureOf(g, p)
	if err != nil {
		return err
	}
	return f.Furnish(dir)
}

// ReadUtility reads the grid and the plan of the API's folder, which must have that digest.
func ReadUtility(dir, digest string) (*grid.Grid, *plan.Plan, error) {
	planFile := filepath.Join(dir, plan.FileName)
	p, err := plan.Load(planFile)
	if err != nil {
		return nil, nil, err
	}
	if p.Digest != digest {
		return nil, nil, fmt.Errorf("%s is not the plan that the configuration names", planFile)
	}
	g, err := grid.ReadFile(filepath.Join(dir, GridFile))
	if err != nil {
		return nil, nil, err
	}
	if err := p.Fits(g); err != nil {
		return nil, nil, fmt.Errorf("%s does not fit %s: %w", planFile, GridFile, err)
	}
	return g, p, nil
}
