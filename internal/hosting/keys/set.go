package keys

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// PublicFile is the file, beside the key files, that lists their public halves.
const PublicFile = "public.json"

const publicVersion = 1

type publicList struct {
	Version int      `json:"version"`
	Keys    []Public `json:"keys"`
}

// Make gives each of the nodes a key file in dir unless it has one, and lists them in PublicFile.
func Make(dir string, nodes []node.ID) (Directory, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	list := publicList{Version: publicVersion, Keys: make([]Public, len(nodes))}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, id := range nodes {
		group.Go(func() error {
			key, err := loadOrGenerate(filepath.Join(dir, FileName(id)), id)
			if err == nil {
				list.Keys[i] = key.Public()
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	text, err := json.MarshalIndent(list, "", " ")
	if err != nil {
		return nil, err
	}
	return list.directory(), os.WriteFile(filepath.Join(dir, PublicFile), append(text, '\n'), 0o644)
}

// Sync puts a folder of keys on disk with one call, where thousands of files would each need one.
func Sync(dir string) error {
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(os.NewSyscallError("syncfs", unix.Syncfs(int(folder.Fd()))), folder.Close())
}

func loadOrGenerate(path string, id node.ID) (Private, error) {
	key, err := Load(path, id)
	if !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	key = Generate(id)
	return key, key.Save(path)
}

// ReadDirectory reads the public keys that Make listed in dir.
func ReadDirectory(dir string) (Directory, error) {
	path := filepath.Join(dir, PublicFile)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var list publicList
	if err := json.Unmarshal(text, &list); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if list.Version != publicVersion {
		return nil, fmt.Errorf("%s: version is %d, and this build reads %d", path, list.Version, publicVersion)
	}
	return list.directory(), nil
}

func (l publicList) directory() Directory {
	directory := make(Directory, len(l.Keys))
	for _, key := range l.Keys {
		directory[key.ID] = key
	}
	return directory
}
