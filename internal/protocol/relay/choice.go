package relay

// KeepsChoice reports whether the node has its relay on a group of a person's. A simulation so sees a release that needs no write.
func KeepsChoice(n *Node) bool { return n.state.foreign }
