// Package history is the record of a run: versioned JSON Lines, in one time-ordered stream
// for each independent part of the utility. docs/reference/history.md describes the format.
package history

import (
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Kind says what a record is, and so which of its fields are set.
type Kind string

// What nodes say; see FromEvent.
const (
	// Switched is only in version 1, where a relay and its node were one. It stands for `active`, with `group`, `epoch` and
	// `cause`. There, group 0 is inactive, a relay that is down or paused trips nothing, and every site is remote.
	Switched Kind = "switched"
	// Adopted says that a relay holds a newer `epoch`.
	Adopted Kind = "adopted"
	// Reported says that a site took in a `status`, numbered by `boot` and `seq`, and wishes a `level`.
	Reported Kind = "reported"
	// Saved says that a `zone` has acknowledged a site's reports up to `boot` and `seq`, in an `epoch`.
	Saved Kind = "saved"
	// Stored says that the log up to this `epoch`, `term` and `entry` is on an agent's disk, after a wait of `took_ns`.
	Stored Kind = "stored"
	// Certified says that the leader holds a majority's signatures. It has `epoch`, `term`, `entry` and `certificate`.
	Certified Kind = "certified"
	// Completed says that a relay put a majority's signatures together itself. It has the same keys, but the certificate lists no
	// changes. The leader's Certified may come later, or never if the leader fails.
	Completed Kind = "completed"
	// Elected says that an agent leads in a `term`.
	Elected Kind = "elected"
	// Deposed says that it no longer does.
	Deposed Kind = "deposed"
	// Recovered says that an agent has caught up after a start, to a `term` and an `epoch`.
	Recovered Kind = "recovered"
	// Refused says that a node turned a genuine peer away, and `text` says why.
	Refused Kind = "refused"
)

// What the test bed does.
const (
	// Begin is the scenario's time zero: every relay holds its first epoch.
	Begin Kind = "begin"
	// End is the end of the run. It comes before the nodes are stopped, and only Spent counts after it.
	End Kind = "end"
	// Change is a site's or a transfer's new `status`. It is stamped with its scheduled time, however late it is delivered, and
	// even if the site is dead.
	Change Kind = "change"
	// Start is a process about to start, the first time too.
	Start Kind = "start"
	// Down is a process about to be killed, or found dead. A dead site gives nothing.
	Down Kind = "down"
	// Replanned gives the next plan to a relay or a site whose node is down. A site keeps its limit. The plan's table and digest
	// hold once all of a part's relays have it. Until then, a pair with such a relay must be on defaults.
	Replanned Kind = "replanned"
	// Pause and Resume are stamped before the signal. A paused site keeps its limit.
	Pause  Kind = "pause"
	Resume Kind = "resume"
	// Inject begins the `failure` numbered `id`, and Heal ends it. In a run across machines, each writes the ending: take the
	// first.
	Inject Kind = "inject"
	Heal   Kind = "heal"
	// Begun says that a `zone` is about to be begun, unless it has a log. `text` is the mode, if one is stated.
	Begun Kind = "begun"
	// Commissioned says that a relay has passed on the bench. Its pass is logged next.
	Commissioned Kind = "commissioned"
	// Ordered is an operator's order for the mode named `text` in a `zone`, stamped with its scheduled time.
	Ordered Kind = "ordered"
	// Declined says in `text` why a `zone` refused the request of the switch `n`, or an order. For an order, `id` is the number of
	// the mode that stands.
	Declined Kind = "declined"
	// WithdrawnAgain says that the operator of the switch `n`, which had halted, has withdrawn it again.
	WithdrawnAgain Kind = "withdrawn_again"
	// Late says that a real process has only now got to a timer, a datagram or its device's answer that was due 50 ms or more ago.
	// It has `late_ns` and `text`. No promise is judged by it.
	Late Kind = "late"
	// Spent carries a `cost`. Add them up over all streams.
	Spent Kind = "cost"
)

// What happens on the true grid.
const (
	// Load sets every load of a `zone`'s substation to a `share` of its peak. `text` tells of a lost transformer or an opened
	// switch.
	Load Kind = "load"
	// Moved is the true `position` of a transfer or an island. `level` is 1 if it is away. `by_hand` marks a move that waited for
	// no permit, and `text` says why a transfer ended.
	Moved Kind = "moved"
	// Fault begins the `fault` numbered `id`, in a `zone`.
	Fault Kind = "fault"
	// Currents replaces that fault's currents. Only `fault.relays` is set.
	Currents Kind = "currents"
	// Cleared ends it. `text` is empty if a breaker did, and otherwise says what did.
	Cleared Kind = "cleared"
	// Pickup says that a relay began timing, and would operate `operate_s` later at these currents.
	Pickup Kind = "pickup"
	// Trip says that a relay operated.
	Trip Kind = "trip"
	// Dropout says that its pickup is over, after a trip too. A fallback during the pickup comes before this.
	Dropout Kind = "dropout"
	// Leased says that a relay, left alone, would fall back at `until_ns`. Only a search records it.
	Leased Kind = "leased"
)

// What a relay itself does, whatever has become of its node. Pickup, Trip and Dropout are its too.
const (
	// Active says that a `group` is in force for a `cause`. The relay is blind for its switch time. `share` places it in the band
	// that its settings leave open, from 0 for the fastest to 1. If its heartbeat logic is dead, `until_ns` is when a sound timer
	// would have run out.
	Active Kind = "active"
	// Overran says that a write is about to change the relay's group or restart its timer, later than W after it was sent. Its node
	// waits for it up to `until_ns`.
	Overran Kind = "overran"
	// Overread says that a relay whose answers are slow has been read for 10 s with no pause, and for no reason of its own.
	Overread Kind = "overread"
	// PowerOff says that the relay trips nothing until its next Active.
	PowerOff Kind = "power_off"
	// Limited gives the `level` that a site's inverter keeps to. The top level is no limit. For a remote site it is the node's
	// word, and is 0 at each start.
	Limited Kind = "limited"
	// Local says that a person takes control at a relay or a site, and Remote that they hand it back.
	Local  Kind = "local"
	Remote Kind = "remote"
	// Bypassed says that a relay trips nothing from now on, and InService that it does again.
	Bypassed  Kind = "bypassed"
	InService Kind = "in_service"
)

// OverreadAfter is longer than any change keeps one slow relay busy.
const OverreadAfter = 10 * time.Second

// Record is one line of a history. A field that is left out is zero.
//
// Nodes are named `a12.0` (zone 12's first agent), `r12.7` (its eighth relay) and `s88` (site 88 of the plan). The plan lists
// the sources first, then the transfers, and then the islands.
//
//reference:history Records
type Record struct {
	// At is the time since the launch. In a process's raw file, it is the reading of the machine's clock.
	At time.Duration `json:"t"`
	// Kind is the kind of record, which says what other keys it has.
	Kind Kind `json:"k"`
	// Node is whom the record is about, if it is about one node.
	Node node.ID `json:"n,omitzero"`
	// Machine is the place, in the header's `machines`, of the clock that gave At.
	Machine int `json:"m,omitzero"`

	// Epoch, Term and Entry name an entry of a zone's log: its number, its leader's term, and its hash in hex.
	Epoch uint64 `json:"epoch,omitzero"`
	Term  uint64 `json:"term,omitzero"`
	Entry Hash   `json:"entry,omitzero"`
	// Group is a relay's group. They count from 1, the fastest, up to the default. Those of other modes come after it.
	Group plan.Group `json:"group,omitzero"`
	// Cause is why a group is in force: `grant` for any write, `fallback` for the heartbeat logic, `outside` for the panel, or
	// `start` for the first record, a power-up or new settings.
	Cause node.Cause `json:"cause,omitzero"`
	// Zone is a zone's place in the plan.
	Zone int `json:"zone,omitzero"`
	// Boot is a decimal number that is new at each start of a site's node.
	Boot uint64 `json:"boot,omitzero,string" is:"string"`
	// Seq numbers a site's reports within one boot.
	Seq uint64 `json:"seq,omitzero"`
	// Status has `connected`, and `output` in thousandths of nameplate. Charging is negative.
	Status plan.Status `json:"status,omitzero"`
	// Level is a band of a site's output, where 0 is off.
	Level plan.Level `json:"level,omitzero"`
	// Position is where a switch is: 0 is home, 1 open and 2 away.
	Position plan.Position `json:"position,omitzero"`
	// StartsIn, EndsIn, Until, Late and Took are times, as the kind says.
	StartsIn time.Duration `json:"starts_in_ns,omitzero"`
	EndsIn   time.Duration `json:"ends_in_ns,omitzero"`
	Until    time.Duration `json:"until_ns,omitzero"`
	Late     time.Duration `json:"late_ns,omitzero"`
	Took     time.Duration `json:"took_ns,omitzero"`

	// ID numbers a failure, a fault or an order within its stream.
	ID int `json:"id,omitzero"`
	// Share, OperateS, ByHand and Text are as the kind says.
	Share    float64 `json:"share,omitzero"`
	OperateS float64 `json:"operate_s,omitzero"`
	ByHand   bool    `json:"by_hand,omitzero"`
	Text     string  `json:"text,omitzero"`

	// Certificate, Failure, ShortCircuit and Cost each have keys of their own.
	Certificate  *Certificate  `json:"certificate,omitzero"`
	Failure      *Failure      `json:"failure,omitzero"`
	ShortCircuit *ShortCircuit `json:"fault,omitzero"`
	Cost         *Cost         `json:"cost,omitzero"`
}

// Failure is an injected fault of the computers or the network.
type Failure struct {
	// Kind is that of the scenario's event. Processes also get their own `down`, `start`, `pause` and `resume`.
	Kind string `json:"kind"`
	// Nodes are its targets in this part. None means everyone.
	Nodes []node.ID `json:"nodes,omitempty"`
	// Direction is "in" or "out" if a partition loses only what its targets receive or send.
	Direction string `json:"direction,omitzero"`
	// AgentsOnly is set if a partition leaves its targets their relays and sites.
	AgentsOnly bool `json:"agents_only,omitzero"`
	// FieldOnly is set if it leaves them only their fellow agents.
	FieldOnly bool `json:"field_only,omitzero"`
	// Network replaces Header.Network; Delay is also a slow disk's or link's.
	Network
	// Step and Drift are what is wrong with a clock.
	Step  time.Duration `json:"step_ns,omitzero"`
	Drift float64       `json:"drift,omitzero"`
	// Mode is the way in which a device's writes or its watchdog fail.
	Mode string `json:"mode,omitzero"`
}

// Network is what is done to each datagram, one way.
type Network struct {
	// Delay is how long each datagram takes.
	Delay time.Duration `json:"delay_ns,omitzero" key:"delay"`
	// Jitter is the most that is added to Delay, evenly at random.
	Jitter time.Duration `json:"jitter_ns,omitzero" key:"jitter"`
	// Loss is the share of datagrams that are lost.
	Loss float64 `json:"loss,omitzero" key:"loss"`
	// Duplicate is the share that arrive twice.
	Duplicate float64 `json:"duplicate,omitzero" key:"duplicate"`
	// Reorder is the share that are held back by up to Delay more, or 10 ms if that is longer. In a scenario, `true` is all of
	// them.
	Reorder float64 `json:"reorder,omitzero" key:"reorder"`
}

// ShortCircuit is a fault on the true grid.
type ShortCircuit struct {
	// Type says which phases are faulted.
	Type string `json:"type,omitzero"`
	// Line is the line on which it lies.
	Line string `json:"line,omitzero"`
	// Along is the share of the line's length at which it lies.
	Along float64 `json:"along,omitzero"`
	// Ohm is its resistance.
	Ohm float64 `json:"ohm,omitzero"`
	// LimitS is the time within which the plan says that the primary operates. It is 0 beyond the plan's reach, or in a gap that
	// the grid accepts.
	LimitS float64 `json:"limit_s,omitzero"`
	// BackupLimitS is the same for the primary's backup.
	BackupLimitS float64 `json:"backup_limit_s,omitzero"`
	// Path lists the relays between the fault and the substation in the true topology,
	// the primary first.
	Path []node.ID `json:"path,omitempty"`
	// Customers gives, for each of Path, the share of the feeder's customers that are lost if it opens.
	Customers []float64 `json:"customers,omitempty"`
	// Reversed lists those of Path that are fed backwards.
	Reversed []node.ID `json:"reversed,omitempty"`
	// BatteryS is how long an island's battery would take to trip, if it feeds the fault and sees it.
	BatteryS float64 `json:"battery_s,omitzero"`
	// Relays holds those of Path, every other relay whose current could pick up any of its
	// groups, and every relay ahead of one of these.
	Relays []Seen `json:"relays,omitempty"`
}

// Seen is the current that each of a relay's four elements measures: 0 if it flows the other way.
type Seen struct {
	// Relay is the one that measures the currents.
	Relay node.ID `json:"relay"`
	// Ahead is the next relay on the way to the fault, if there is one. It may be left out for the relays on the fault's path.
	Ahead node.ID `json:"ahead,omitzero"`
	// PhaseA, GroundA, ReversePhaseA and ReverseGroundA are the amps at its four elements.
	PhaseA         float64 `json:"phase_a,omitzero"`
	GroundA        float64 `json:"ground_a,omitzero"`
	ReversePhaseA  float64 `json:"reverse_phase_a,omitzero"`
	ReverseGroundA float64 `json:"reverse_ground_a,omitzero"`
	// SavesFuses is set for a recloser on the path whose fast shots need not wait for the fuses beyond it.
	SavesFuses bool `json:"saves_fuses,omitzero"`
}

// Cost is what a machine, or a part of a simulation, used between Begin and End.
type Cost struct {
	// Machines and Processes count what ran.
	Machines  int `json:"machines,omitzero"`
	Processes int `json:"processes,omitzero"`
	// CPUCores and PSSMiB are the cores and the memory that they used.
	CPUCores float64 `json:"cpu_cores,omitzero"`
	PSSMiB   float64 `json:"pss_mib,omitzero"`
	// Messages counts datagrams sent, and RelayBytes the payload that relays sent and received.
	Messages   int64 `json:"messages,omitzero"`
	RelayBytes int64 `json:"relay_bytes,omitzero"`
	// MostRelayBytes is the busiest relay's part of that.
	MostRelayBytes int64 `json:"most_relay_bytes,omitzero"`
}

// AddNode counts one node's traffic, in which only a relay has bytes.
func (c *Cost) AddNode(messages, relayBytes int64) {
	c.Messages, c.RelayBytes, c.MostRelayBytes = c.Messages+messages, c.RelayBytes+relayBytes, max(c.MostRelayBytes, relayBytes)
}
