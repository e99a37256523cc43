package spread

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/testbed/launch"
)

const (
	memoryFile   = "share.json"
	readingsFile = "readings"
)

// Summary is what a machine knows of its share, besides the history. Times are by its own clock.
type Summary struct {
	Version int    `json:"version"`
	Run     string `json:"run"`
	Machine string `json:"machine"`
	// Boot is the kernel's boot id: the clock starts again with it.
	Boot     string        `json:"boot"`
	Launched time.Duration `json:"launched_ns"`
	Zero     time.Duration `json:"zero_ns"`
	// ParentZero is the same instant by its parent's clock, give or take Error.
	ParentZero time.Duration `json:"parent_zero_ns"`
	Error      time.Duration `json:"error_ns"`
	Usage      launch.Usage  `json:"usage,omitempty"`
}

// memory keeps a share's summary and clock readings in its work folder, for its next life.
type memory struct {
	Summary
	dir      string
	readings *os.File
}

// recall returns the summary of an earlier life of this share, or a new one.
func (t *terms) recall(out, machine string) (s Summary, earlier bool, err error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return s, false, err
	}
	fresh := Summary{Version: version, Run: t.name(), Machine: machine, Boot: string(bytes.TrimSpace(boot)), Launched: host.Now()}
	switch err := files.ReadJSON(filepath.Join(out, launch.WorkFolder, memoryFile), &s); {
	case errors.Is(err, fs.ErrNotExist) || err == nil && s.Run != fresh.Run:
		return fresh, false, nil
	case err != nil:
		return s, false, err
	case s.Machine != machine:
		return s, false, errors.New(out + " belongs to machine " + s.Machine + "; each needs its own")
	case s.Boot != fresh.Boot:
		return s, false, errors.New("this machine has rebooted since its share began, so its history is incomplete: start the run again with a new --out")
	}
	return s, true, nil
}

func openMemory(dir string, s Summary, earlier bool) (d *memory, err error) {
	flags := os.O_CREATE | os.O_WRONLY | os.O_APPEND
	if !earlier {
		flags |= os.O_TRUNC
	}
	d = &memory{Summary: s, dir: dir}
	if d.readings, err = os.OpenFile(filepath.Join(dir, readingsFile), flags, 0o600); err != nil {
		return nil, err
	}
	return d, d.save()
}

func (d *memory) save() error {
	return files.ReplaceJSON(filepath.Join(d.dir, memoryFile), d.Summary, files.Public)
}

func (d *memory) note(r reading) error { return binary.Write(d.readings, binary.BigEndian, r) }

// measure sets Error, for a share that ran until end.
func (d *memory) measure(end time.Duration) error {
	raw, err := os.ReadFile(d.readings.Name())
	if err != nil {
		return err
	}
	readings := make([]reading, len(raw)/binary.Size(reading{}))
	if _, err := binary.Decode(raw, binary.BigEndian, readings); err != nil {
		return err
	}
	// The first machine has none: its clock is the reference.
	if len(readings) > 0 {
		d.Error = errorBound(readings, d.ParentZero-d.Zero, d.Launched, end)
	}
	return nil
}
