# One link layer for replay, boots and time

## Problem

Five needs kept turning up in different places: dropping replays; ordering two random boot ids
of a site; dropping an agent's votes from before its restart; bounding, on the leader's clock,
when a report was sent; and confirming leadership after a stamp. Each looked like its own
mechanism.

## Options

| Option | First message to a restarted peer | Cost a datagram | Gives |
|---|---|---|---|
| Ed25519 on each datagram | At once | 20 µs to sign, 43 µs to verify | Authentication only |
| Noise KK sessions | After a handshake with four X25519 operations | About 1 µs | Authentication, secrecy, replay. A replayed first handshake message still needs a rule, and time needs another layer |
| **Static pairwise secret, HMAC-SHA256, boot ids and an echo in the header** | After one challenge | 0.34 µs to reject a forgery (`BenchmarkForgedDatagram`) | All five |

The first two rows were costed from published figures and not built.

## Choice

The third. Each header echoes the peer's newest clock reading and how long it was held. That one
field orders boots, measures the round trip, bounds the send time, and lets any follower's reply
confirm the leader, so Raft's read index is not needed. Traffic is not secret: it holds group
numbers and site outputs, and a utility that must hide those runs it in a tunnel.

The round trip is a median of five. A mean would take one paused relay's late answer for a slow
link and pin it to its default.
