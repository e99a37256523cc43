package control

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/wire"
)

func TestASiteThatNoZoneGovernsCannotBeHeld(t *testing.T) {
	d := &Client{Plan: &plan.Plan{Sites: []plan.Site{{Name: "far"}}}}
	for _, held := range []bool{true, false} {
		_, err := d.HoldSite(t.Context(), 0, HoldOrder{Release: !held})
		require.ErrorContains(t, err, string(reply.NotGoverned))
	}
}

func TestARepeatedHoldHasOneIDThoughItWasSentToOnlyOneOfItsZones(t *testing.T) {
	d, log := &Client{Watcher: new(picture.Watcher)}, picture.NewLog(2)
	for i := range 2 {
		d.Watcher.Zones = append(d.Watcher.Zones, picture.NewZone(&plan.Zone{Index: i, Agents: 3}, log, time.Now()))
	}
	h := d.holding(wire.Hold{Subject: wire.OneSite}, HoldOrder{Author: wire.Author{By: "Ada"}}, 0, 1)
	first := h.ask()
	require.Equal(t, first.ID, h.ask().ID)
}
