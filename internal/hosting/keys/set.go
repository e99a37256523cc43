package keys

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Make gives each of the nodes a key file in dir unless it has one, and returns their public halves.
func Make(dir string, nodes []node.ID) (Directory, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	public := make([]Public, len(nodes))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, id := range nodes {
		group.Go(func() error {
			key, err := loadOrGenerate(filepath.Join(dir, FileName(id)), id)
			if err == nil {
				public[i] = key.Public()
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	directory := make(Directory, len(public))
	for _, key := range public {
		directory[key.ID] = key
	}
	return directory, nil
}

func loadOrGenerate(path string, id node.ID) (Private, error) {
	key, err := Load(path, id)
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	key = Generate(id)
	return key, key.Save(path)
}
