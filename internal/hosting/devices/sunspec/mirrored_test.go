package sunspec

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/modbus"
)

// changing is a device that turns into another after some requests.
type changing struct {
	*memory
	next     *memory
	requests int
}

func (c *changing) Read(table modbus.Table, address uint16, count int) ([]uint16, error) {
	if c.requests--; c.requests == 0 {
		c.memory = c.next
	}
	return c.memory.Read(table, address, count)
}

func TestALimitThatEndsBetweenTwoModelsIsNoOwners(t *testing.T) {
	showing := func(enabled uint16) *memory {
		mirror := block(704, 65, map[int]uint16{14: enabled, 15: 25, 19: 9, 21: enabled})
		return device(0, mirror, measured, capacity, settings, block(123, 24, map[int]uint16{4: 1, 5: 25, 7: 9, 9: enabled}))
	}
	for requests := 1; requests < 8; requests++ {
		c := &changing{memory: showing(1), next: showing(0)}
		v, err := Discover(c)
		require.NoError(t, err)
		c.requests = requests
		r, err := v.Read()
		require.NoError(t, err)
		require.False(t, r.Owned, requests)
	}
}
