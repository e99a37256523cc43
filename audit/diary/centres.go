package diary

import (
	"encoding/json"
	"net/http"
	"time"
)

// This file hands what two control centres were told to the checks of orders, histories, machines and SCADA.

// The kinds of entry that the centres add.
const (
	Placed = "placed" // Node runs on the machine Says; Value is 1 if its link is metered
	Backup = "backup" // the agents' folders are about to be copied
)

// The calls that the centres add.
const (
	Stand    = "stand"    // gives the standing order Says, with the Terms in Body
	Cancel   = "cancel"   // cancels it
	Orders   = "orders"   // lists them
	Trespass = "trespass" // is beyond its sender's rights, and due the status Code and the error Says. Any id in it is this word too. Value is 1 if only the logs show that
	History  = "history"  // asks for every feeder's; what was told of the first Value ms must be told again
	CanStop  = "can-stop" // asks about the machines in Says
	Machines = "machines" // lists them
	Points   = "points"   // reads the outstation's inputs
	Control  = "control"  // latches the output of the zone Node for the mode Says. Value is the status due, unless it is 0
)

// CentreChecks are those that a whole run of the centres must have made.
var CentreChecks = []string{
	"order stands", "order called for", "order met", "orders listed", "order timed", "hold keeps fast trip", "order passed on", "centre lost",
	"rights", "names", "shown protected", "history true", "history whole", "history kept", "backup keeps", "backup refused",
	"can-stop", "machines true", "points true", "controls true", "control followed", "NAT followed", "plan kept", "settings true", "waiver",
}

// standbyChecks are those that a whole run of the standbys must have made.
var standbyChecks = []string{"standby takes over", "mode order", "order called for", "order met", "person wins", "shown protected", "history true"}

type centres struct {
	standing map[string]*standingOrder
	// waivers has the zones whose orders a waiver may put off, and latched those that SCADA may have ordered into fast trip.
	waivers, latched map[string]bool
	// overridden has each zone from a supervisor's override of its holds until its next hold.
	overridden map[string]bool
	// placed has each machine's nodes, and askedEvery how long a metered relay may go unasked.
	placed     map[string][]string
	askedEvery map[string]time.Duration
	// vouched has when a history first had a feeder in fast trip at an instant.
	vouched  map[instant]time.Duration
	backedUp time.Duration
}

func newCentres() centres {
	return centres{
		standing: map[string]*standingOrder{}, waivers: map[string]bool{}, latched: map[string]bool{}, overridden: map[string]bool{},
		placed: map[string][]string{}, askedEvery: map[string]time.Duration{}, vouched: map[instant]time.Duration{},
	}
}

// report has the fields of those calls' answers.
type report struct {
	Name, State, Mode string
	Zones             []ZoneOutcome
	Orders            []listedOrder
	Unheard           []string
	HoldList          []Hold `json:"hold_list"`
	From, To          time.Time
	Feeders           []feederHistory
	Safe              bool
	Machines          []machine
	// Flags are the outstation's inputs, and Status its answer to a control.
	Flags  []byte
	Status int
	Error  struct {
		Code, Message string
		Zones         []ZoneOutcome
	}
}

// judgeCentres sees each entry before it has taken effect.
func (j *judge) judgeCentres(e Entry) {
	if j.part != "centres" && j.part != "standbys" {
		return
	}
	switch e.Kind {
	case Placed:
		j.place(e)
	case Backup:
		j.backedUp = e.T
	case Lost:
		j.loseSinceBackup()
	case Amended:
		clear(j.waivers)
	case Group:
		j.judgeOrderedMove(e)
	case Call:
		j.takeOrder(e)
	case Reply:
		if e.Code != 0 {
			j.judgeReport(j.calls[e.ID], e)
		}
	}
}

func (j *judge) judgeReport(call, reply Entry) {
	r := new(report)
	_ = json.Unmarshal(reply.Body, r) // "answers readable" sees to that
	switch {
	case call.Op == Trespass && call.Value == 1 && r.Error.Code == "unreachable":
		// An API that hears no zone cannot tell whose the order is. "orders listed" sees that it still stands.
	case call.Op == Trespass:
		j.check("rights", reply.Code == call.Code && r.Error.Code == call.Says, "%s by %s gets %d, not %d %s: %s", call.Path, call.Node, reply.Code, call.Code, call.Says, reply.Body)
	case call.Op == Stand, call.Op == Cancel:
		j.confirmOrder(call, reply.Code, r)
	case reply.Code != http.StatusOK:
	case call.Op == "zone" && r.State == "live":
		j.judgeZoneOrders(call, r)
		if r.Mode == fastTrip {
			lapse := j.longLapse(j.zone(r.Name), call.T-notice)
			j.check("shown protected", lapse == "", "o%d has %s in fast trip, and %s", call.Via, r.Name, lapse)
		}
	case call.Op == Orders:
		j.judgeAllOrders(call, r)
	case call.Op == History:
		j.judgeHistory(call, r)
	case call.Op == CanStop:
		j.judgeCanStop(call, r)
	case call.Op == Machines:
		j.judgeMachines(call, r)
	case call.Op == Points:
		j.judgePoints(call, r.Flags)
	case call.Op == Control:
		j.judgeControl(call, r.Status)
	}
}
