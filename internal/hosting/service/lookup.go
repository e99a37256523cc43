package service

import (
	"bytes"
	"log/slog"
	"path/filepath"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// lookup is an agent's last search of its record. Operators repeat their questions, so one that
// comes during another search is simply dropped.
type lookup struct {
	asked   node.Asked
	answer  []byte
	reading bool
}

// answer searches the record off the loop. An empty answer says that it could not be read.
func (a *Agent) answer(event node.Event) {
	asked, ok := event.(node.Asked)
	last := &a.lookup
	if !ok || asked.By.Role() != node.RoleOperator || last.reading {
		return
	}
	reply := func(now node.Time) { a.machine.Answer(now, last.asked, last.answer) }
	if asked.By == last.asked.By && asked.Number == last.asked.Number && bytes.Equal(asked.Question, last.asked.Question) {
		a.node.Post(reply)
		return
	}
	asked.Question = bytes.Clone(asked.Question)
	last.reading = true
	go func() {
		answer, err := record.Advance(asked.Question, filepath.Join(a.node.Config.Data, record.Folder))
		if err != nil {
			slog.Error("the retained record cannot be searched", "node", a.node.Config.Node, "error", err)
		}
		a.node.Post(func(now node.Time) {
			*last = lookup{asked: asked, answer: answer}
			reply(now)
		})
	}()
}
