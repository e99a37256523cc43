package gateway

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/modbus"
)

func TestStoppingDoesNotSendAReadThatWaitsItsTurn(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	stop()
	conn, _ := net.Pipe()
	p := pacer{ended: ctx.Done(), next: time.Now().Add(time.Hour), client: newModbus(Device{}, conn)}
	_, err := p.Read(modbus.Holding, 0, 1)
	require.ErrorIs(t, err, context.Canceled)
}
