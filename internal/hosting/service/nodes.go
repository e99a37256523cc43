package service

import (
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Nodes is nodeconfig.Nodes.
func Nodes(p *plan.Plan) []node.ID { return nodeconfig.Nodes(p) }
