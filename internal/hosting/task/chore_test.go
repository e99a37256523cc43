package task

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAChoreGivesWayToEachBurstButNotToALoadThatLasts(t *testing.T) {
	var c Chore
	at := func(share float64, strained bool) bool {
		return c.GivesWay(time.Unix(1, 0).Add(time.Duration(share*float64(LongestPutOff))), strained)
	}
	require.Equal(t, []bool{false, true, true, false, false, false, true},
		[]bool{at(0, false), at(1, true), at(1.9, true), at(2, true), at(9, true), at(10, false), at(11, true)})
}
