package service

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// keptFence, in a relay's gateway's data folder, is the last fence that it saw. Its relay may have been loaded since.
type keptFence struct {
	Fence
	Deployment string `json:"deployment,omitempty"`
	Plan       string `json:"plan"`
}

// seenFence keeps a relay's gateway fenced, whatever folder it is given, until the change is abandoned or it starts on a later plan.
type seenFence struct {
	config *Config
	log    *slog.Logger
	last   *Fence
	told   bool
}

func (s *seenFence) file() string {
	return filepath.Join(s.config.Data, "fence-"+s.config.Node.String()+".json")
}

func recallFence(c *Config, log *slog.Logger) *seenFence {
	s := &seenFence{config: c, log: log}
	if c.Data == "" {
		return s
	}
	var kept keptFence
	err := files.ReadJSON(s.file(), &kept)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Error("the last fence that this node saw cannot be read", "error", err)
	}
	// A folder of an earlier release does not name its deployment.
	ours := kept.Deployment == c.Deployment || c.Deployment == "" || kept.Deployment == "" && c.Upgraded
	if err == nil && ours && kept.Plan == c.Plan && c.Turn <= kept.Turn {
		s.last = &kept.Fence
	}
	return s
}

// stands takes in the fence that the folder has now, if any, and reports whether the gateway is fenced.
func (s *seenFence) stands(now *Fence) bool {
	if s.config.Node.Role() != node.RoleRelay {
		return now != nil && !now.Lifted
	}
	if now != nil && (s.last == nil || *now != *s.last && (!now.Lifted || now.Number >= s.last.Number)) {
		s.last = now
		s.keep()
	}
	stands := s.last != nil && !s.last.Lifted
	older := stands && (now == nil || now.Lifted)
	if older && !s.told {
		s.log.Error("a change of plan has stopped this node's agents and was not abandoned, so they are ignored: finish it, or restart the node if it is finished", "kept", s.file())
	}
	s.told = older
	return stands
}

func (s *seenFence) keep() {
	c := s.config
	if c.Data == "" {
		return
	}
	if err := errors.Join(os.MkdirAll(c.Data, 0o700), files.ReplaceJSON(s.file(), keptFence{*s.last, c.Deployment, c.Plan}, files.Public)); err != nil {
		s.log.Error("the fence cannot be kept, so a restart would forget it", "error", err)
	}
}
