package ledger

// TagPoint says whether a relay's profile has a point for a hot-line tag. Only its node knows, so the log keeps its word.
type TagPoint uint8

// Its values are stored.
const (
	TagPointUnknown TagPoint = iota
	NoTagPoint
	HasTagPoint
)
