package node

// Act is any order of an operator's but one for a mode.
type Act struct {
	// Did is hold, abnormal, release, bypass, reinstate, transfer, withdraw or override. Transfer and withdraw are also for an island.
	// An override is a supervisor's word to restore reclosing despite holds.
	Did string `json:"did"`
	// To is the node of the relay, site, tie or island. It is left out for the whole zone.
	To ID `json:"to,omitzero"`
	// Of is declaration or choice for a release that is not of a hold, and position for a transfer or a withdrawal that only reports one.
	Of string `json:"of,omitempty"`
	// ID is a hold's, or a declaration's that the feeder is abnormal.
	ID string `json:"id,omitempty"`
	Deed
	// Missed makes it no deed, but an API's word that a standing order for the feeder has ended without reaching it.
	Missed Order `json:"missed,omitzero"`
	// Place is its number among the deeds of its log. A transfer and a withdrawal have none, and nor has a line of an earlier release.
	Place uint64 `json:"place,omitzero"`
	// Key is a digest of its request, which is the same at each API that the request was repeated at. It may be left out.
	Key uint64 `json:"key,omitzero"`
}

// ReportsClosed reports whether it says that a tie or an island is in force already.
func (a *Act) ReportsClosed() bool { return a.Did == "transfer" && a.Of == "position" }

// Deeds are a run of a log's, which numbers all that operators do in it.
type Deeds struct {
	// Began names the log. The run has the numbers above After, as far as Upto, which is the log's last.
	Began uint64 `json:"began"`
	After uint64 `json:"after"`
	Upto  uint64 `json:"upto"`
	// Relearned says that the run begins a log which has replaced a lost one.
	Relearned bool `json:"relearned,omitzero"`
}
