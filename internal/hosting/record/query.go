package record

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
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
	// Doubt says why the relay may have left the group by the time asked for, if it may have.
	Doubt string `json:"doubt,omitempty"`
}

// Query says which group a relay was on at a time, from the record folders of its zone's agents.
// A folder that does not exist belongs to an agent that has never led.
func Query(dirs []string, relay node.ID, at time.Time) (Stay, error) {
	if relay.Role() != node.RoleRelay {
		return Stay{}, fmt.Errorf("%s is not a relay", relay)
	}
	q := &query{relay: relay, at: at, reach: map[uint64]time.Time{}}
	var paths []string
	for _, dir := range dirs {
		names, err := days(dir)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return Stay{}, err
		}
		// The day before may have the state, and the day after a report that came late.
		i, _ := slices.BinarySearch(names, at.UTC().Format(fileLayout))
		for _, name := range names[max(0, i-1):min(len(names), i+2)] {
			paths = append(paths, filepath.Join(dir, name))
		}
	}
	// Two passes, so that no more than a few entries are held.
	for _, take := range []func(*entry){q.findStay, q.findCertificate} {
		for _, path := range paths {
			if err := read(path, relay.Zone(), take); err != nil {
				return Stay{}, err
			}
		}
		if q.latest == nil {
			return Stay{}, ErrUnknown
		}
	}
	return Stay{Group: q.latest.Confirmed.Group, Since: q.latest.Confirmed.Since, Certificate: q.certificate, Doubt: q.doubt()}, nil
}

type query struct {
	relay node.ID
	at    time.Time

	// latest is the last word from the relay about a stay that began by then.
	latest *entry
	// reach is how far each term's entries go.
	reach       map[uint64]time.Time
	lost        bool
	inForce     *Certificate
	certificate *Certificate
}

func (q *query) findStay(e *entry) {
	if e.At.After(q.reach[e.Term]) {
		q.reach[e.Term] = e.At
	}
	switch c := e.Confirmed; {
	case c != nil && c.Relay == q.relay.Index() && !c.Since.After(q.at):
		// Terms order what clocks cannot, and within one the file does.
		if q.latest == nil || e.Term >= q.latest.Term {
			q.latest = e
		}
	case e.Certified != nil && !e.At.After(q.at):
		if q.inForce == nil || e.Certified.Epoch > q.inForce.Epoch {
			q.inForce = e.Certified
		}
	case e.LostSince != nil:
		q.lost = q.lost || !e.LostSince.After(q.at) && !q.at.After(e.At)
	}
}

// findCertificate takes the one that the relay moved under or, failing that, the newest by then
// that named its group.
func (q *query) findCertificate(e *entry) {
	c, stay, index := e.Certified, q.latest.Confirmed, q.relay.Index()
	if c == nil || index >= len(c.Groups) || c.Groups[index] != int(stay.Group) {
		return
	}
	exact := func(c *Certificate) bool { return c.Epoch == stay.Epoch }
	if !e.At.After(q.at) && (q.certificate == nil || exact(c) || !exact(q.certificate) && c.Epoch > q.certificate.Epoch) {
		q.certificate = c
	}
}

func (q *query) doubt() string {
	switch {
	case !q.at.After(q.latest.At):
		return ""
	case q.lost:
		return "the leader could not write its record at that time"
	case q.reach[q.latest.Term].Before(q.at):
		return "no leader's record of this relay reaches that time; without a leader it was on its default within 5 s"
	case q.inForce != nil && slices.Contains(q.inForce.Pinned, q.relay.Index()):
		return "the relay was silent, slow or held, and so assigned its default"
	default:
		return ""
	}
}

// read calls take with each entry of a file but its headers. A line that a crash tore is followed by
// a header or by nothing; any other that cannot be read is an error.
func read(path string, zone int, take func(*entry)) error {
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
			take(e)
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
