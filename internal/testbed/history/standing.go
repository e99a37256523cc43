package history

// An operator's deeds about the standing order numbered ID, in Zone.
const (
	// Stands gives a `zone` the standing order `id`, for the mode `text`. `starts_in_ns` and `ends_in_ns` count from then to its
	// start and its end, if it has them.
	Stands Kind = "stands"
	// Waives gives the standing order `id` as a waiver, which ends once the zone has the next plan.
	Waives Kind = "waives"
	// Cancel cancels the standing order `id`, and Cancelled is the zone's answer.
	Cancel    Kind = "cancel"
	Cancelled Kind = "cancelled"
)
