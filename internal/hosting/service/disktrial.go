package service

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/hail"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// trialGap bounds the writes that replayed probes can cause.
const trialGap = 100 * time.Millisecond

// tryDisk echoes a probe once the state has been written again. An idle agent saves nothing, so nothing else shows that it still could.
func (a *Agent) tryDisk(now node.Time, probe *hail.Word) {
	if now < a.nextTrial {
		return
	}
	a.nextTrial = node.Never
	a.node.Go(func() {
		err := a.hardware.Write(a.store.Rewrite)
		a.node.Post(func(now node.Time) {
			a.nextTrial = now + trialGap
			if err == nil {
				a.node.Hail(probe.From, &hail.Word{Kind: hail.Echo, Nonce: probe.Nonce, About: probe.About})
			}
		})
	})
}
