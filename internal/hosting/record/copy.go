package record

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// CopyEvery is how often an agent asks the others for what they have added: about the most
	// that a lost disk loses.
	CopyEvery = 10 * time.Second
	// copiesFolder, inside the record's own, has a folder for each of the other agents.
	copiesFolder = "copies"
	// pieceBytes fits a datagram, in base64.
	pieceBytes = 768
	// failedRounds lets a failure outlast a note that is lost.
	failedRounds = 2
)

// note is what two agents say about a copy: how far it goes, or in reply, how it goes on.
type note struct {
	Version int
	Reply   bool `json:",omitempty"`
	// The copy of this file has Size bytes, the last piece of which has the checksum Tail.
	File string
	Size int64
	Tail uint32
	// A reply has the Text that follows, or the Next file, or says that the original Differs.
	Text    []byte `json:",omitempty"`
	Next    string `json:",omitempty"`
	Differs bool   `json:",omitempty"`
}

// Copier keeps copies of the other agents' records, and serves its own agent's to them. Files are
// copied in order, so a copy is always what its original once was, and knows how far it reaches.
// Its methods belong to one goroutine, and wait for the disk.
type Copier struct {
	settings Settings
	// reached is the last file asked of each agent.
	reached map[node.ID]string
	// failed has, for each agent whose last piece could not be written, how many more rounds that counts.
	failed map[node.ID]int
}

// NewCopier returns a copier that will first go through every day.
func NewCopier(s Settings) *Copier {
	return &Copier{settings: s, reached: map[node.ID]string{}, failed: map[node.ID]int{}}
}

// Failing reports whether the last piece of a copy could not be written.
func (c *Copier) Failing() bool { return len(c.failed) > 0 }

func (c *Copier) folder(of node.ID) string {
	return filepath.Join(c.settings.Dir, copiesFolder, of.String())
}

// Ask returns a note that asks an agent for what is new. Nothing else makes up for a lost note.
func (c *Copier) Ask(agent node.ID, now time.Time) ([]byte, error) {
	if c.failed[agent]--; c.failed[agent] <= 0 {
		delete(c.failed, agent)
	}
	// A file that a wrong clock dated ahead must not hide today's.
	return c.ask(agent, min(c.reached[agent], now.UTC().Format(fileLayout)))
}

func (c *Copier) ask(agent node.ID, file string) ([]byte, error) {
	c.reached[agent] = file
	n, err := c.extent(agent, file)
	if err != nil {
		return nil, err
	}
	return json.Marshal(n)
}

func (c *Copier) extent(agent node.ID, file string) (n note, err error) {
	n = note{Version: version, File: file}
	path := filepath.Join(c.folder(agent), file)
	if info, missing := os.Stat(path); missing == nil && file != "" {
		n.Size = info.Size()
		n.Tail, _, err = around(path, n.Size)
	}
	return n, err
}

// around returns the checksum of the piece before an offset, and the piece after it.
func around(path string, offset int64) (tail uint32, next []byte, err error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, nil, err
	}
	defer func() { _ = file.Close() }()
	back := min(offset, pieceBytes)
	text, err := io.ReadAll(io.NewSectionReader(file, offset-back, back+pieceBytes))
	back = min(back, int64(len(text)))
	return crc32.ChecksumIEEE(text[:back]), text[back:], err
}

// Hear takes in an agent's note, and returns the one to send back, if any.
func (c *Copier) Hear(from node.ID, text []byte) ([]byte, error) {
	var n note
	named := func(file string) bool { return file == "" || isDay(file) }
	if json.Unmarshal(text, &n) != nil || n.Version != version || n.Size < 0 || !named(n.File) || !named(n.Next) {
		return nil, fmt.Errorf("%s sent a note that is not in this build's format", from)
	}
	if !n.Reply {
		return c.serve(n)
	}
	have, err := c.extent(from, n.File)
	switch {
	case err != nil || have.Size != n.Size || have.Tail != n.Tail:
		return nil, err // another reply has overtaken it
	case n.Next != "":
		return c.ask(from, n.Next)
	}
	delete(c.failed, from)
	if err := c.extend(from, n); err != nil {
		c.failed[from] = failedRounds
		return nil, err
	}
	return c.ask(from, n.File)
}

func (c *Copier) serve(n note) ([]byte, error) {
	names, err := days(c.settings.Dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	i, found := slices.BinarySearch(names, n.File)
	if found {
		tail, text, err := around(filepath.Join(c.settings.Dir, n.File), n.Size)
		if err != nil {
			return nil, err
		}
		if n.Differs = tail != n.Tail; !n.Differs {
			n.Text = text
		}
		i++
	}
	if n.Reply = true; !n.Differs && len(n.Text) == 0 {
		if i == len(names) {
			return nil, nil
		}
		n.Next = names[i]
	}
	return json.Marshal(n)
}

// extend adds a reply's text to a copy. One whose original differs, after a lost or rolled-back
// disk, may be all that is left of some terms, so it is set aside and begun again.
func (c *Copier) extend(of node.ID, n note) error {
	dir := c.folder(of)
	path := filepath.Join(dir, n.File)
	err := os.MkdirAll(dir, 0o700)
	if err == nil && n.Differs {
		err = os.Rename(path, setAside(path, len(versions(path))))
	}
	if err != nil {
		return err
	}
	// There is no sync: what a loss of power takes is fetched again.
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(n.Text)
	if err = errors.Join(err, file.Close()); err != nil || n.Size > 0 {
		return err
	}
	return prune(dir, c.settings.Days, n.File)
}

func setAside(path string, number int) string { return fmt.Sprintf("%s.%d", path, number) }

// versions lists a day's file, and then those that were set aside for it.
func versions(path string) []string {
	for paths := []string{path}; ; paths = append(paths, setAside(path, len(paths))) {
		if _, err := os.Stat(setAside(path, len(paths))); err != nil {
			return paths
		}
	}
}

// copiesIn lists the folders in which a record keeps the other agents'.
func copiesIn(dir string) (dirs []string) {
	copies, _ := os.ReadDir(filepath.Join(dir, copiesFolder))
	for _, of := range copies {
		dirs = append(dirs, filepath.Join(dir, copiesFolder, of.Name()))
	}
	return dirs
}
