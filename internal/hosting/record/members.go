package record

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/protocol/durable"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// MembersFile says whose a data folder is, and what the numbers in its log and its record stand for.
	MembersFile    = "members.json"
	membersVersion = 1
)

// Members has the names of a zone, under its first agent's, and of its relays and sites.
type Members struct {
	Version int `json:"version"`
	durable.Label
	Names map[node.ID]string `json:"names"`
	// Sum tells damage from another plan's names. Earlier releases wrote none.
	Sum uint32 `json:"sum,omitempty"`
}

func (m *Members) sum() uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%q %q %q", m.Deployment, m.Feeder, m.Names)) | 1
}

// ReadMembers returns no names for a data folder that has no such file.
func ReadMembers(data string) (known Members, err error) {
	path := filepath.Join(data, MembersFile)
	err = files.ReadStoredJSON(path, &known)
	if errors.Is(err, fs.ErrNotExist) {
		return Members{}, nil
	}
	if err == nil && (known.Version != membersVersion || known.Names == nil) {
		err = fmt.Errorf("%s: version is %d, and this build reads %d", path, known.Version, membersVersion)
	}
	if err == nil && known.Sum != 0 && known.Sum != known.sum() {
		err = fmt.Errorf("%s: its checksum is wrong", path)
	}
	return known, err
}

// WriteMembers replaces a data folder's list.
func WriteMembers(data string, label durable.Label, names map[node.ID]string) error {
	known := Members{Version: membersVersion, Label: label, Names: names}
	known.Sum = known.sum()
	return files.ReplaceJSON(filepath.Join(data, MembersFile), known, files.Public)
}
