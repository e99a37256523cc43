package sites

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/control/dispatch"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

// overtakenError says that a site has refused a request for what happened by an instant.
type overtakenError struct{ by node.Time }

func (overtakenError) Error() string { return "another API's request may have come between" }

type attemptKey struct{}

// attempt dates all that one try of an order tells a site.
type attempt struct {
	wanted  node.Time
	key     uint64
	undated bool
	// crossed is a repeat's crossedBy.
	crossed *node.Time
}

// untilInTurn tries an order for a site, with all of its checks, until no other API's has come between.
func (d *Client) untilInTurn(ctx context.Context, site int, try func(context.Context) (Standing, error)) (Standing, error) {
	origin := d.dispatcher.OriginOf(ctx).AsFirstGiven()
	for tries := 0; ; tries++ {
		began := d.node.Now()
		a := attempt{wanted: origin.Waited(), key: origin.Key, undated: origin.Undated}
		if origin.First != nil {
			a.crossed = new(origin.CrossedBy())
		}
		s, err := try(context.WithValue(ctx, attemptKey{}, a))
		rival, overtaken := errors.AsType[overtakenError](err)
		if !overtaken {
			return s, err
		}
		// The checks for two transfers overtake each other's requests, for as long as both are repeated in step.
		select {
		case <-ctx.Done():
		case <-time.After(rand.N(1 + min(dispatch.LongestBackOff, time.Duration(4*tries)*(d.node.Now()-began)))):
		}
		if err := origin.Follow(d.plan.Sites[site].Name, rival.by, d.node.Now()); err != nil {
			return Standing{}, err
		}
	}
}

// dateRequest gives a request its attempt's date. What follows from a refusal is not the client's order, and is never too old.
// It reports whether the request is a repeated withdrawal that no log shows to have been replaced, though it may have been.
func (d *Client) dateRequest(ctx context.Context, site *plan.Site, tell *wire.Tell) (inDoubt bool) {
	a, _ := ctx.Value(attemptKey{}).(attempt)
	tell.Wanted = a.wanted
	if tell.Status == nil {
		return false
	}
	d.watcher.Lock()
	defer d.watcher.Unlock()
	tell.Key, tell.Undated = a.key, a.undated
	if a.crossed == nil || tell.Opened {
		return false
	}
	logged, differs := d.loggedSince(site, *tell.Status, *a.crossed)
	// A switch may have been opened or held since with no other status, so a withdrawal must be given anew.
	inDoubt = logged && !differs && site.Control == plan.Switched && !tell.Status.Connected
	tell.Stale, tell.Replaced = max(0, a.wanted-*a.crossed), differs || inDoubt
	return inDoubt
}
