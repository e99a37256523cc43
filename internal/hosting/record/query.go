package record

import (
	"bufio"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// ErrUnknown says that the record holds nothing on a relay as early as the time asked for.
var ErrUnknown = errors.New("the record holds nothing on that relay at that time")

// Stay is a relay's time on one group.
type Stay struct {
	// Group is 0 if the relay was inactive.
	Group plan.Group `json:"group"`
	Since time.Time  `json:"since"`
	// Certificate named that group. A relay needs none to be on its default.
	Certificate *Certificate `json:"certificate,omitempty"`
	// Held says that an operator held the relay, or its whole zone, at that time.
	Held bool `json:"held,omitempty"`
	// Doubt says why the relay may have left the group by the time asked for, if it may have.
	Doubt string `json:"doubt,omitempty"`
}

// Query says which group a relay was on at a time, from the record folders of its zone's agents.
// A folder that does not exist belongs to an agent that has yet to record or copy anything.
func Query(dirs []string, relay node.ID, at time.Time) (Stay, error) {
	return Gather(relay, at, func(search []byte) (_ []byte, err error) {
		for i := 0; err == nil && i < len(dirs); i++ {
			search, err = Advance(search, dirs[i])
		}
		return search, err
	})
}

// Gather is Query for records that lie elsewhere. tour takes a search to each of the zone's agents
// in turn, to Advance it there. There are two tours, so that a search holds only a few entries.
func Gather(relay node.ID, at time.Time, tour func(search []byte) ([]byte, error)) (Stay, error) {
	if relay.Role() != node.RoleRelay {
		return Stay{}, fmt.Errorf("%s is not a relay", relay)
	}
	q := &query{Version: version, Relay: relay, At: at}
	for _, q.Second = range []bool{false, true} {
		search, err := json.Marshal(q)
		if err == nil {
			search, err = tour(search)
		}
		if err == nil {
			q, err = parseSearch(search)
		}
		if err != nil {
			return Stay{}, err
		}
		if q.Latest == nil {
			return Stay{}, ErrUnknown
		}
	}
	stay := Stay{Group: q.Latest.Confirmed.Group, Since: q.Latest.Confirmed.Since, Certificate: q.Certificate, Doubt: q.doubt()}
	if q.InForce != nil {
		stay.Held = q.InForce.ZoneHeld || slices.Contains(q.InForce.Held, relay)
	}
	return stay, nil
}

// Advance adds to a search what one agent's record folder has.
func Advance(search []byte, dir string) ([]byte, error) {
	q, err := parseSearch(search)
	if err != nil {
		return nil, err
	}
	if err := q.search(dir); err != nil {
		return nil, err
	}
	copies, _ := os.ReadDir(filepath.Join(dir, copiesFolder))
	for _, of := range copies {
		// A damaged copy ends at the damage, and the answer is then in doubt unless another reaches further.
		_ = q.search(filepath.Join(dir, copiesFolder, of.Name()))
	}
	// Whatever has a later word of another term also has that term's reach.
	maps.DeleteFunc(q.Reach, func(term uint64, _ time.Time) bool { return q.Latest == nil || term != q.Latest.Term })
	return json.Marshal(q)
}

// search reads one agent's record, or a copy of it.
func (q *query) search(dir string) error {
	names, err := days(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	take := q.findStay
	if q.Second {
		take = func(e *entry, at place) {
			q.findCertificate(e)
			q.findMoves(e, at)
		}
	}
	// The day before may have the state, and the day after a report that came late.
	i, _ := slices.BinarySearch(names, q.At.UTC().Format(fileLayout))
	for _, name := range names[max(0, i-1):min(len(names), i+2)] {
		for _, path := range versions(filepath.Join(dir, name)) {
			if err := read(path, q.Relay.Zone(), func(e *entry, line int) { take(e, place{name, line}) }); err != nil {
				return err
			}
		}
	}
	return nil
}

// place is where an entry stands, in the original and in every copy.
type place struct {
	File string
	Line int
}

func (p place) compare(other place) int {
	return cmp.Or(cmp.Compare(p.File, other.File), p.Line-other.Line)
}

// query is a search under way.
type query struct {
	Version int
	Relay   node.ID
	At      time.Time
	// Second is set once Latest is final.
	Second bool

	// Latest is the last word from the relay about a stay that began by then.
	Latest *entry
	Place  place
	// Reach is how far each term's entries go.
	Reach                map[uint64]time.Time `json:",omitempty"`
	Lost                 bool
	InForce, Certificate *Certificate
	Moves                moves
}

func parseSearch(search []byte) (*query, error) {
	q := &query{Reach: map[uint64]time.Time{}}
	err := json.Unmarshal(search, q)
	if err != nil || q.Version != version || q.Reach == nil || q.Second && q.Latest == nil || q.Latest != nil && q.Latest.Confirmed == nil {
		return nil, errors.New("the search is not in this build's format")
	}
	return q, nil
}

func (q *query) findStay(e *entry, at place) {
	if e.At.After(q.Reach[e.Term]) {
		q.Reach[e.Term] = e.At
	}
	switch c := e.Confirmed; {
	case c != nil && c.Relay == q.Relay.Index() && !c.Since.After(q.At):
		// Terms order what clocks cannot, and within one the file does.
		if q.Latest == nil || cmp.Or(cmp.Compare(e.Term, q.Latest.Term), at.compare(q.Place)) > 0 {
			q.Latest, q.Place = e, at
		}
	case e.Certified != nil && !e.At.After(q.At):
		if q.InForce == nil || e.Certified.Epoch > q.InForce.Epoch {
			q.InForce = e.Certified
		}
	case e.LostSince != nil:
		q.Lost = q.Lost || !e.LostSince.After(q.At) && !q.At.After(e.At)
	}
}

// findCertificate takes the one that the relay moved under or, failing that, the newest by then
// that named its group.
func (q *query) findCertificate(e *entry) {
	c, stay, index := e.Certified, q.Latest.Confirmed, q.Relay.Index()
	if c == nil || index >= len(c.Groups) || c.Groups[index] != int(stay.Group) {
		return
	}
	exact := func(c *Certificate) bool { return c.Epoch == stay.Epoch }
	if !e.At.After(q.At) && (q.Certificate == nil || exact(c) || !exact(q.Certificate) && c.Epoch > q.Certificate.Epoch) {
		q.Certificate = c
	}
}

func (q *query) doubt() string {
	switch {
	case !q.At.After(q.Latest.At):
		return ""
	case q.Lost:
		return "the leader could not write its record at that time"
	case q.Reach[q.Latest.Term].Before(q.At):
		return "no leader's record of this relay reaches that time; without a leader it was on its default within 5 s"
	case q.InForce != nil && slices.Contains(q.InForce.Pinned, q.Relay.Index()):
		return "the relay was silent, slow or held, and so assigned its default"
	case q.Moves.unreported(int(q.Latest.Confirmed.Group)):
		return "another group had been assigned, and the relay may have taken it without its report arriving"
	default:
		return ""
	}
}

// read calls take with each entry of a file but its headers. A line that a crash tore is followed by
// a header or by nothing; any other that cannot be read is an error.
func read(path string, zone int, take func(e *entry, line int)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	lines, torn, headed := bufio.NewScanner(file), 0, false
	lines.Buffer(nil, 16<<20)
	for number := 1; lines.Scan(); number++ {
		e := new(entry)
		switch err := json.Unmarshal(lines.Bytes(), e); {
		case len(lines.Bytes()) == 0:
		case err != nil:
			torn = number
		case e.Header == nil && (torn > 0 || !headed):
			return fmt.Errorf("%s:%d: the record is damaged", path, max(1, torn))
		case e.Header == nil:
			take(e, number)
		case e.Header.Version != version:
			return fmt.Errorf("%s:%d: version is %d, and this build reads %d", path, number, e.Header.Version, version)
		case e.Header.Zone != zone:
			return fmt.Errorf("%s:%d: this is the record of zone %d, not of zone %d", path, number, e.Header.Zone, zone)
		default:
			torn, headed = 0, true
		}
	}
	if err := lines.Err(); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
