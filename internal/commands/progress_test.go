package commands

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestProgressGivesTheLatestStageOnlyOnceACommandIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var said strings.Builder
		p := showProgress(&said)
		p.set("first")
		time.Sleep(progressPeriod / 2)
		p.set("second")
		time.Sleep(progressPeriod)
		p.stop()
		time.Sleep(2 * progressPeriod)
		require.Equal(t, "after 5 s: second\n", said.String())
	})
}
