package node

// Act is any order of an operator's but one for a mode.
type Act struct {
	// Did is hold, abnormal, release, bypass, reinstate, transfer, withdraw or override. Transfer and withdraw are also for an island.
	// An override is a supervisor's word to restore reclosing despite holds.
	Did string `json:"did"`
	// To is the node of the relay, site, tie or island. It is left out for the whole zone.
	To ID `json:"to,omitzero"`
	// ID is a hold's, or a declaration's that the feeder is abnormal.
	ID string `json:"id,omitempty"`
	Deed
}
