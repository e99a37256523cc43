package history

// An operator's deeds about the standing order numbered ID, in Zone.
const (
	// Stands gives it, for the mode Text. StartsIn and EndsIn count from then to its start and its end, if it has them.
	Stands Kind = "stands"
	// Waives gives a waiver, which ends once the zone has the next plan.
	Waives Kind = "waives"
	// Cancel cancels it, and Cancelled is the answer to that.
	Cancel    Kind = "cancel"
	Cancelled Kind = "cancelled"
)
