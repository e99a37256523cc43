package disk

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/epochrelay/epochrelay/internal/files/faulttest"
)

// server is a process with a writer and two agents' stores. It goes on after any error, as `serve` does.
type server struct {
	dir    string
	say    func(string)
	w      *Writer
	stores [2]*Store
}

func (s *server) folder(store int) string { return filepath.Join(s.dir, fmt.Sprint("a", store)) }

func (s *server) boot() {
	s.w, _ = OpenWriter(filepath.Join(s.dir, "writes"))
	for i := range s.stores {
		s.start(i)
	}
}

// start tries again once, and says what the agent would start from.
func (s *server) start(store int) {
	for range 2 {
		opened, blob, err := OpenIn(s.w, fmt.Sprint(store), s.folder(store))
		if s.stores[store] = opened; err == nil {
			s.say(fmt.Sprintf("found %d %.2s %s", store, blob, opened.Doubt()))
			return
		}
	}
}

func (s *server) write(store int, value string) {
	if s.stores[store] == nil {
		return
	}
	s.say(fmt.Sprintf("tries %d %s", store, value))
	if s.stores[store].Write([]byte(value+strings.Repeat(".", 2*blockSize))) == nil {
		s.say(fmt.Sprintf("has %d %s", store, value))
	}
}

// restart is what a reload does to a node.
func (s *server) restart(store int) {
	if old := s.stores[store]; old != nil {
		_ = errors.Join(old.Leave(), old.Tend(), old.Close())
	}
	s.start(store)
}

// widen has the next flush find the tail full, and the states crowded.
func (s *server) widen() {
	if s.w != nil && s.w.try() == nil {
		s.w.states, s.w.store.tail.end = writerReserve/3, s.w.store.sizes[SlotOf(s.w.store.number)]
	}
}

// end leaves the files as a kill does.
func (s *server) end() {
	for _, store := range s.stores {
		if store != nil {
			_ = store.Close()
		}
	}
	if s.w != nil {
		_ = s.w.Close()
	}
}

// judgeServer requires that each start, and two clean ones after them, find the last confirmed blob or one tried since, with no doubt.
func judgeServer(before string) func(dir string, said []string) error {
	return func(dir string, said []string) error {
		for range 2 {
			s := &server{dir: dir, say: func(line string) { said = append(said, line) }}
			s.boot()
			clean := s.w != nil && !slices.Contains(s.stores[:], nil)
			if s.end(); !clean {
				return errors.New("a clean start fails")
			}
		}
		allowed := map[string][]string{"0": {before}, "1": {before}}
		for _, line := range said {
			words := append(strings.SplitN(line, " ", 4), "", "", "")
			switch verb, store, value, doubt := words[0], words[1], words[2], words[3]; {
			case verb == "tries":
				allowed[store] = append(allowed[store], value)
			case verb == "has":
				allowed[store] = []string{value}
			case verb == "found" && (doubt != "" || !slices.Contains(allowed[store], value)):
				return fmt.Errorf("%q, in %q", line, said)
			}
		}
		if verdicts, _ := filepath.Glob(filepath.Join(dir, "*", "state.[do]*")); len(verdicts) > 0 {
			return fmt.Errorf("sound files have led to %v", verdicts)
		}
		return nil
	}
}

func TestNoFailedCallOrKillSpoilsAFirstStart(t *testing.T) {
	faulttest.Sweep(t, faulttest.Story{
		Play: func(dir string, say func(string)) {
			s := &server{dir: dir, say: say}
			s.boot()
			s.write(0, "10")
			s.write(0, "11")
		},
		Judge: judgeServer(""),
	})
}

// The earlier process was killed with its last blobs in the writer alone, whose files differ in size.
func TestNoFailedCallOrKillLosesAStateOrCallsItLost(t *testing.T) {
	faulttest.Sweep(t, faulttest.Story{
		Prepare: func(dir string) error {
			s := &server{dir: dir, say: func(string) {}}
			s.boot()
			defer s.end()
			s.write(0, "00")
			s.write(1, "00")
			s.widen()
			s.write(0, "01")
			s.write(1, "01")
			if sizes := s.w.store.sizes; sizes[0] == sizes[1] {
				return errors.New("no file has been widened")
			}
			return nil
		},
		Play: func(dir string, say func(string)) {
			s := &server{dir: dir, say: say}
			s.boot()
			for _, value := range []string{"10", "11"} {
				s.write(0, value)
				s.write(1, value)
			}
			s.restart(0)
			s.write(0, "12")
			s.widen()
			s.write(1, "13")
			s.write(0, "13")
			if s.stores[1] != nil {
				_ = s.stores[1].Settle()
			}
			s.write(1, "14")
		},
		Judge: judgeServer("01"),
	})
}
