package record

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
)

// contextFile is in the record's folder, so that it goes wherever the record does.
const contextFile = "context/known.json"

// context is what an agent's configuration once said, and a search needs long afterwards. It is one sealed line.
type context struct {
	Version int     `json:"version"`
	Signers signers `json:"signers"`
	// Terms are by the mode's name, in the plan with which this file was begun. The lines of earlier releases have none.
	Plan  string            `json:"plan"`
	Terms map[string]*terms `json:"terms,omitempty"`
	// Endings are for those who read the folders with no agent.
	Endings []Ending `json:"endings,omitempty"`

	Seal string `json:"seal,omitzero"`
}

// readContext takes one that is missing or damaged for an empty one, since the other agents have their own.
func readContext(dir string) (c context) {
	line, err := os.ReadFile(filepath.Join(dir, contextFile))
	if err != nil || json.Unmarshal(line, &c) != nil || c.Version != version || !sealFits(line, c.Seal, 0) {
		return context{}
	}
	c.Seal = ""
	return c
}

// KeepContext stores what is new of the agents' keys, and any terms that it lacks of its first plan. A record that has yet to begin needs neither.
func (s Settings) KeepContext(now time.Time, told Keys) error {
	c := readContext(s.Dir)
	before, _ := json.Marshal(&c) // it was read from JSON
	if c.Version == 0 {
		c = context{Version: version, Plan: s.Plan}
	}
	if c.Plan == s.Plan && len(c.Terms) < len(s.Planned.Modes) {
		c.Terms = map[string]*terms{}
		for i, mode := range s.Planned.Modes {
			c.Terms[mode.Name] = termsOf(s.Planned, i+1, 0)
		}
	}
	c.Signers.learn(now.UTC(), s.Planned, told)
	c.Endings = told.Endings
	after, err := json.Marshal(&c)
	if err != nil || bytes.Equal(before, after) {
		return err
	}
	path := filepath.Join(s.Dir, contextFile)
	switch err := os.Mkdir(filepath.Dir(path), 0o700); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil && !errors.Is(err, fs.ErrExist):
		return err
	}
	return files.Replace(path, sealed(after, 0), files.Public)
}

// ContextKeeper calls KeepContext only if the keys or the file have changed since it last did. A machine may have a thousand agents that keep one.
type ContextKeeper struct {
	told Keys
	file fs.FileInfo
}

// Keep is Settings.KeepContext.
func (k *ContextKeeper) Keep(s Settings, now time.Time, told Keys) error {
	file, err := os.Stat(filepath.Join(s.Dir, contextFile))
	if err != nil {
		if _, err := os.Stat(s.Dir); errors.Is(err, fs.ErrNotExist) {
			return nil
		}
	} else if untouched(k.file, file) && reflect.DeepEqual(k.told, told) {
		return nil
	}
	// The file is noted as it was before the reading, so a change at any later time is seen.
	k.told, k.file = told, file
	if err := s.KeepContext(now, told); err != nil {
		k.file = nil
		return err
	}
	return nil
}

func untouched(was, is fs.FileInfo) bool {
	return os.SameFile(was, is) && was.Size() == is.Size() && was.ModTime().Equal(is.ModTime())
}

// termsIn returns those of an epoch's entry.
func (c *context) termsIn(e *entry) *terms {
	if e.Terms == nil && e.Certified.Phase == "" && e.Certified.Plan == c.Plan {
		return c.Terms[e.Certified.Mode]
	}
	return e.Terms
}
