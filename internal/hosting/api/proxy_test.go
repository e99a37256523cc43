package api_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

// deliverLate has a proxy hold an order for normal for the first API, until its client has given up and had fast trip confirmed at one.
func (c *twoAPIs) deliverLate(confirmedAt int) {
	c.url = c.urls[0]
	ticket := c.ticket()
	require.Empty(c.t, c.keyed(confirmedAt, "later", "PUT", c.zone+"/mode"+longWait, fastTrip))
	c.keyed(0, "given up", "PUT", c.zone+"/mode"+longWait, normal, "Epochrelay-Ticket", ticket)
	require.True(c.t, c.tripsFast(), "the order that was given up has acted")
}

// An order also gets 409 `late` if the same API has taken and answered another about the same thing since its ticket.
//
//reference:requests Tickets
func TestAnOrderThatAProxyHeldFollowsNoConfirmedOne(t *testing.T) {
	withTwoAPIs(t, func(_ *testing.T, c *twoAPIs) { c.deliverLate(0) })
}

func TestAnOrderThatAProxyHeldFollowsNoneOfAnotherAPI(t *testing.T) {
	bugtest.Open(t, "the order that was given up has acted")
	withTwoAPIs(t, func(_ *testing.T, c *twoAPIs) { c.deliverLate(1) })
}
