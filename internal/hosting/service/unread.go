package service

import (
	"errors"
	"log/slog"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
)

var errReadAtLast = errors.New("its data folder can be read again, so it restarts with what is there")

// NoteUnread takes the outcome of reading something of the node's data folder as it starts, and what reads that again.
//
// A relay's or a site's node, or an API, that cannot read its data folder runs all the same, and assumes the worst. It overwrites nothing
// that it has not read, and no pass is revoked. It tries each second, and restarts once it can read.
//
//reference:deployment Data folders
func (n *Node) NoteUnread(outcome error, again func() error) {
	if errors.Is(outcome, files.ErrUnread) {
		slog.Error("the node runs without a file that it has stored, and tries again", "node", n.Config.Node, "error", outcome)
		n.unread = append(n.unread, again)
	}
}

// restartIfAppeared takes any failure of the node's store.
//
// A node that started with an empty data folder restarts if a state appears there, as when its disk is mounted late. An agent that has
// recovered from the others by then keeps what it has.
//
//reference:deployment Data folders
func (n *Node) restartIfAppeared(failure error) {
	if errors.Is(failure, disk.ErrAppeared) && n.life != nil {
		n.Fail(failure)
	}
}

// restartOnceRead ends the life when all that it has done without can be read.
func (l *life) restartOnceRead() {
	stillUnread := func(again func() error) bool { return errors.Is(again(), files.ErrUnread) }
	for {
		select {
		case <-l.alive.Done():
			return
		case <-time.After(files.RereadEvery):
		}
		chores.PassUnless(l.alive, func() {
			if !slices.ContainsFunc(l.node.unread, stillUnread) {
				l.fail(errReadAtLast)
			}
		})
	}
}
