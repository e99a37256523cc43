package service

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/keys"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

func configured(t *testing.T, id node.ID, home, data string, key byte) *nodeconfig.Config {
	c := &nodeconfig.Config{Node: id, Plan: strings.Repeat("0", 64), Listen: "127.0.0.1:0", Key: filepath.Join(t.TempDir(), "key"), Data: data, Dir: home}
	require.NoError(t, keys.FromSeed(id, [32]byte{key}).Save(c.Key))
	return c
}

func TestADiskThatHangsHoldsUpNoRevocation(t *testing.T) {
	c := configured(t, node.Relay(0, 0), "/etc/a", t.TempDir(), 1)
	s, stolen := &keyStore{started: c, revoked: keys.Revoked{}, generation: 1}, keys.FromSeed(node.Agent(0, 0), [32]byte{2}).Public()
	told, hung := keys.Revoked{}, filepath.Join(c.Data, rememberedFile)
	told.Add(stolen)
	require.NoError(t, told.Save(filepath.Join(filepath.Dir(c.Key), keys.RevokedFileName(c.Node))))
	require.NoError(t, syscall.Mkfifo(hung, 0o600))
	s.learn()
	require.True(t, s.grown && s.revoked.Has(stolen))

	pipe, err := os.OpenFile(hung, os.O_WRONLY, 0)
	require.NoError(t, errors.Join(err, os.Remove(hung), pipe.Close()))
	s.generation = 0
	s.learn()
	remembered, err := keys.LoadRevoked(hung)
	require.NoError(t, err)
	require.True(t, remembered.Has(stolen), "it is stored once the disk answers")
}
