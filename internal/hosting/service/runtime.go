package service

import (
	"errors"
	"io/fs"
	"log/slog"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// RuntimeFile is where a node keeps facts beside its process's socket, or is empty if there is no socket.
//
// A site with no device notes when its wait ends beside the socket too, as `SOCKET.NODE.json`. So its restarts add no wait even on a dead disk,
// if that socket is under `/run`, as the units have it. The file is of no use after a reboot, and may be removed.
//
//reference:deployment Data folders
func RuntimeFile(socket string, id node.ID) string {
	if socket == "" || id.Role() != node.RoleSite {
		return ""
	}
	return socket + "." + id.String() + ".json"
}

// openRuntime gives the node the facts of such a file. Nothing but time is lost with it.
func (n *Node) openRuntime(file string, log *slog.Logger) {
	if file == "" {
		return
	}
	var facts map[node.Fact]uint64
	if err := files.ReadJSON(file, &facts); err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("the facts beside the socket cannot be read", "error", err)
		facts = nil
	}
	files.Release(file)
	n.Setup.Runtime = node.NewMemory(facts, false, func(facts map[node.Fact]uint64) {
		n.Go(func() {
			err := files.ReplaceJSON(file, facts, files.Secret)
			n.Post(func(node.Time) {
				if err != nil && !n.Setup.Runtime.Failing() {
					log.Warn("the facts beside the socket cannot be written", "error", err)
				}
				n.Setup.Runtime.Stored(err == nil)
			})
		})
	})
}
