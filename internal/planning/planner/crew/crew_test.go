package crew_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/planning/planner/crew"
)

func TestTheMostUrgentGoesFirstAndEqualsInTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, release := crew.New(1), make(chan struct{})
		go c.Do(0, func() { <-release })
		var order []int
		for i, urgency := range []int{1, 3, 2, 3} {
			synctest.Wait()
			go c.Do(urgency, func() { order = append(order, i) })
		}
		synctest.Wait()
		require.Empty(t, order)
		close(release)
		synctest.Wait()
		require.Equal(t, []int{1, 3, 2, 0}, order)
	})
}
