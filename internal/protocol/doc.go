// Package protocol holds the tests that need agents, relays and sites together: short stories
// on one hand-made zone, and what a stolen key or a recorded datagram can do.
package protocol
