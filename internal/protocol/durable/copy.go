package durable

// Copy is a stored log, read with no agent running on it.
type Copy struct {
	Label
	log *Log
}

// ReadCopy decodes what an agent has stored.
func ReadCopy(blob []byte) (Copy, error) {
	label, d, err := DecodeLabelled(blob)
	return Copy{label, d}, err
}

// Newer reports whether it is more up to date than another.
func (c Copy) Newer(than Copy) bool { return c.log.MoreUpToDate(than.log) }
