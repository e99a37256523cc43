package ready

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// CheckAll is Check at each of a deployment's APIs. Any of them may have given an order at the last moment, or may still have the old plan.
func (g *Gate) CheckAll(ctx context.Context, nodes []node.ID, apis []API) (unseen []node.ID, err error) {
	if len(nodes) <= 1 && len(apis) == 1 {
		return g.Check(ctx, apis[0])
	}
	var failures error
	unasked := slices.Clone(nodes)
	for _, api := range apis {
		var utility struct{ Node node.ID }
		if err := api(ctx, "/v1/utility?wait=1ms", &utility); err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		trusted, err := g.checkAt(ctx, utility.Node, api)
		if err != nil {
			return nil, err
		}
		unseen = append(unseen, trusted...)
		unasked = slices.DeleteFunc(unasked, func(id node.ID) bool { return id == utility.Node })
	}
	if len(unasked) == len(nodes) {
		return nil, errors.Join(errors.New("none of the deployment's APIs answers"), failures)
	}
	for _, id := range unasked {
		if !slices.Contains(g.Unseen, id) {
			cause := fmt.Sprintf("the API %s does not answer: give its address too with --api, or else stop it and name it with --unheard", id)
			return nil, &TooEarly{Step: g.Step, Causes: []string{cause}}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(append(unseen, unasked...)))), nil
}

// checkAt is Check at one of several APIs, which must also refuse the orders that the steps cannot bear.
func (g *Gate) checkAt(ctx context.Context, id node.ID, api API) ([]node.ID, error) {
	var progress struct{ Rollout struct{ Taken int } }
	if err := api(ctx, "/v1/rollout", &progress); err != nil {
		return nil, err
	}
	unfenced := g.Step > 1 && g.Needs != Restarted && progress.Rollout.Taken == 0
	if unfenced {
		return nil, &TooEarly{Step: g.Step, Causes: []string{fmt.Sprintf("the API %s does not know that a step has been taken: copy its folder", id)}}
	}
	unseen, err := g.Check(ctx, api)
	if early, ok := errors.AsType[*TooEarly](err); ok {
		for i := range early.Causes {
			early.Causes[i] = fmt.Sprintf("at %s, %s", id, early.Causes[i])
		}
	}
	return unseen, err
}
