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

// ContextFile is in the record's folder, so that it goes wherever the record does.
const ContextFile = "context/known.json"

// Context is what an agent's configuration once said, and a search needs long afterwards. It is one sealed line.
type Context struct {
	Version int     `json:"version"`
	Signers Signers `json:"signers"`
	// Terms are by the mode's name, in the plan with which this file was begun. The lines of earlier releases have none.
	Plan  string            `json:"plan"`
	Terms map[string]*Terms `json:"terms,omitempty"`
	// Endings are for those who read the folders with no agent.
	Endings []Ending `json:"endings,omitempty"`

	Seal string `json:"seal,omitzero"`
}

// ReadContext takes one that is missing or damaged for an empty one, since the other agents have their own.
func ReadContext(dir string) (c Context) {
	line, err := os.ReadFile(filepath.Join(dir, ContextFile))
	if err != nil || json.Unmarshal(line, &c) != nil || c.Version != Version || !sealFits(line, c.Seal, 0) {
		return Context{}
	}
	c.Seal = ""
	return c
}

// KeepContext stores what is new of the agents' keys, and any terms that it lacks of its first plan. A record that has yet to begin needs neither.
func (s Settings) KeepContext(now time.Time, told Keys) error {
	c := ReadContext(s.Dir)
	before, _ := json.Marshal(&c) // it was read from JSON
	if c.Version == 0 {
		c = Context{Version: Version, Plan: s.Plan}
	}
	if c.Plan == s.Plan && len(c.Terms) < len(s.Planned.Modes) {
		c.Terms = map[string]*Terms{}
		for i, mode := range s.Planned.Modes {
			c.Terms[mode.Name] = TermsOf(s.Planned, i+1, 0)
		}
	}
	c.Signers.learn(now.UTC(), s.Planned, told)
	c.Endings = told.Endings
	after, err := json.Marshal(&c)
	if err != nil || bytes.Equal(before, after) {
		return err
	}
	path := filepath.Join(s.Dir, ContextFile)
	switch err := os.Mkdir(filepath.Dir(path), 0o700); {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil && !errors.Is(err, fs.ErrExist):
		return err
	}
	return files.Replace(path, Sealed(after, 0), files.Public)
}

// ContextKeeper calls KeepContext only if the keys or the file have changed since it last did. A machine may have a thousand agents that keep one.
type ContextKeeper struct {
	told Keys
	file fs.FileInfo
}

// Keep is Settings.KeepContext.
func (k *ContextKeeper) Keep(s Settings, now time.Time, told Keys) error {
	file, err := os.Stat(filepath.Join(s.Dir, ContextFile))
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

// TermsIn returns those of an epoch's entry.
func (c *Context) TermsIn(e *Entry) *Terms {
	if e.Terms == nil && e.Certified.Phase == "" && e.Certified.Plan == c.Plan {
		return c.Terms[e.Certified.Mode]
	}
	return e.Terms
}
