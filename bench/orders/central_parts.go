package main

import (
	"fmt"
	"slices"
	"strings"
)

// The parts of the play, which -only names.
const (
	orderPart   = "order"
	silencePart = "silence"
	idlePart    = "idle"
	stormPart   = "storm"
	deadPart    = "dead"
	cutOffPart  = "cut-off"
	frozenPart  = "frozen"
	deployPart  = "deploy"
)

var allParts = []string{orderPart, silencePart, idlePart, stormPart, deadPart, cutOffPart, frozenPart, deployPart}

func (c *central) chosenParts() []string {
	if c.only == "" {
		return allParts
	}
	return strings.Split(c.only, ",")
}

func (c *central) plays(part string) bool { return slices.Contains(c.chosenParts(), part) }

func (c *central) checkParts() error {
	for _, part := range c.chosenParts() {
		if !slices.Contains(allParts, part) {
			return fmt.Errorf("%w -only: %q is not one of %s", errFlag, part, strings.Join(allParts, ", "))
		}
	}
	return nil
}
