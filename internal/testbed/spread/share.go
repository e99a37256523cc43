package spread

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/inventory"
)

// Share is all that one machine knows of a prepared run. It does not grow with the utility.
type Share struct {
	terms
	// Index is the machine's place in the inventory, which lists Count of them.
	Index int `json:"index"`
	Count int `json:"count"`
	// Stations are those with a node here, and Placement has all their nodes.
	Stations  []int               `json:"stations"`
	Placement inventory.Placement `json:"placement"`
	// Machines has those that this one deals with, by their places.
	Machines map[int]*inventory.Machine `json:"machines"`

	// dir holds the stations' files.
	dir string
}

func shareFile(prepared, machine string) string {
	return filepath.Join(prepared, PlayFolder, "machine-"+machine+".json.gz")
}

// newShare starts with a machine and its neighbours in the tree of clocks.
func newShare(common terms, inv *inventory.Inventory, index int) *Share {
	s := &Share{terms: common, Index: index, Count: len(inv.Machines), Placement: inventory.Placement{}, Machines: map[int]*inventory.Machine{}}
	for _, other := range append(s.children(), index, parentOf(index)) {
		s.Machines[other] = &inv.Machines[other]
	}
	return s
}

func (s *Share) children() (children []int) {
	for child := s.Index*fanOut + 1; parentOf(child) == s.Index && child < s.Count; child++ {
		children = append(children, child)
	}
	return children
}

// LoadShare reads a machine's share of a prepared run.
//
// A machine reads only its own file in `prepared/play/`, and those of the substations with a node on it. So its work does not
// grow with the utility.
//
//reference:testbed Across machines
func LoadShare(prepared, machine string) (s *Share, err error) {
	s, path := new(Share), shareFile(prepared, machine)
	if err := files.ReadPacked(path, s); errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s holds no run prepared for a machine named %q: %w", prepared, machine, err)
	} else if err != nil {
		return nil, err
	}
	if s.dir, err = filepath.Abs(filepath.Dir(path)); err != nil {
		return nil, err
	}
	return s, s.validate(path)
}
