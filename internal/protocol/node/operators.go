package node

// OperatorCounter is Keys that know how many operators they are shared with.
type OperatorCounter interface{ Operators() int }

// SeveralOperators reports whether more than one API may give the node orders.
func (c *Config) SeveralOperators() bool {
	keys, ok := c.Keys.(OperatorCounter)
	return ok && keys.Operators() > 1
}
