# One port for a process, and bundles

## The problem

Each node had a socket. Larkspur took 73,844 firewall flows, and a leader's word to forty relays of one machine was forty
system calls and forty packets. A panic ended the whole process. Datagrams that waited for dead neighbours' link addresses
filled an agent's one send buffer, and its zone then kept electing leaders.

## What was chosen

Only the chosen options were built. The others lost on the arguments given, and have no numbers.

| Question | Chosen | Not chosen |
|---|---|---|
| The label | The receiver's four bytes, whose two known bits mark the format and the last datagram. Only the others carry a length | A mark, an ID and a length cost a lone datagram seven bytes. Bare datagrams for lone nodes would need each sender to know its peer's layout |
| What shares a bundle | All that a turn sends to one address, but never two datagrams from one node to one peer | Plain filling puts both copies of `Insist` in one packet, so one loss takes both |
| When it leaves | At the end of the turn, or after 250 µs at the next send or return from a node. One `sendmmsg` takes up to 64 | A thread could also send during one node's long step, but would cost every turn a hand-over |
| A flood or a pause | The port is drained, and each node takes 256 datagrams a turn and queues 2,048 | Leaving them in the socket fills the buffer that neighbours need. A flood faster than the loop can discard still does |
| An older version | Its bare datagram goes to the nodes that know its sender, at most every 10 ms. `link` authenticates and refuses it, and the answer goes bare | Logging any bare packet would let anyone forge the complaint |
| A full send buffer | The socket is replaced by a twin at the same address. What waits stays charged to the old one | A second socket for silent peers fails the followers, which are silent to each other until an election. One on another port would break NAT |

`TestDeadNeighboursLeaveRoomForTheLiving` fails with `EAGAIN` when the replacement is taken out.

## The test bed

The datagrams of one bundle get the same dice. Drawing for each would hide that a real network loses a feeder's twenty at once.

A relay's node can run apart from its grid. The device stays with the grid, so one clock times every move. Commands go in the
launchers' own datagrams, repeated until answered and carried out once. TCP would have needed a handshake, a heartbeat and
reconnection, since a machine that loses power closes nothing.

## Measured

One run of 120 mixed feeders on fibre, with 36 ordered every 2 s under 50 changes a second, on eight cores, with data in memory.
It was made just before 5bda7797, without the changes to the protocol that followed. The port's gain was not measured by itself.

| | `--serve` |
|---|---|
| `feeder`: median, p99 | 96, 208 ms |
| Cores: agents, field, grid | 2.18, 0.93, 0.16 |
| Memory for each relay or site | 0.095 MiB |

In a profile of that case on a very busy machine, sending took 8% of the agents' time and receiving 6%. Comparing records between
agents took 20%. In the field, reading the clock took 7%, since `host.Now` makes two system calls.
