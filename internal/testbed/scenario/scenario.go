// Package scenario reads the file that says what the test bed plays: a grid, a network and
// a list of events.
package scenario

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/planning/planner"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/testbed/history"
)

// Scenario is a checked scenario file.
//
// Times are Go durations, such as "1m30s". They count from the moment when every relay holds its first epoch.
// By then the test bed has commissioned each relay, and begun each zone.
//
//reference:scenarios The file
type Scenario struct {
	// Path is the file that it came from.
	Path string
	// Name is what the report calls the run. The default is the file's name.
	Name string `key:"name"`
	// Seed is the source of every random draw. The default is 0, and `--seed` replaces it.
	Seed uint64 `key:"seed"`
	// Duration is the length of the run, up to 31 days. It is required.
	Duration time.Duration `key:"duration"`
	// Grid is the utility to play on. It is required.
	Grid Grid `key:"grid"`
	// Network is how every link between nodes behaves, one way. The default is a perfect network.
	Network Network `key:"network"`
	// Links gives some nodes cellular links. Only `sim` and `search` play them.
	Links Links `json:",omitzero" key:"links"`
	// Load is the share of its time, from 0 (the default) to 1, that each agent takes its process to be at work. That decides how long
	// it puts off changes that move no relay. Only `sim` and `search` go by it, since real processes measure theirs.
	Load float64 `json:",omitzero" key:"load"`
	// LoadSpell, if set, has the load come and go. For each spell of that length, each process draws one from 0 to `load`.
	LoadSpell time.Duration `json:",omitzero" key:"load_spell"`
	// StarvedSpell, if set, has `sim` starve servers in turn. In each spell of that length, one or none has a full load, and its datagrams wait for 15 ms.
	StarvedSpell time.Duration `json:",omitzero" key:"starved_spell"`
	// Servers, if set, plays the run as `--serve --servers` does. Each server's agents then share a process, and so do each
	// substation's relays and sites.
	Servers int `json:",omitzero" key:"servers"`
	// Events are what happens, each written `[[event]]`. There may be 10,000.
	Events []Event `key:"event"`
	// Operation is a procedure that operators carry out during the run.
	Operation Operation `key:"operation"`
}

// Has reports whether any event is of a kind.
func (s *Scenario) Has(kind Kind) bool {
	return slices.ContainsFunc(s.Events, func(e Event) bool { return e.Kind == kind })
}

// Wavers reports whether any hold does. Each remote site then has a second operator too.
func (s *Scenario) Wavers() bool {
	return slices.ContainsFunc(s.Events, func(e Event) bool { return e.Wavers })
}

// Grid names a grid file or gives the shape of a generated utility. A zero setting leaves
// the default, or what the grid file says. Where 0 has a meaning, nil does that.
type Grid struct {
	// File is a grid file. Without it, a utility is generated. Every path is relative to the scenario's folder.
	File string `key:"file"`
	// Plan is a ready plan for the grid, as `plan` or `verify --out` writes it. Without it, the grid is planned first.
	Plan string `key:"plan"`
	// Compare is no key: the commands that print a gain set it.
	Compare bool

	// Feeders, Relays and Sites are the totals of a generated utility. It has 1 to 5,000 feeders, with 3 to 60 relays and 0 to 100
	// sites for each.
	Feeders int `key:"feeders"`
	Relays  int `key:"relays"`
	Sites   int `key:"sites"`
	// Seed is the source of the generated utility's random draws.
	Seed uint64 `key:"seed"`
	// NoTies leaves out all transfers, if `ties` is `false`.
	NoTies bool `key:"ties"`
	// DeadTransfer says that no island can synchronise with the grid.
	DeadTransfer bool `key:"dead_transfer"`

	// Groups, SwitchTime, AcceptBlind, Dwell, DailySwitches, Gateway, WriteBound and Boot replace that value in every relay that
	// has no fixed settings.
	Groups int `key:"groups"`
	// Agents is the number of agents for every feeder: 3 or 5.
	Agents        int            `key:"agents"`
	SwitchTime    time.Duration  `key:"switch_time"`
	AcceptBlind   bool           `key:"accept_blind"`
	Dwell         *time.Duration `key:"dwell"`
	DailySwitches *int           `key:"daily_switches"`
	// Control replaces that of every site: `permit`, `nameplate` or `report`.
	Control string `key:"control"`
	Gateway string `key:"gateway"`
	// Scheme is how to plan: `leases` (the default), `independent`, `fixed` or `modes`. It cannot go with Plan.
	Scheme planner.Scheme `key:"scheme"`
	// EveryGroup plans as `plan --every-group` does. It and Scheme are only for runs: `epochrelay plan` takes just the grid from a
	// scenario, and goes by its own flags.
	EveryGroup bool           `key:"every_group"`
	WriteBound time.Duration  `key:"write_bound"`
	Boot       *time.Duration `key:"boot"`

	// Mixed asks for the mixed utility, with `mixed`. With `fused`, its laterals have fuses too.
	Mixed bool `key:"profile" is:"string"`
	Fused bool
	// FireRisk, Islands and Machines replace the mixed utility's shares of such feeders, from 0 to 1.
	FireRisk *float64 `key:"fire_risk"`
	Islands  *float64 `key:"islands"`
	Machines *float64 `key:"machines"`

	// Remote is the share of sources that have no inverter, and get their status as if from an operator. Transfers always do,
	// unless a mode switches them. In `sim`, the same share of those switches has an operator.
	Remote float64 `key:"remote"`
	// Obey is how long an inverter takes to obey a limit, up to 1 s. `--devices` takes only up to 10 ms.
	Obey time.Duration `key:"obey"`
	// ReadsRestart says that any message may restart an inverter's revert timer, so its node only reads it. `--devices` refuses
	// this.
	ReadsRestart bool `key:"reads_restart"`
	// Shared says that others may write to the inverters too, if `sole_writer` is `false`. Their nodes then only read them, and do
	// not limit them.
	Shared bool `key:"sole_writer"`
	// KeptOff lets a node keep its inverter off, which no deployed node does. Relays then move more, so the audit and half of the
	// search set it. `--devices` ignores it.
	KeptOff bool `key:"kept_off"`
}

// SiteSpec is how each inverter behaves.
func (g *Grid) SiteSpec() device.SiteSpec {
	return device.SiteSpec{WriteBound: 50 * time.Millisecond, Obey: g.Obey, OnlyRead: g.Shared || g.ReadsRestart, ReadsRestart: g.ReadsRestart}
}

// Network is how every link behaves, one way.
type Network = history.Network

// ServedShare is the share of a substation's relays and sites that run in its one process. If any do, agents share processes too.
func (s *Scenario) ServedShare() float64 {
	if s.Servers > 0 {
		return 1
	}
	return s.Links.Served
}

// Links says which nodes have cellular links, and which share a process.
type Links struct {
	// NAT is the share of relays' and sites' nodes that are behind NAT. Each gets new addresses when it is killed or cut off, and a path
	// that it does not use for 30 s is forgotten. Copies of its old datagrams arrive from elsewhere, and the run fails if one moves a route.
	NAT float64 `key:"nat"`
	// Metered is the share whose links are metered.
	Metered float64 `key:"metered"`
	// Quiet is the share of relays that have `integrity_s`, in the zones that lease nothing.
	Quiet float64 `json:",omitzero" key:"quiet"`
	// Path is how all the other relays of those zones are read: through a `front_end` with `fresh_within_s = 5`, directly with `events`, or `in_parts`, as on Modbus.
	Path Path `json:",omitzero" key:"path"`
	// Tags gives their profiles a point for a hot-line tag, so that a fast trip ends only once each has been read.
	Tags bool `json:",omitzero" key:"tags"`
	// Standby is the share of the unleased relays that have a second node. It cannot go with an operation.
	Standby float64 `json:",omitzero" key:"standby"`
	// Unaware is the chance that an agent, or the first node of such a relay, starts without knowing of any standby.
	// So each restart may add them or remove them, as a reload does.
	Unaware float64 `json:",omitzero" key:"unaware"`
	// Copied starts a second copy of each relay's node that has an address, for as long as the first is wholly cut off. It answers the
	// agents' links, and reaches no relay.
	Copied bool `json:",omitzero" key:"copied"`
	// Served is the share of relays' nodes that run in their substation's one process, as `serve` has them. Each other has its own.
	// They are still killed and paused one by one.
	Served float64 `json:",omitzero" key:"served"`
	// ErrandsEvery is about how often the operator reads every agent, and each agent tells the others its clock, as in a deployment.
	ErrandsEvery time.Duration `json:",omitzero" key:"errands_every"`
}

// Path is how a relay is read.
type Path string

// The paths.
const (
	FrontEnd Path = "front_end"
	Events   Path = "events"
	InParts  Path = "in_parts"
)

// FrontEndLag is the most that a front end may show a change late.
const FrontEndLag = 5 * time.Second

// The modes of slow answers, each for one path.
const (
	Stale      = "stale"
	Scanned    = "scanned"
	HeldEvents = "held"
	Apart      = "apart"
)

// NeedsSimulation returns an error if the scenario cannot be played on real processes.
func (s *Scenario) NeedsSimulation() error {
	if s.Has(BadPath) {
		return fmt.Errorf("%s: %s is played only in virtual time", s.Path, BadPath)
	}
	if s.Links != (Links{}) {
		return fmt.Errorf("%s: [links] is played only in virtual time", s.Path)
	}
	return nil
}

// Kind is a kind of event.
type Kind string

// The kinds.
const (
	// Churn has sites connect, disconnect and change their output. It takes `rate` and `skew`.
	Churn Kind = "churn"
	// CloudFront has the solar sites nearest to a random one fall to 15%, and recover. The front takes half of `for` to reach the
	// last, and each is shaded for the other half. With `every`, the paths repeat after 1,000 fronts. It takes `sites` and `trace`.
	CloudFront Kind = "cloud_front"
	// Day is a clear day from midnight to midnight: sun from 6 to 18 h, wind, load, and batteries that charge at noon and discharge
	// in the evening. A site changes in steps of 5% of nameplate.
	Day Kind = "day"
	// MassTrip disconnects a `fraction` of all sites at once. Each reconnects at a random moment of `for`.
	MassTrip Kind = "mass_trip"
	// Switching asks for a load transfer, and for its return after 2 to 10 s. It takes `rate` and `by_hand`.
	Switching Kind = "switching"
	// ShortCircuit strikes faults. It takes `rate` and `during_switch`.
	ShortCircuit Kind = "short_circuit"
	// OpenSwitch opens a relay's breaker by hand for 2 to 10 s, and tells no node. It takes `rate`.
	OpenSwitch Kind = "open_switch"
	// Outage has a `fraction` of the substations lose a transformer, and tells no node.
	Outage Kind = "outage"
	// Mode orders a mode on the feeders that have it, and `normal` again after `for`. It takes `name`, `fraction`, `stands` and
	// `notice`.
	Mode Kind = "mode"
	// Island has the feeders that can do so form islands, and ask to return after `for`. It takes `fraction`, `planned` and
	// `returns_by_itself`.
	Island Kind = "island"
	// Restoration cuts off a feeder at its head. The feeder asks to be fed through a tie, and to return 2 to 10 s later. A tie that
	// is not proven is refused. It takes `rate`.
	Restoration Kind = "restoration"
	// Machines has machines and type-3 wind farms connect and disconnect. It takes `rate`.
	Machines Kind = "machines"
	// Hold has an operator hold a `zone`, a `relay` or a `site`. Each order goes to one of two operators who know nothing of each
	// other, so a release can overtake its hold, and is then given again. Only `sim` plays it, and not with an `[operation]`. It
	// takes `wordy`, `by`, `wavers` and `unheard`.
	Hold Kind = "hold"
	// Kill kills a node, and restarts it. Its device works on, and so does its machine, which refuses datagrams for a dead agent.
	// Add a `partition` for a machine that is lost. A remote site gives nothing while its node is dead.
	Kill Kind = "kill"
	// Pause stops a node, and lets it continue. Its device works on.
	Pause Kind = "pause"
	// Wipe kills a node, and restarts it with an empty disk.
	Wipe Kind = "wipe"
	// StaleDisk kills an agent, and restarts it with a copy of its disk that is at least 5 s old. In `sim`, a relay's node gets a
	// restored copy of one of its last four writes. For other nodes it is only a restart, unless it has `process_only`.
	StaleDisk Kind = "stale_disk"
	// Partition cuts nodes off from all others. It takes `one_way`, `direction`, `agents_only` and `field_only`. With `loss = 0.5`,
	// it loses only half of their datagrams.
	Partition Kind = "partition"
	// NetworkFault replaces `[network]` while it lasts, and takes the same keys. It has no target.
	NetworkFault Kind = "network"
	// Clock makes a node's clocks wrong. It takes `step` and `drift`.
	Clock Kind = "clock"
	// SlowLink makes all that a site sends take `delay` longer.
	SlowLink Kind = "slow_link"
	// BadPath keeps the node that serves a relay from reaching it, while its twin still can. With `mode = "slow"` it can read the
	// relay, but not move it. It befalls only relays with a standby.
	BadPath Kind = "bad_path"
	// SlowDisk makes an agent's syncs take `delay` longer.
	SlowDisk Kind = "slow_disk"
	// FullDisk makes an agent's writes fail.
	FullDisk Kind = "full_disk"
)

// The kinds that befall a device, whatever becomes of its node.
const (
	// RestartDevice cuts a relay's power. It boots afterwards, and its node keeps running.
	RestartDevice Kind = "restart_device"
	// LocalControl has a person choose a group at a relay's panel. A second after they hand it back, an operator takes back a relay
	// that is left on a default. It takes `group` or `mode`. At a `site`, the owner sets a limit.
	LocalControl Kind = "local_control"
	// BadWrites makes the writes to a relay or a `site` fail. It takes `mode`, `delay` and `fenced`.
	BadWrites Kind = "bad_writes"
	// LostReports keeps a relay from telling of a change until it is read.
	LostReports Kind = "lost_reports"
	// SlowAnswers has each of a relay's answers take `delay` longer, as over a cellular link. It takes `uneven` and `sleeps` too.
	// With a `mode`, that delay is instead a front end's lag (`stale`) or scan (`scanned`), how long events are `held`, or how far `apart` the parts of a reading are.
	SlowAnswers Kind = "slow_answers"
	// StuckPickup keeps a relay picked up for `delay` (by default 200 ms) after it shows a dropout.
	StuckPickup Kind = "stuck_pickup"
	// DeadWatchdog breaks a relay's heartbeat logic. Its `mode` is `never_falls_back` (the default) or `ignores_pulses`. With `at =
	// "0s"`, it was already broken when the relay was commissioned.
	DeadWatchdog Kind = "dead_watchdog"
	// DeviceClock makes a relay's timers run fast by `drift`.
	DeviceClock Kind = "device_clock"
	// DropConnection keeps a node from reaching its relay, or its `site`. It takes `doubted` for the first, and `restarts` for the
	// second.
	DropConnection Kind = "drop_connection"
	// Bypass keeps a node from reaching its relay. The operator has the relay bypassed and declared out, if a change allows that,
	// and reinstates it after `for`. It takes `forgotten` and `planned`.
	Bypass Kind = "bypass"
	// WrongSettings has a relay show another plan's stamp. Its groups stay as they are, so margins are still judged. It must be
	// given no group, and its zone must end every lease.
	WrongSettings Kind = "wrong_settings"
	// Tag has a relay show a hot-line tag. Its feeder must restore no reclosing once the log has that, and it excuses nothing else.
	Tag Kind = "tag"
)

var deviceKinds = []Kind{RestartDevice, LocalControl, BadWrites, LostReports, SlowAnswers, StuckPickup, DeadWatchdog, DeviceClock, DropConnection, Bypass, WrongSettings, Tag}

// OfDevice says whether the event befalls a device.
func (k Kind) OfDevice() bool { return slices.Contains(deviceKinds, k) }

// The modes of a dead watchdog, and the mode of bad writes in which each write draws its own fate.
const (
	NeverFallsBack = "never_falls_back"
	IgnoresPulses  = "ignores_pulses"
	Mixed          = "mixed"
)

// The modes of a bad path.
const (
	DeadPath = "dead"
	SlowPath = "slow"
)

// Target says which nodes an event picks from.
type Target string

// The targets.
const (
	// Leader is the agent that was elected last.
	Leader Target = "leader"
	// Agent is any agent.
	Agent Target = "agent"
	// Follower is the next agent after the leader.
	Follower Target = "follower"
	// Relay is a relay, or its node.
	Relay Target = "relay"
	// Site is a site or a transfer, or its node.
	Site Target = "site"
	// Zone is a whole zone, for a hold. A partition cuts the zone's agents off together.
	Zone Target = "zone"
	// Server is all the agents of one server. A `kill` is then a loss of power to their shared log too. An aimed event takes the
	// server of the agent that it has waited for.
	Server Target = "server"
	// Substation is the nodes of all of a substation's relays and sites. It goes with `kill`, `pause` and `partition`.
	Substation Target = "substation"
	// Subject is the node of the record that an aimed event has waited for.
	Subject Target = "subject"
)

// Whole reports whether the target is all the nodes of a machine.
func (t Target) Whole() bool { return t == Server || t == Substation }

// Direction says which datagrams a one-way partition loses, as the cut-off node sees them.
type Direction string

// The directions.
const (
	In  Direction = "in"
	Out Direction = "out"
)

// Event is one [[event]] table. Only the fields of its kind are set.
type Event struct {
	// Kind is what happens. It is required.
	Kind Kind `key:"kind"`
	// At is when it starts, from 0 (the default) to `duration`.
	At time.Duration `key:"at"`
	// For is its length, or the time until it is undone. The default is Every, or else the rest of the run.
	For time.Duration `key:"for"`
	// Every repeats it, with a new selection, until the run ends. By default it happens once.
	Every time.Duration `key:"every"`
	// Draw gives it the random draws of the event at that place in a file, from 1, so that others can be left out. The default is
	// its own place.
	Draw int `key:"draw"`
	// On is the kind of record to wait for, such as `elected`, `certified`, `active`, `moved` or `power_off`. Each substation waits
	// for its own first.
	On string `key:"on"`
	// Wait is how long after At the event gives up. It is required, and so is For.
	Wait time.Duration `key:"wait"`
	// Lag is how long after the record the failure begins.
	Lag time.Duration `key:"lag"`

	// Rate is how many happen in a second, over the whole utility, with Poisson arrivals.
	Rate float64 `key:"rate"`
	// Skew is the Zipf exponent by which some sites are busier than others.
	Skew float64 `key:"skew"`
	// Sites is how many solar sites a cloud shades.
	Sites int `key:"sites"`
	// Trace replaces a cloud's shape by a CSV file of evenly spaced output, scaled to its peak. The file has one value a line, a
	// column `output`, or one column beside a column of times.
	Trace []float64 `key:"trace" is:"string"`
	// Fraction is the share of the sites, substations or feeders that take part. For a mode or an island, the default is all.
	Fraction float64 `key:"fraction"`
	// Name is a mode. `name` is the one to order, by default `fast-trip`. In a failure with SameFeeder, `with_mode` picks a feeder
	// that has it.
	Name string `key:"name with_mode"`
	// Stands makes the order a standing order, and says what ends it.
	Stands string `key:"stands"`
	// Notice is how long after it is given a standing order starts.
	Notice time.Duration `key:"notice"`
	// Planned has an island wait for its relays. Otherwise it forms at once, which counts as exposure.
	// It has a bypass asked for at rest too, as for maintenance.
	Planned bool `key:"planned"`
	// ProcessOnly lets the node's clock run on in `sim`, as it always does in `run`. It goes with `kill` for sites, and with
	// `stale_disk` for relays and sites, which then get one of their last four writes back with no sign of that.
	ProcessOnly bool `key:"process_only"`
	// ByHand closes a switch without a permit, which counts as exposure. `by_hand` is for a tie, which its node brings back under a
	// permit. `returns_by_itself` is for an island's boundary.
	ByHand bool `key:"by_hand returns_by_itself"`
	// DuringSwitch is the share of faults that are aimed at a feeder while its relays switch. `true` is all of them.
	DuringSwitch float64 `key:"during_switch" is:"number or boolean"`

	// Target is the kind of node to pick. For a failure of a device, the default is `relay`. Otherwise it is required.
	Target Target `key:"target"`
	// Count is how many to pick, if there are so many. The default is 1.
	Count int `key:"count"`
	// SameFeeder picks them all from one feeder.
	SameFeeder bool `key:"same_feeder"`
	// Leased picks only among the relays that the plan leases.
	Leased bool `key:"leased"`
	// Unrelied picks only among the relays that are the primary of no ordered pair.
	Unrelied bool `key:"unrelied"`
	// Needed picks only among the relays that one mode spares, and a mode for fire does not.
	Needed bool `key:"needed"`
	// Only makes the target `agent` pick the agent at this place in each zone, and the target `server` pick this one, from 1.
	Only int `key:"only"`
	// Except makes the target `follower` pass over the agent at this place.
	Except int `key:"except"`
	// Forgotten has the operator leave a bypassed relay out of an order to begin.
	Forgotten bool `key:"forgotten"`
	// Doubted has the relay go on answering and taking writes, but mark its readings as invalid.
	Doubted bool `key:"doubted"`
	// Uneven has each slow answer wait for the next multiple of `delay`, as one does that waits for `alive` to step.
	Uneven bool `key:"uneven"`
	// Sleeps slows only a command that comes after 10 s with none, as a modem does that must wake.
	Sleeps bool `json:",omitzero" key:"sleeps"`
	// Restarts has an inverter that cannot be reached come back with no limit.
	Restarts bool `key:"restarts"`
	// Fenced lets every relay refuse a stranded write, as a leased one always does. If any such event lacks it, the other relays
	// cannot for the whole run. Each failure of one then counts for 34 s more, since its node may wait.
	// At a `site` only switchgear's writes are stranded, and it can never refuse them. An inverter's are lost.
	Fenced bool `key:"fenced"`
	// OneWay has a partition lose datagrams in only one direction.
	OneWay bool `key:"one_way"`
	// AgentsOnly cuts an agent off from its fellow agents alone.
	AgentsOnly bool `key:"agents_only"`
	// FieldOnly cuts an agent off from all but its fellow agents.
	FieldOnly bool `key:"field_only"`
	// Wordy gives a hold as much text as the API takes.
	Wordy bool `key:"wordy"`
	// Wavers has the crew of a site's hold give up one release, which its operator keeps for up to `unheard`, and repeat another at
	// the other operator. The crew ends the hold itself. Each remote site is also sent requests that were given up.
	Wavers bool `key:"wavers"`
	// Direction is what a one-way partition loses: `in` or `out`. It is drawn from the seed if it is left out.
	Direction Direction `key:"direction"`
	Network   Network
	// Step moves the wall clock by so much.
	Step time.Duration `key:"step"`
	// Drift makes clocks run fast by this share, from -0.5 to 0.5. So 0.01 is 1%.
	Drift float64 `key:"drift"`
	// Delay is how much later something happens. With `unheard`, a hold's operator hears nothing for up to this long after each
	// order, and so goes on repeating it.
	Delay time.Duration `key:"delay unheard"`
	// By is `crew-1` or `crew-2`. The hold is then lifted by that name, and by its id only if the crew has several. It is not for a
	// relay.
	By string `key:"by"`
	// Mode is the way in which writes or a watchdog fail. For a person at the panel it is `normal` or `fast-trip`, whose default
	// they choose. For a hold on a zone with no `by`, `abnormal` declares the zone so, in place of holding it.
	Mode string `key:"mode"`
	// Group is a person's choice at a relay's panel. It is drawn from the seed if it is left out.
	Group int `key:"group"`
}

// LosesDisk says whether an agent comes back from such an event without what it had saved.
func (k Kind) LosesDisk() bool { return k == Wipe || k == StaleDisk }
