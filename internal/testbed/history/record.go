// Package history is the record of a run: versioned JSON Lines, in one time-ordered stream
// for each independent part of the utility. docs/history.md describes the format.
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
	Switched  Kind = "switched"  // Group, Epoch, Cause
	Adopted   Kind = "adopted"   // Epoch
	Reported  Kind = "reported"  // Boot, Seq, Status, Level (the wish)
	Saved     Kind = "saved"     // Zone, Boot, Seq, Epoch
	Stored    Kind = "stored"    // Epoch, Term, Entry
	Certified Kind = "certified" // Epoch, Term, Entry, Certificate
	Completed Kind = "completed" // Epoch, Term, Entry, Certificate (without changes)
	Elected   Kind = "elected"   // Term
	Deposed   Kind = "deposed"   // Term
	Recovered Kind = "recovered" // Term, Epoch (the last index)
	Refused   Kind = "refused"   // Text
)

// What the test bed does.
const (
	// Begin is the scenario's time zero: every relay holds its first epoch.
	Begin Kind = "begin"
	// End is the end of the run. It comes before the nodes are stopped; later records are ignored.
	End Kind = "end"
	// Change is a site's or transfer's new Status, stamped with its scheduled time, however
	// late it is delivered, and even if the site is dead.
	Change Kind = "change"
	// Start is a process about to start, the first time too.
	Start Kind = "start"
	// Down is a process about to be killed, or found dead. A dead site gives nothing.
	Down Kind = "down"
	// Replanned gives the next plan to a relay that is down, or to a site, which keeps its limit.
	Replanned Kind = "replanned"
	// Pause and Resume are stamped before the signal. A paused site keeps its limit.
	Pause  Kind = "pause"
	Resume Kind = "resume"
	// Inject begins the Failure numbered ID, and Heal ends it.
	Inject Kind = "inject"
	Heal   Kind = "heal"
	// Begun says that the test bed has begun Zone, and Commissioned that a relay's pass is in the log.
	Begun        Kind = "begun"
	Commissioned Kind = "commissioned"
	// Ordered is an operator's order for the mode named Text in Zone, stamped with its scheduled time.
	Ordered Kind = "ordered"
	// Declined says why Zone refused an order, or the request of the switch Node. For an order, ID is
	// the number of the mode that stands.
	Declined Kind = "declined"
	// Late says that a real process has only now got to something that was due Late ago. Text says what.
	Late Kind = "late"
	// Spent carries a Cost. A run's costs are added up, and may come after End.
	Spent Kind = "cost"
)

// What happens on the true grid.
const (
	// Load sets every load of Zone's substation to Share of its peak. Text tells of any other
	// change to the network, such as a lost transformer.
	Load Kind = "load"
	// Moved is the true Position of the transfer or island Node. Level is 1 if that is Away.
	// ByHand marks a move that asked no permit; Text may give a reason.
	Moved Kind = "moved"
	// Fault is the inception of the ShortCircuit numbered ID, in Zone.
	Fault Kind = "fault"
	// Currents replaces the currents of fault ID, in Zone; only ShortCircuit.Relays is set.
	Currents Kind = "currents"
	// Cleared ends fault ID, in Zone. Text is empty if a breaker ended it, else says what did.
	Cleared Kind = "cleared"
	// Pickup says that a relay began timing, and would operate OperateS later at these currents.
	Pickup Kind = "pickup"
	// Trip says that a relay operated, and Dropout that its pickup is over, after a trip too.
	Trip    Kind = "trip"
	Dropout Kind = "dropout"
	// Leased says that a relay, left alone, would fall back at Until. Only a search records it.
	Leased Kind = "leased"
)

// What a relay itself does, whatever has become of its node. Pickup, Trip and Dropout are its too.
const (
	// Active says that Group is in force. Cause is grant for any write, fallback for the heartbeat
	// logic, outside for the panel, and start for the first record, a power-up or new settings.
	Active Kind = "active"
	// Overran says that a write is about to change the relay's group or restart its timer, later than W after it was sent.
	// Its node waits for it until Until.
	Overran Kind = "overran"
	// PowerOff says that the relay trips nothing until its next Active.
	PowerOff Kind = "power_off"
	// Limited gives the Level that a site keeps to: its inverter's, or a remote site's node's.
	Limited Kind = "limited"
	// Local begins local control, and Remote ends it.
	Local  Kind = "local"
	Remote Kind = "remote"
	// Bypassed says that a relay trips nothing from now on, and InService that it does again.
	Bypassed  Kind = "bypassed"
	InService Kind = "in_service"
)

// Record is one line of a history. A field that is left out is zero.
type Record struct {
	// At is the time since launch; in a raw file, the reading of the machine's clock.
	At   time.Duration `json:"t"`
	Kind Kind          `json:"k"`
	// Node is whom the record is about, if it is about one node.
	Node node.ID `json:"n,omitzero"`
	// Machine indexes Header.Machines: whose clock gave At.
	Machine int `json:"m,omitzero"`

	Epoch    uint64        `json:"epoch,omitzero"`
	Term     uint64        `json:"term,omitzero"`
	Entry    Hash          `json:"entry,omitzero"`
	Group    plan.Group    `json:"group,omitzero"`
	Cause    node.Cause    `json:"cause,omitzero"`
	Zone     int           `json:"zone,omitzero"`
	Boot     uint64        `json:"boot,omitzero,string"`
	Seq      uint64        `json:"seq,omitzero"`
	Status   plan.Status   `json:"status,omitzero"`
	Level    plan.Level    `json:"level,omitzero"`
	Position plan.Position `json:"position,omitzero"`
	StartsIn time.Duration `json:"starts_in_ns,omitzero"`
	EndsIn   time.Duration `json:"ends_in_ns,omitzero"`
	Until    time.Duration `json:"until_ns,omitzero"`
	Late     time.Duration `json:"late_ns,omitzero"`

	// ID numbers a failure, or a fault, uniquely within its stream.
	ID       int     `json:"id,omitzero"`
	Share    float64 `json:"share,omitzero"`
	OperateS float64 `json:"operate_s,omitzero"`
	ByHand   bool    `json:"by_hand,omitzero"`
	Text     string  `json:"text,omitzero"`

	Certificate  *Certificate  `json:"certificate,omitzero"`
	Failure      *Failure      `json:"failure,omitzero"`
	ShortCircuit *ShortCircuit `json:"fault,omitzero"`
	Cost         *Cost         `json:"cost,omitzero"`
}

// Failure is an injected fault of the computers or the network.
type Failure struct {
	// Kind is that of the scenario's event. Processes also get their own Down, Start, Pause and Resume.
	Kind string `json:"kind"`
	// Nodes are the targets, as resolved. None means everyone.
	Nodes []node.ID `json:"nodes,omitempty"`
	// Direction is "in" or "out" if a partition loses only what its targets receive or send.
	Direction string `json:"direction,omitzero"`
	// AgentsOnly is set if a partition leaves its targets their relays and sites.
	AgentsOnly bool `json:"agents_only,omitzero"`
	// FieldOnly is set if it leaves them only their fellow agents.
	FieldOnly bool `json:"field_only,omitzero"`
	// Network replaces Header.Network; Delay is also a slow disk's or link's.
	Network
	Step  time.Duration `json:"step_ns,omitzero"`
	Drift float64       `json:"drift,omitzero"`
	// Mode is the way in which a device's writes or its watchdog fail.
	Mode string `json:"mode,omitzero"`
}

// Network is what is done to each datagram, one way.
type Network struct {
	Delay time.Duration `json:"delay_ns,omitzero"`
	// Jitter is the most that is added to Delay, evenly at random.
	Jitter time.Duration `json:"jitter_ns,omitzero"`
	// Loss, Duplicate and Reorder are shares of all datagrams.
	Loss      float64 `json:"loss,omitzero"`
	Duplicate float64 `json:"duplicate,omitzero"`
	Reorder   float64 `json:"reorder,omitzero"`
}

// ShortCircuit is a fault on the true grid.
type ShortCircuit struct {
	Type string `json:"type,omitzero"`
	Line string `json:"line,omitzero"`
	// Along is the share of the line's length at which it lies.
	Along float64 `json:"along,omitzero"`
	Ohm   float64 `json:"ohm,omitzero"`
	// LimitS is the time within which the plan says that the primary operates; 0 if the
	// fault is beyond the plan's reach.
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
	Relay node.ID `json:"relay"`
	// Ahead is the next relay on the way from this one to the fault, if there is one.
	// It may be left out for the relays of Path.
	Ahead          node.ID `json:"ahead,omitzero"`
	PhaseA         float64 `json:"phase_a,omitzero"`
	GroundA        float64 `json:"ground_a,omitzero"`
	ReversePhaseA  float64 `json:"reverse_phase_a,omitzero"`
	ReverseGroundA float64 `json:"reverse_ground_a,omitzero"`
	// SavesFuses is set for a recloser on the path whose fast shots need not wait for the fuses beyond it.
	SavesFuses bool `json:"saves_fuses,omitzero"`
}

// Cost is what a machine, or a part of a simulation, used between Begin and End.
type Cost struct {
	Machines  int     `json:"machines,omitzero"`
	Processes int     `json:"processes,omitzero"`
	CPUCores  float64 `json:"cpu_cores,omitzero"`
	PSSMiB    float64 `json:"pss_mib,omitzero"`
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
