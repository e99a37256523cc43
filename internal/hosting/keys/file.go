package keys

import (
	"errors"
	"fmt"
	"os"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// heading starts a key file, which is one line: heading, node's name, seed in hex.
const heading = "epochrelay-private-key-v1"

// FileName is the name of a node's key file.
func FileName(id node.ID) string { return id.String() + ".key" }

// Save writes the key to a new file that only its owner can read. It never replaces a file, and
// is not atomic: the folder is to be a staged or a temporary one.
//
// A key file is one line: `epochrelay-private-key-v1`, the node's name, and the secret in hex. A key that is printed or encoded
// shows only its node's name, and no error quotes the file.
//
//reference:security Keys
func (p Private) Save(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(file, "%s %s %x\n", heading, p.ID, p.seed())
	return errors.Join(err, file.Close())
}

// Load reads a node's key file, and refuses one that others could read. No error quotes the file.
func Load(path string, id node.ID) (Private, error) {
	words, err := files.ReadSecret(path, "key")
	if err != nil {
		return Private{}, err
	}
	var (
		owner node.ID
		seed  Point
	)
	switch {
	case len(words) != 3 || words[0] != heading:
		return Private{}, fmt.Errorf("%s: not a key file: it must be one line of three words, the first %s", path, heading)
	case owner.UnmarshalText([]byte(words[1])) != nil || seed.UnmarshalText([]byte(words[2])) != nil:
		return Private{}, fmt.Errorf("%s: the key file is damaged", path)
	case owner != id:
		return Private{}, fmt.Errorf("%s: this is the key of %s, not of %s", path, owner, id)
	}
	return FromSeed(id, seed), nil
}
