package service

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWorkThatHangsOnTheDiskIsSeenUntilItEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var w diskWork
		w.do(func() {
			require.False(t, w.hangs())
			time.Sleep(hungAfter + time.Second)
			require.True(t, w.hangs())
		})
		require.False(t, w.hangs())
	})
}
