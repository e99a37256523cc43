package service

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/nodeconfig"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// obstruct puts a link to itself in a file's place. Opening that fails, as it does in a process that is short of open files.
func obstruct(t *testing.T, path string) (mend func()) {
	aside := filepath.Join(t.TempDir(), "aside")
	missing := errors.Is(os.Rename(path, aside), os.ErrNotExist)
	require.NoError(t, os.Symlink(path, path))
	return func() {
		_, err := os.Readlink(path)
		require.NoError(t, err, "it has been overwritten")
		require.NoError(t, os.Remove(path))
		if !missing {
			require.NoError(t, os.Rename(aside, path))
		}
	}
}

func TestAnAgentWaitsForAFileThatItCannotReadAndChangesNothing(t *testing.T) {
	agent := node.Agent(0, 0)
	for _, name := range []string{disk.SlotFile(0), disk.SlotFile(1), "state.outdated", record.MembersFile, record.Folder, disk.ForeignFolder, turnsFile(agent)} {
		inYard(t, func(t *testing.T, y *yard) {
			y.write(agent, func(c *nodeconfig.Config) { c.Turn = 1 })
			require.NoError(t, errors.Join(y.Reload(), y.Stop([]string{agent.String()})))
			data := filepath.Join(y.data, agent.String())
			before, _ := filepath.Glob(filepath.Join(data, "*"))
			mend := obstruct(t, filepath.Join(data, name))
			require.ErrorIs(t, y.Start([]string{agent.String()}), files.ErrUnread, name)
			time.Sleep(3 * files.GiveUpAfter)
			synctest.Wait()
			mend()
			after, _ := filepath.Glob(filepath.Join(data, "*"))
			require.Equal(t, before, after, name)
			time.Sleep(longestRestart + time.Second)
			require.Equal(t, Running, y.Statuses()[agent].State, name)
		})
	}
}

func TestARelaysNodeRunsWithoutAFileThatItCannotReadAndRestartsOnceItCan(t *testing.T) {
	const fact = "fact"
	for _, pattern := range []string{"memory-*", turnsFile(victim)} {
		inYard(t, func(t *testing.T, y *yard) {
			lives := func() []*ticking {
				synctest.Wait()
				y.mu.Lock()
				defer y.mu.Unlock()
				return y.lives[victim]
			}
			set := func(m *ticking, value uint64) {
				m.Post(func(node.Time) { m.Setup.Memory.Set(fact, value) })
				time.Sleep(3 * files.GiveUpAfter)
				synctest.Wait()
			}
			y.write(victim, func(c *nodeconfig.Config) { c.Turn = 1 })
			require.NoError(t, y.Reload())
			set(lives()[0], 1)
			require.NoError(t, y.Stop([]string{victim.String()}))
			paths, _ := filepath.Glob(filepath.Join(y.data, victim.String(), pattern))
			require.Len(t, paths, 1)
			mend := obstruct(t, paths[0])

			require.NoError(t, y.Start([]string{victim.String()}))
			blind, want := lives()[1], uint64(2)
			if blind.Setup.Memory.Lost() {
				want = 1
			}
			require.Equal(t, pattern == "memory-*", blind.Setup.Memory.Lost())
			set(blind, 2)
			require.Len(t, lives(), 2)
			mend()
			time.Sleep(3 * files.RereadEvery)
			require.Len(t, lives(), 3)
			require.False(t, lives()[2].Setup.Memory.Lost())
			require.Equal(t, want, lives()[2].Setup.Memory.Get(fact))
		})
	}
}

func TestStartsThatHangAreFewAndKeepNoRelayFromItsNode(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		const agents = 3 * startsWidth
		hung, thawed := make(chan node.ID, agents), make(chan struct{})
		y.opening = func(id node.ID) error {
			if id.Role() == node.RoleAgent {
				hung <- id
				<-thawed
			}
			return nil
		}
		for zone := range agents {
			y.write(node.Agent(zone, 0), nil)
		}
		began := time.Now()
		require.ErrorContains(t, y.Reload(), "may hang")
		y.mu.Lock()
		born := y.lives[victim][0].born
		y.mu.Unlock()
		require.Less(t, born.Sub(began), turnLength)
		require.Len(t, hung, startsWidth)
		require.Equal(t, Running, y.Statuses()[victim].State)
		close(thawed)
		time.Sleep(time.Minute)
		require.Equal(t, Running, y.Statuses()[node.Agent(agents-1, 0)].State)
	})
}

func TestAReloadWhoseSyncsHangEnds(t *testing.T) {
	inYard(t, func(t *testing.T, y *yard) {
		require.NoError(t, y.Reload())
		for range startsWidth {
			y.runner.gates.syncs <- struct{}{}
		}
		require.ErrorIs(t, y.Reload(), errUnsynced)
		for range startsWidth {
			<-y.runner.gates.syncs
		}
		require.NoError(t, y.Reload())
	})
}
