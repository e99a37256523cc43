package api_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
)

func TestAnOrderEndsWithNoAPIThoughItsWholeZoneHasRestarted(t *testing.T) {
	bugtest.Open(t, "the order is overdue")
	onFireDay(t, func(t *testing.T, c *cluster) {
		c.must("PUT", redFlag, between(0, 15*time.Second))
		c.without(operator)
		c.without(append(c.agents(), c.firstRelays()...)...)()
		time.Sleep(25 * time.Second)
		require.True(t, c.onLadders(), "the order is overdue")
	})
}
