package api

import (
	"errors"
	"fmt"
	"path/filepath"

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

// Furnish writes those files. Tokens that are there already are kept.
func Furnish(dir string, g *grid.Grid, p *plan.Plan) error {
	return errors.Join(
		p.Save(filepath.Join(dir, plan.FileName)), g.WriteFile(filepath.Join(dir, GridFile)),
		makeToken(filepath.Join(dir, Read.TokenFile())), makeToken(filepath.Join(dir, Operate.TokenFile())),
	)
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
