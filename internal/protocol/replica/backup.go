package replica

// Copy is a stored log, read with no agent running on it.
type Copy struct {
	Label
	log *durable
}

// ReadCopy decodes what an agent has stored.
func ReadCopy(blob []byte) (Copy, error) {
	label, d, err := decodeStored(blob)
	return Copy{label, d}, err
}

// Newer reports whether it is more up to date than another.
func (c Copy) Newer(than Copy) bool { return c.log.moreUpToDate(than.log) }
