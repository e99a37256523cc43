// Package coverage lists the promises, the checks that the audit makes of each, and what it leaves out.
package coverage

import "slices"

// Promise has the names of its checks: those of a live cluster's diary, and those of a history from run or sim.
type Promise struct {
	Text          string
	Live, History []string
}

// Topic is some promises under a heading.
type Topic struct {
	Name     string
	Promises []Promise
}

// Checks names every check of a promise.
func Checks() (names []string) {
	for _, topic := range Topics {
		for _, p := range topic.Promises {
			names = slices.Concat(names, p.Live, p.History)
		}
	}
	return names
}

func by(checks ...string) []string { return checks }

// Topics has all that is audited.
var Topics = []Topic{
	{"The eight promises", []Promise{
		{"P1. Groups are valid and compatible at every instant. At the true currents each backup trails, each fault in reach is cleared, and nothing trips on load.",
			by("P1 table"), by("P1 table", "P1 margin", "P1 curve", "P1 not early", "P1 nearest trips", "P1 reach", "P1 no fault, no trip")},
		{"P2. A saved status is on a majority of disks in every zone of its site. It is never lost, or replaced by an older one.",
			by("P2 every zone", "P2 majority", "P2 never lost", "P2 one log"), by("P2 never lost", "P2 one log", "P2 acknowledged", "P2 on disk", "P2 as reported", "P2 never older")},
		{"P3. Epochs rise, reach every relay and have one content. A group needs a majority's certificate.",
			by("P3 epoch rises", "epoch learned", "P3 one content", "P3 signatures", "P3 group named"),
			by("P3 epoch rises", "epoch learned", "P3 one content", "P3 signatures", "P3 group named", "P3 certified", "P3 one leader")},
		{"P4. A relay without contact is on a default in 5 s, or at dropout. 99% of moves take under 500 ms.",
			by("P4 fallback"), by("P4 fallback", "P4 own fallback", "P4 500 ms", "P4 500 ms, modes")},
		{"P5. No relay changes group during a pickup.", by("P5 pickup", "P5 pickup, in time"), by("P5 pickup")},
		{"P6. With no agent running, no site is held back after 15 s.", by("P6 release", "P6 permits", "P6 permits, in time", "unwritable freed"), by("P6 release")},
		{"P7. A `live` reading is current, and nothing unknown is given as 0.", by("P7 current", "P7 unknown", "readings true", "unwritable shown"), nil},
		{"P8. `plan` and `verify` refuse what is not proven. `groups.csv` has the plan's settings.", by("P8 refuses", "groups.csv"), nil},
	}},
	{"Orders and modes", []Promise{
		{"Relays and switches always stand where a proven order passes. A change resumes by itself, or names what stalls it. A stalled fast trip stops reclosing.",
			by("mode order", "mode resumes", "stall named", "stall stops reclosing", "preview"), by("mode order", "mode reached", "stall stops reclosing", "side step")},
		{"`finished` and `met` mean that the relays are there. The mode then lasts, and is shown truly.", by("mode finished", "order met", "mode kept", "mode shown", "mode recorded"), nil},
		{"A feeder is shown in fast trip only while every relay is heard on its group. A `partial` one names each exception.", by("shown protected", "shortfalls"), nil},
		{"A confirmed standing order is listed by every API, and keeps its feeders in its mode, until it ends or is cancelled. It then stays gone.",
			by("orders listed", "order stands", "order called for"), by("order stands", "order kept")},
		{"A standing order starts and ends on time, with no API running. A hold puts the end off, and the safest order wins.", by("order timed"), by("order starts", "order held", "mode reached")},
		{"A cancelling restores no reclosing on a held feeder, unless a supervisor overrides the hold.", by("hold keeps fast trip"), nil},
		{"A zone that had no leader gets a standing order from any API that runs.", by("order passed on"), nil},
		{"One command reaches every feeder with either control centre lost. A gateway is found again when its NAT gives it a new address.", by("centre lost", "NAT followed"), nil},
		{"A standby finishes a change whose server is killed, frozen or cut off. That server then moves nothing, and a person's choice outlasts it.",
			by("standby takes over", "order called for", "mode order", "person wins"), nil},
		{"A confirmed hold lasts until its own release. No other person's release lifts it, and no late order undoes either.",
			by("holds stand", "holds lifted", "holds apart", "hold kept", "hold shown", "hold shown, in time", "hold assigned"), nil},
		{"A feeder that is declared abnormal is shown as partial, leases nothing and begins no transfer. Its orders and withdrawals go on.",
			by("abnormal shown", "abnormal shown, in time", "abnormal unleased", "abnormal is no hold", "busy refused"), nil},
		{"No end of a fast trip restores reclosing while a relay shows a hot-line tag.", by("tag keeps fast trip"), nil},
		{"`ctl actions` names who did what, whatever has restarted since.", by("actions listed"), nil},
		{"A bad request, or a refused order about a hold, changes nothing.", by("4xx changes nothing", "bad requests refused"), nil},
		{"A bypass needs a plan that spares the relay, and outlasts the loss of every disk.", by("bypass", "bypass kept", "bypass shown", "bypass remembered"), by("mode order", "P1 margin")},
		{"A SCADA control succeeds only after a select, within the token's zones, and once the zone's log has it. The points of a dead zone or a lost API have bad quality.",
			by("controls true", "control followed", "points true"), nil},
	}},
	{"Devices", []Promise{
		{"Relays adapt as fast as the sites, holds and limits on wear allow. A zone recovers unaided.",
			by("adapts", "fastest allowed", "dwell", "daily switches", "convergence", "five agents"), by("adapts", "convergence")},
		{"A switch closes only on a logged permit, and one at a time. None closes after the answer to a hold on its feeder, unless that names it.",
			by("switch permit", "permit logged", "switch held", "busy refused", "one transfer"), by("switch permit", "transfer permit")},
		{"A feeder in fast trip serves a tie without reclosing, and is fed only by another in fast trip.", nil, by("order kept", "fed from fast trip")},
		{"Switchgear goes through open and follows its request. If its gateway starts while it is open, it waits for a new order. An island that forms by itself is followed.",
			by("switch steps", "switch follows", "switch told", "switch left alone", "island followed"), nil},
		{"Only a relay that has passed commissioning is leased.", by("commissioned", "commissioned, in time", "sound relay passes", "broken relay fails", "pass revoked"), by("commissioned")},
		{"A person's group and an owner's limit stand. Released relays go back in the proven order.",
			by("person wins", "person wins, in time", "leases end", "local shown", "release order", "owner wins"), by("person wins")},
		{"An inverter's limit follows its status, through a restart of its gateway.", by("inverters follow", "plant left alone"), nil},
	}},
	{"Records and monitoring", []Promise{
		{"The record is right or in doubt, outlasts its leader's disk, and keeps 550 days.", by("record true", "record held", "record copied", "retention"), nil},
		{"A feeder's history covers the whole time, and has a mode only while every relay was on its group. Either API tells it, through restarts, a lost centre and a restore.",
			by("history whole", "history true", "history kept"), nil},
		{"Metrics, health checks, events, logs and the exit status of `ctl` are true.",
			by("metrics true", "metrics explained", "health true", "events true", "events told", "events whole", "orders logged", "log format", "ctl"), nil},
		{"A lost machine is shown with a trouble, and a sound one is not. `can-stop` allows only what leaves each zone a majority, and an API.", by("machines true", "can-stop"), nil},
	}},
	{"Access", []Promise{
		{"A person can do nothing beyond their role and zones, and their orders have their name. A removed person's token never works again.", by("rights", "names"), nil},
		{"Secrets stay private. Replays, damage, other plans and old keys achieve nothing.",
			by("secrets", "datagrams private", "tls and tokens", "start refused", "replay ignored", "no crash", "answers readable", "other plan refused", "old keys refused", "new keys sign"), nil},
	}},
	{"Upkeep", []Promise{
		{"Rotating keys loses no lease or request. A replaced agent recovers in 10 s.", by("undisturbed", "reloads", "service resumes", "stops cleanly"), nil},
		{"A zone whose disks are lost or put back waits, and is begun held, above its old epochs. With no mode stated, nothing moves.",
			by("waits to be begun", "begins held", "begins above", "begin keeps mode"), by("P2 one log")},
		{"A restore brings back every hold, standing order and period from before its backup. A backup of too few agents is refused, and so is a file that is cut short.",
			by("backup keeps", "orders listed", "history kept", "backup refused"), nil},
		{"`plan --keep` and `settings compare` name just the relays whose settings differ. `settings export` has the values of `groups.csv`.", by("plan kept", "settings true"), nil},
		{"A relay's stamp changes with its settings. No step passes while a relay of the last wave shows its old one.", by("stamps"), nil},
		{"In a rollout or an amendment, relays are on their defaults and every backup trails. Other substations run on.",
			by("rollout margin", "rollout on defaults", "rollout withdraws", "rollout finished", "amend lists", "amendment finished", "missteps refused", "others left alone", "others run on"),
			by("rollout margin", "rollout on defaults")},
		{"A feeder with no relay to load stays in fast trip through a rollout. Any other leaves it only on a waiver, and returns by itself.", by("order stands", "waiver"), nil},
		{"The audit itself has put each live check to the test.", by("every check made"), nil},
	}},
}
