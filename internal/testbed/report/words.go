package report

// wordRows explains the words that the page's tables use.
func (r *Report) wordRows() [][]string {
	rows := [][]string{
		{"Word", "Meaning"},
		{"Oracle", "A yardstick: a coordinator that knows of every change at once, and moves each relay at once to the fastest group that is safe."},
		{"Default", "The group that a relay takes by itself when it loses contact. Such a move is a fallback."},
		{"Blocked", "The relay could not have moved sooner, as when it had no power or no link. Such a sample is left out of the percentiles."},
		{"Unfinished", "The sample had not ended after a minute, or when the run did. Unless it is blocked, it counts as never."},
	}
	if r.Faults.Count == 0 {
		return rows
	}
	return append(rows,
		[]string{"Margin", "The time by which a backup would trip after its primary."},
		[]string{"Exposed", "The fault found too little margin for a cause that no coordinator can prevent, such as a site that rose without a permit. It breaks no promise."},
		[]string{"Gain", "The share by which the plan cleared faults sooner than one fixed setting would have. At -50% the plan took half as long again. " +
			"The best fixed setting is often the faster, because it stops most relays tripping and so cuts off more customers."})
}
