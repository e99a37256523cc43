package trial

// SearchFormed tries the margins in one of the part's islands, as it is when it has formed by itself and no relay has moved.
// The plan must refuse every switch, so that no other is drawn.
//
// In an island that has just formed by itself, only margins are checked.
//
//reference:trials What is excused
func (b *Bench) SearchFormed(island, states int) (Verdict, error) {
	s := b.newSearch()
	s.unproven = b.newSearch()
	for range states {
		if err := b.drawState(); err != nil {
			return s.Verdict, err
		}
		b.state.Islands, b.sudden = []int{island}, true
		if err := b.apply(); err != nil {
			return s.Verdict, err
		}
		if !b.unproven {
			s.checkState()
		}
	}
	return s.Verdict, nil
}
