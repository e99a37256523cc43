package service

import (
	"bytes"
	"log/slog"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/hosting/record/query"
	"github.com/epochrelay/epochrelay/internal/protocol/agent"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// keptSearches bounds those that wait, and the answers that are kept for a question that is repeated.
const keptSearches = 32

// keptLines is how long the lines that one search decoded are kept for the next.
const keptLines = 10 * time.Second

// lookup is an agent's searches of its record, oldest first. One runs at a time, to leave the processor to the loop.
type lookup struct {
	settings record.Settings
	searches []*search
	// done is how many of them have their answers.
	done int
	// searcher is dropped, with all that it keeps, once no search has come for a while.
	searcher *query.Searcher
	idle     *host.Timer
}

type search struct {
	asked  node.Asked
	answer []byte
}

// answer searches the record off the loop. An empty answer says that it could not be read.
func (a *Agent) answer(event node.Event) {
	asked, ok := event.(node.Asked)
	if !ok || a.strangersRecord.Load() {
		return
	}
	if asked.By.Role() == node.RoleSite {
		// One that is not genuine is answered too, or a remark that was sealed with a retired key would hold the next ones up.
		if api, act, genuine := record.OpenRemark(a.node.Setup.Keys, asked.By, asked.Question); genuine {
			a.takeRemark(asked, api, act)
		} else {
			a.node.Post(func(now node.Time) { a.endRemark(now, asked) })
		}
	}
	if asked.By.Role() != node.RoleOperator {
		return
	}
	if act, is := record.ActIn(asked.Question); is {
		a.takeRemark(asked, asked.By, act)
		return
	}
	l := &a.lookup
	switch i := slices.IndexFunc(l.searches, func(s *search) bool {
		return s.asked.By == asked.By && s.asked.Number == asked.Number && bytes.Equal(s.asked.Question, asked.Question)
	}); {
	case i >= 0 && i < l.done:
		s := l.searches[i]
		a.node.Post(func(now node.Time) { a.machine.Answer(now, s.asked, s.answer) })
	case i < 0 && len(l.searches)-l.done < keptSearches:
		asked.Question = bytes.Clone(asked.Question)
		if l.searches = append(l.searches, &search{asked: asked}); len(l.searches) == l.done+1 {
			a.search(l.searches[l.done])
		}
	}
}

// takeRemark ends one once both the record and the log have it.
func (a *Agent) takeRemark(asked node.Asked, api node.ID, act node.Act) {
	a.node.Post(func(now node.Time) {
		outdatedBy, logged := agent.HearRemark(a.machine, now, asked.By, act)
		written := a.recorder.Remark(a.date(), api, act, outdatedBy)
		if logged && written {
			a.endRemark(now, asked)
		}
	})
}

// endRemark tells a remark's sender to repeat it no more.
func (a *Agent) endRemark(now node.Time, asked node.Asked) {
	a.machine.Answer(now, asked, []byte("written"))
}

// forget drops the lines and the answers that are kept.
func (l *lookup) forget() {
	l.searcher, l.searches, l.done = nil, slices.Delete(l.searches, 0, l.done), 0
}

func (a *Agent) consult(searcher *query.Searcher, question []byte) ([]byte, error) {
	told, _ := a.toldKeys()
	if !query.IsInquiry(question) {
		searcher.Told, searcher.Pause = &told, a.node.pause
		return searcher.Advance(question, a.lookup.settings.Dir)
	}
	return query.Testify(a.lookup.settings, question, told, a.node.pause)
}

func (a *Agent) search(s *search) {
	l := &a.lookup
	if l.searcher == nil {
		l.searcher = new(query.Searcher)
		l.idle = a.node.NewTimer(l.forget)
	}
	l.idle.Set(a.node.Loop().Now() + keptLines)
	searcher := l.searcher
	a.node.behind(searches)(func() {
		answer, err := a.consult(searcher, s.asked.Question)
		if err != nil {
			slog.Error("the retained record cannot be searched", "node", a.node.Config.Node, "error", err)
		}
		a.node.Post(func(now node.Time) {
			if s.answer, l.done = answer, l.done+1; l.done > keptSearches {
				l.searches, l.done = l.searches[1:], l.done-1
			}
			a.machine.Answer(now, s.asked, answer)
			if l.done < len(l.searches) {
				a.search(l.searches[l.done])
			}
		})
	})
}
