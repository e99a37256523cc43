package rig

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// BackUp copies a folder, and returns how to put the copy in its place.
func (c *Cluster) BackUp(dir string) (restore func()) {
	copied := c.T.TempDir()
	require.NoError(c.T, CopyFolder(copied, dir))
	return func() { require.NoError(c.T, errors.Join(os.RemoveAll(dir), CopyFolder(dir, copied))) }
}

func CopyFolder(to, from string) error {
	return errors.Join(os.CopyFS(to, os.DirFS(from)), filepath.WalkDir(to, func(path string, _ os.DirEntry, err error) error {
		return errors.Join(err, os.Chmod(path, 0o700))
	}))
}

func (c *Cluster) Restart(ids ...node.ID) {
	for _, id := range ids {
		c.Stops[id]()
	}
	for _, id := range ids {
		c.Start(id)
	}
}

func (c *Cluster) Reload(ids ...node.ID) {
	for _, id := range ids {
		_ = c.Nodes[id].Reload(id)
	}
}

// AwaitHead waits for the first relay to be leased or not, and to stay so.
func (c *Cluster) AwaitHead(leased bool) {
	c.T.Helper()
	is := func() bool { return (c.Groups()[0] != c.Defaults()[0]) == leased }
	c.Await(fmt.Sprint("a lease: ", leased), is)
	time.Sleep(8 * time.Second)
	require.True(c.T, is())
}
