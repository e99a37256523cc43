// Package where shows where the time goes in a run's bursts: the instants at which relays must move on many feeders.
package where

import (
	"cmp"
	"maps"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
	"github.com/epochrelay/epochrelay/internal/testbed/check"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// The phases of a job, in the order in which they end. Its epoch is the first that names other groups.
const (
	writeBegun = iota
	written
	certified
	firstMove
	lastMove
	phases
)

// job is one feeder's part in a burst.
type job struct {
	zone int
	// at is the burst's time in the history, and ends are counted from that.
	at   time.Duration
	ends [phases]time.Duration
	// relays is how many had to move, and neighbours how many did in the whole substation.
	relays, neighbours int
	// server and field are the machines of its leader and its relays.
	server, field int
	// elected is set if the feeder had an election meanwhile.
	elected bool
}

// Run is a history's bursts.
type Run struct {
	header *history.Header
	mutex  sync.Mutex
	// moves has the checker's samples by zone, and then by their time from the scenario's zero.
	moves map[int]map[time.Duration][]time.Duration
	jobs  []*job
}

// Add takes in one of the checker's samples. Any goroutine may call it.
func (run *Run) Add(s check.Sample) {
	if s.Of != check.Switching {
		return
	}
	run.mutex.Lock()
	defer run.mutex.Unlock()
	if run.moves == nil {
		run.moves = map[int]map[time.Duration][]time.Duration{}
	}
	if run.moves[s.Zone] == nil {
		run.moves[s.Zone] = map[time.Duration][]time.Duration{}
	}
	run.moves[s.Zone][s.At] = append(run.moves[s.Zone][s.At], s.Took)
}

// read follows each job through the history, once all samples have been added.
func (run *Run) read(dir string) (err error) {
	if run.header, err = history.ReadHeader(dir); err != nil {
		return err
	}
	// A burst has a tenth of the feeders at least.
	feeders, leastBurst := map[time.Duration]int{}, max(2, len(slices.Concat(run.header.Parts...))/10)
	for _, zone := range run.moves {
		for at := range zone {
			feeders[at]++
		}
	}
	for _, zone := range run.moves {
		maps.DeleteFunc(zone, func(at time.Duration, _ []time.Duration) bool { return feeders[at] < leastBurst })
	}
	streams := make([]stream, len(run.header.Parts))
	var readers errgroup.Group
	readers.SetLimit(runtime.GOMAXPROCS(0))
	for part, zones := range run.header.Parts {
		streams[part] = stream{run: run, zones: zones, groups: map[int][]int{}, writes: map[epoch]write{}, due: map[int][]*job{}}
		readers.Go(func() error { return history.Read(history.StreamFile(dir, part), streams[part].take) })
	}
	err = readers.Wait()
	for _, s := range streams {
		run.jobs = append(run.jobs, s.jobs...)
	}
	slices.SortFunc(run.jobs, func(a, b *job) int { return cmp.Compare(a.ends[lastMove], b.ends[lastMove]) })
	return err
}

// stream follows one substation.
type stream struct {
	run   *Run
	zones []int
	field int
	// groups are those of each zone's last certificate.
	groups map[int][]int
	// writes has the earliest begun of each epoch's that ended before its certificate.
	writes map[epoch]write
	// due has each zone's jobs that have no certificate yet. The rival's never get one, so their first phases take no time.
	due  map[int][]*job
	jobs []*job
}

type epoch struct {
	zone   int
	number uint64
}

type write struct{ begun, ended time.Duration }

func (s *stream) take(r *history.Record) error {
	zone := r.Node.Zone()
	switch key := (epoch{zone, r.Epoch}); {
	case r.Kind == history.Begin:
		s.begin(r.At)
	case r.Kind == history.Adopted && r.Node.Role() == node.RoleRelay:
		s.field = r.Machine
	case r.Kind == history.Stored:
		if earlier, has := s.writes[key]; !has || r.At-r.Took < earlier.begun {
			s.writes[key] = write{r.At - r.Took, r.At}
		}
	case r.Kind == history.Elected:
		for _, j := range s.jobs {
			j.elected = j.elected || (j.zone == zone && j.at <= r.At && r.At <= j.at+j.ends[lastMove])
		}
	case r.Kind == history.Certified && s.writes[key] != write{}:
		s.certify(r, s.writes[key])
	}
	return nil
}

func (s *stream) begin(zero time.Duration) {
	together := map[time.Duration]int{}
	for _, zone := range s.zones {
		for at, moves := range s.run.moves[zone] {
			together[at] += len(moves)
		}
	}
	for _, zone := range s.zones {
		for _, at := range slices.Sorted(maps.Keys(s.run.moves[zone])) {
			moves := s.run.moves[zone][at]
			j := &job{zone: zone, at: zero + at, relays: len(moves), neighbours: together[at]}
			j.ends[firstMove], j.ends[lastMove] = slices.Min(moves), slices.Max(moves)
			s.due[zone], s.jobs = append(s.due[zone], j), append(s.jobs, j)
		}
	}
}

func (s *stream) certify(r *history.Record, w write) {
	zone := r.Node.Zone()
	regroups := !slices.Equal(s.groups[zone], r.Certificate.Groups)
	s.groups[zone] = r.Certificate.Groups
	for regroups && len(s.due[zone]) > 0 && s.due[zone][0].at <= w.begun {
		j := s.due[zone][0]
		j.ends[writeBegun], j.ends[written], j.ends[certified] = w.begun-j.at, w.ended-j.at, r.At-j.at
		j.server, j.field = r.Machine, s.field
		s.due[zone] = s.due[zone][1:]
	}
}
