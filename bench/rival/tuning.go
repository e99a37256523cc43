package rival

import (
	"path/filepath"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
)

// Tuning is etcd's, for one run. journal/rival.md has those that were tried.
type Tuning struct {
	Tick, Election time.Duration
	PreVote        bool
	// Processors is the most that a member uses.
	Processors int
}

var (
	// Quick is for a line on which leaders fail.
	Quick = Tuning{Tick: 5 * time.Millisecond, Election: 25 * time.Millisecond, PreVote: true, Processors: 4}
	// Calm is for the others, in the rival's favour: Quick's heartbeats take a third of the machine.
	Calm = Tuning{Tick: 100 * time.Millisecond, Election: time.Second, PreVote: true, Processors: 4}
)

// The test bed passes a worker no flags of its own, so the tuning lies beside the program.
func tuningFile(program string) string { return filepath.Join(filepath.Dir(program), "tuning.json") }

// Save leaves the tuning for a program's next run.
func (t Tuning) Save(program string) error {
	return files.ReplaceJSON(tuningFile(program), t, files.Public)
}

// LoadTuning undoes Save.
func LoadTuning(program string) (t Tuning, err error) {
	err = files.ReadJSON(tuningFile(program), &t)
	return t, err
}
