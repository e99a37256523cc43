package ready

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// CheckAll is Check at each of a deployment's APIs. Any of them may have given an order at the last moment, or may still have the old plan.
func (g *Gate) CheckAll(ctx context.Context, nodes []node.ID, apis []API) (found Findings, err error) {
	if len(nodes) <= 1 && len(apis) == 1 {
		return g.Check(ctx, apis[0])
	}
	var failures error
	found.Fences = map[node.ID][]int{}
	unasked := slices.Clone(nodes)
	for _, api := range apis {
		var utility struct{ Node node.ID }
		if err := api(ctx, "/v1/utility?wait=1ms", &utility); err != nil {
			failures = errors.Join(failures, err)
			continue
		}
		there, err := g.checkAt(ctx, utility.Node, api)
		maps.Copy(found.Fences, there.Fences)
		if err != nil {
			return found, err
		}
		found.Unseen = append(found.Unseen, there.Unseen...)
		unasked = slices.DeleteFunc(unasked, func(id node.ID) bool { return id == utility.Node })
	}
	if len(unasked) == len(nodes) {
		return found, errors.Join(errors.New("none of the deployment's APIs answers"), failures)
	}
	for _, id := range unasked {
		if !slices.Contains(g.Unseen, id) {
			cause := fmt.Sprintf("the API %s does not answer: give its address too with --api, or else stop it and name it with --unheard", id)
			return found, &TooEarly{Step: g.Step, Causes: []string{cause}}
		}
	}
	found.Unseen = slices.Compact(slices.Sorted(slices.Values(append(found.Unseen, unasked...))))
	return found, nil
}

// checkAt is Check at one of several APIs, which must also refuse the orders that the steps cannot bear.
func (g *Gate) checkAt(ctx context.Context, id node.ID, api API) (found Findings, err error) {
	var progress struct{ Rollout struct{ Taken int } }
	if err := api(ctx, "/v1/rollout", &progress); err != nil {
		return found, err
	}
	unfenced := g.Step > 1 && g.Needs != Restarted && progress.Rollout.Taken == 0
	if unfenced {
		return found, &TooEarly{Step: g.Step, Causes: []string{fmt.Sprintf("the API %s does not know that a step has been taken: copy its folder", id)}}
	}
	found, err = g.Check(ctx, api)
	if early, ok := errors.AsType[*TooEarly](err); ok {
		for i := range early.Causes {
			early.Causes[i] = fmt.Sprintf("at %s, %s", id, early.Causes[i])
		}
	}
	return found, err
}
