package copier

import (
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

var (
	noon               = time.Date(2030, 5, 1, 12, 0, 0, 0, time.UTC)
	leading, following = node.Agent(4, 0), node.Agent(4, 1)
)

// emptyRecord is that of an agent of zone 4.
func emptyRecord(t *testing.T) record.Settings {
	return record.Settings{Dir: filepath.Join(t.TempDir(), record.Folder), Zone: 4, Days: func() int { return 2 }}
}

func copierOf(s record.Settings, self node.ID) *Copier {
	return New(s, self, []node.ID{leading, following})
}

func TestANoteNamesOnlyADay(t *testing.T) {
	for _, misnamed := range []note{
		{Reply: true, File: "../../../state.0", Text: []byte{0}},
		{Of: leading, File: "2030-05-01.jsonl./../../../../state.0"},
		{Reply: true, List: true, Held: []holding{{Of: leading, File: "../state.0"}}},
	} {
		_, err := copierOf(emptyRecord(t), following).Hear(noon, leading, misnamed.to(following).Text)
		require.ErrorContains(t, err, "not in this build's format")
	}
}

// zone is three copiers on a network that loses, repeats and reorders.
type zone struct {
	t       *testing.T
	random  *rand.Rand
	now     time.Time
	copiers [3]*Copier
	behind  bool
	// watch, if set, is called after each step.
	watch func()
}

func (z *zone) replace(i int) {
	agents := []node.ID{node.Agent(4, 0), node.Agent(4, 1), node.Agent(4, 2)}
	z.copiers[i] = New(record.Settings{Dir: z.t.TempDir(), Zone: 4, Days: func() int { return 5 }}, agents[i], agents)
}

func (z *zone) run(length time.Duration) (sent int) {
	type flight struct {
		from node.ID
		Note
	}
	var flying []flight
	send := func(from *Copier, notes []Note, err error) {
		require.NoError(z.t, err)
		for _, n := range notes {
			sent++
			for range []int{0, 0, 1, 1, 1, 1, 1, 1, 1, 2}[z.random.IntN(10)] {
				flying = append(flying, flight{from.self, n})
			}
		}
	}
	for end := z.now.Add(length); z.now.Before(end); z.now = z.now.Add(50 * time.Millisecond) {
		arriving := flying
		flying = nil
		z.random.Shuffle(len(arriving), func(i, j int) { arriving[i], arriving[j] = arriving[j], arriving[i] })
		for _, f := range arriving {
			if z.random.IntN(4) == 0 {
				flying = append(flying, f)
				continue
			}
			to := z.copiers[f.To.Index()]
			notes, err := to.Hear(z.now, f.from, f.Text)
			send(to, notes, err)
		}
		for _, c := range z.copiers {
			c.synced = z.now // which would only cost time
			notes, err := c.Step(z.now)
			send(c, notes, err)
			z.behind = z.behind || c.Behind(z.now)
		}
		if z.watch != nil {
			z.watch()
		}
	}
	return sent
}

// holds lists the contents of an agent's files.
func (z *zone) holds(i int) (texts []string) {
	require.NoError(z.t, filepath.WalkDir(z.copiers[i].settings.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			var text []byte
			text, err = os.ReadFile(path)
			texts = append(texts, string(text))
		}
		return err
	}))
	return texts
}

// An agent's `record/copies/a3.1/` has the same files as the record of a3.1, and is synced every 10 s.
func TestEveryAgentComesToHoldEachFile(t *testing.T) {
	for seed := range uint64(5) {
		z := &zone{t: t, random: rand.New(rand.NewPCG(seed, 0)), now: noon}
		for i := range z.copiers {
			z.replace(i)
		}
		var written []string
		for turn := range 7 {
			z.replace(turn % 3)
			for _, name := range []string{"2030-04-29.jsonl", "2030-05-01.jsonl"}[min(turn, 1):] {
				text := make([]byte, 1+z.random.IntN(30_000)+max(0, 1-turn)*150_000)
				for i := range text {
					text[i] = byte(z.random.Uint32())
				}
				require.NoError(t, appendTo(filepath.Join(z.copiers[turn%3].settings.Dir, name), text))
				written = append(written, string(text))
			}
			z.run(time.Minute)
			for i, c := range z.copiers {
				held := z.holds(i)
				lost := slices.IndexFunc(written, func(text string) bool { return !slices.Contains(held, text) })
				require.Equal(t, -1, lost, "seed %d, turn %d: agent %d lacks a file", seed, turn, i)
				require.LessOrEqual(t, len(held), 2*len(written), "two peers may give it the same at once, but copies do not breed")
				require.False(t, c.Behind(z.now))
			}
		}
		require.True(t, z.behind, "a new agent says that it is catching up")
		require.Less(t, z.run(time.Minute), 1000, "agents that have everything say little")
	}
}

func TestACopyLeavesRoomForHeartbeatsOnANarrowLink(t *testing.T) { copyOnANarrowLink(t, 0) }

func TestACopyLeavesRoomBehindAShaperThatLetsABurstThrough(t *testing.T) {
	for _, burst := range []time.Duration{2500, 4000, 16000} {
		copyOnANarrowLink(t, burst)
	}
}

func copyOnANarrowLink(t *testing.T, burst time.Duration) {
	const perByte = 8 * time.Second / 256_000
	l, follower := emptyRecord(t), emptyRecord(t)
	original := filepath.Join(l.Dir, noon.Format(record.FileLayout))
	require.NoError(t, appendTo(original, make([]byte, 200_000)))
	server, copier := copierOf(l, leading), copierOf(follower, following)
	type queued struct {
		text    []byte
		arrives time.Time
	}
	var queue []queued
	free := noon.Add(-burst * perByte) // the shaper starts full
	for now := noon; now.Sub(noon) < 15*time.Second; now = now.Add(time.Millisecond) {
		questions, err := copier.Step(now)
		for ; len(queue) > 0 && !queue[0].arrives.After(now) && err == nil; queue = queue[1:] {
			var next []Note
			next, err = copier.Hear(now, leading, queue[0].text)
			questions = append(questions, next...)
		}
		require.NoError(t, err)
		for _, question := range questions {
			replies, err := server.Hear(now, following, question.Text)
			require.NoError(t, err)
			for _, reply := range replies {
				free = slices.MaxFunc([]time.Time{free, now.Add(-burst * perByte)}, time.Time.Compare).Add(time.Duration(100+len(reply.Text)) * perByte)
				queue = append(queue, queued{reply.Text, free})
				require.Less(t, free.Sub(now), 120*time.Millisecond, "a heartbeat would be queued for so long")
			}
		}
	}
	copied, err := extentOf(filepath.Join(follower.CopiesOf(leading), filepath.Base(original)))
	require.NoError(t, err)
	require.EqualValues(t, 200_000, copied.Size)
}

// `RecordBehind` is raised once an agent has been catching up for 5 s.
func TestANewAgentIsBehindUntilItHasWhatNoOriginalHas(t *testing.T) {
	z := &zone{t: t, random: rand.New(rand.NewPCG(1, 0)), now: noon}
	for i := range z.copiers {
		z.replace(i)
	}
	texts := []string{strings.Repeat("only in copies", 1500), strings.Repeat("an original", 30_000)}
	for i, text := range texts {
		require.NoError(t, appendTo(filepath.Join(z.copiers[i].settings.Dir, noon.Format(record.FileLayout)), []byte(text)))
	}
	z.run(time.Minute)
	z.replace(0)
	z.run(BehindAfter + time.Second)
	z.watch = func() {
		if !z.copiers[0].Behind(z.now) {
			held := z.holds(0)
			require.True(t, slices.Contains(held, texts[0]) && slices.Contains(held, texts[1]), "its alert has ended")
			z.watch = nil
		}
	}
	z.run(time.Minute)
	require.Nil(t, z.watch, "its alert lasts")
}

func TestACopyThatIsSetAsideOnceListedIsFetchedOnce(t *testing.T) {
	old, fresh := []byte(strings.Repeat("old\n", 500)), []byte(strings.Repeat("new\n", 2000))
	require.ElementsMatch(t, [][]byte{old, fresh}, inheritWhileSetAside(t, old, fresh))
}

// A peer sets its copy aside just when the agent that lost the original has come back for it.
func TestACopyThatIsSetAsideForAnEmptyOneIsFetchedInTheSameWalk(t *testing.T) {
	old := []byte(strings.Repeat("old\n", 500))
	require.Equal(t, [][]byte{old}, inheritWhileSetAside(t, old, nil))
}

// inheritWhileSetAside returns the copies that one walk fetches, if another file takes the old one's name once that is listed.
func inheritWhileSetAside(t *testing.T, old, fresh []byte) (copies [][]byte) {
	const today = "2030-05-01.jsonl"
	l, follower, third := emptyRecord(t), emptyRecord(t), node.Agent(4, 2)
	path := filepath.Join(l.CopiesOf(third), today)
	require.NoError(t, appendTo(path, old))
	server, copier := copierOf(l, leading), copierOf(follower, following)
	replace := sync.OnceFunc(func() {
		require.NoError(t, os.Rename(path, record.SetAside(path, 1)))
		require.NoError(t, appendTo(path, fresh))
	})
	for round, asked := 0, 0; round < 2; round++ { // the first shows that the peer has copies
		now := noon.Add(time.Duration(round) * time.Millisecond)
		questions, err := copier.Step(now)
		for require.NoError(t, err); len(questions) > 0; questions, asked = questions[1:], asked+1 {
			require.Less(t, asked, 100, "it asks without end")
			replies, err := server.Hear(now, following, questions[0].Text)
			require.NoError(t, err)
			for _, reply := range replies {
				if n, _ := parseNote(leading, reply.Text); len(n.Held) > 0 {
					replace()
				}
				next, err := copier.Hear(now, leading, reply.Text)
				require.NoError(t, err)
				questions = append(questions, next...)
			}
		}
	}
	for _, version := range record.Versions(filepath.Join(follower.CopiesOf(third), today)) {
		text, err := os.ReadFile(version)
		require.NoError(t, err)
		copies = append(copies, text)
	}
	return copies
}
