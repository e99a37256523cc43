// Package diary is the audit's own record of a deployed cluster, and its checker: what clients
// sent and got back, what the devices were told, and which failures were made, on one clock.
package diary

import (
	"bufio"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/audit/spec"
)

// The files of a live audit's folder.
const (
	File     = "diary.jsonl"
	PlanFile = "plan/plan.jsonl.gz"
)

// Version is that of the diary's format.
const Version = 3

// The kinds of entry.
const (
	Header  = "header"  // Value is the version, Op the part of the audit, and Path the wall clock at time 0
	Keys    = "keys"    // the agents' public Keys
	Call    = "call"    // ID, Op, Node, Path; Value is a status; Code is the answer due, if only one is right, and Says its error code
	Reply   = "reply"   // ID, Code (0 if there was none), Body
	Group   = "group"   // the relay Node is on group Value; Op is "grant" or "fallback"
	Power   = "power"   // the relay Node has booted on group Value, or with 0 has lost its power
	Pickup  = "pickup"  // Value is 1 at pickup and 0 at dropout
	Select  = "select"  // a gateway wrote a group; Value is Late or Again if it had read a pickup, and Code if local control
	Denied  = "denied"  // the relay Node turned down the write Op, with no pickup or person to explain that
	Cap     = "cap"     // the site Node may give Value
	Sun     = "sun"     // the inverter Node now shows that it could give Value
	Fail    = "fail"    // Op begins for Node
	Heal    = "heal"    // and ends
	Secret  = "secret"  // the file Path; Value is 1 if others can read it or a log has its content
	Stall   = "stall"   // the audit itself was kept from running for Value ms
	Exited  = "exited"  // Node's process ended by itself
	Settled = "settled" // nothing has failed for spec.Patience
	Started = "started" // Node's process is about to start
	Killed  = "killed"  // and has been killed
	Ran     = "ran"     // the command Path ended with Value and Body; the check Op needs Code and Says
	Line    = "line"    // Body is from Node's log, and may be much older
	Event   = "event"   // the stream gave Body
	Days    = "days"    // Body lists the files of Node's record, which began with OldDays empty ones
	Whole   = "whole"   // the audit was not a short one, so every check is due
	Ended   = "ended"   // the audit played all that it was to
)

// Only a selection that was already on its way may follow the read of a signal that forbids one.
const (
	// Again is a second selection.
	Again = 1
	// Late is a first, which came more than the relay's write bound after the read.
	Late = 2
)

// InTime ends the name of the part of a check that rests on a prompt answer. The rest holds whatever the timing.
//
// Once a gateway has read a pickup or local control, one selection that was on its way may follow. That it comes within the
// write bound is a check of its own, whose name ends in `, in time`. So is the promptness of `P6 permits` and of `commissioned`.
//
//reference:audit What a check allows
const InTime = ", in time"

// Hasty ends the path of a request that gives up before any answer can be expected.
const Hasty = "?wait=1ms"

// TakeBack is what a release says if it only takes a relay back from a person, and so may lift no hold.
const TakeBack = "take back"

// Overlong ends the path of an order whose name is longer than the API takes.
const Overlong = "-whose-name-goes-on-for-longer-than-the-sixty-characters-allowed"

// The failures in which a node must achieve nothing. Under the second, its plan's digest starts with OtherDigest.
const (
	Replay      = "replay"
	OtherPlan   = "other plan"
	OtherDigest = "0123456789ab"
)

// An agent's record has OldDays days at first, from FirstDay on. It is to keep KeptDays, with today.
const (
	OldDays  = 560
	KeptDays = 1 + 550
	FirstDay = "2001-01-01"
)

// Off is the status or cap of a disconnected site. Any other is in thousandths of nameplate.
const Off = -1

// Unrestricted is the cap of an inverter with no limit in force.
const Unrestricted = 1001

// Entry is one line.
type Entry struct {
	T     time.Duration   `json:"t"`
	Kind  string          `json:"k"`
	Node  string          `json:"n,omitzero"`
	Op    string          `json:"op,omitzero"`
	Path  string          `json:"path,omitzero"`
	ID    int             `json:"id,omitzero"`
	Value int             `json:"value,omitzero"`
	Code  int             `json:"code,omitzero"`
	Says  string          `json:"says,omitzero"`
	Body  json.RawMessage `json:"body,omitzero"`
	Keys  spec.Keys       `json:"keys,omitzero"`
	// Via is the number of the API that a call goes to.
	Via int `json:"via,omitzero"`

	// dark is when a relay that boots had lost its power.
	dark time.Duration
}

// Read returns the plan and the diary that a live audit left.
func Read(dir string) (*spec.Plan, []Entry, error) {
	p, err := spec.ReadPlan(filepath.Join(dir, PlanFile))
	if err != nil {
		return nil, nil, err
	}
	file, err := os.Open(filepath.Join(dir, File))
	if err != nil {
		return nil, nil, err
	}
	defer func() { _ = file.Close() }()
	var entries []Entry
	for lines := json.NewDecoder(bufio.NewReader(file)); lines.More(); {
		entries = append(entries, Entry{})
		if err := lines.Decode(&entries[len(entries)-1]); err != nil {
			return nil, nil, fmt.Errorf("%s:%d: %w", file.Name(), len(entries), err)
		}
	}
	if len(entries) == 0 || entries[0].Kind != Header || entries[0].Value != Version {
		return nil, nil, fmt.Errorf("%s is no diary of version %d", file.Name(), Version)
	}
	if !slices.ContainsFunc(entries, func(e Entry) bool { return e.Kind == Ended || e.Kind == Whole }) {
		return nil, nil, fmt.Errorf("%s has no end: the audit was interrupted, so its checks were not all made", file.Name())
	}
	return p, entries, nil
}
