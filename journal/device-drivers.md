# Drivers that decide nothing

This replaces the gateways of `gateways.md`.

## Problem

A deployment ran a keeper and a limiter that no seed or model ever saw, and the keeper needed a countdown that no
relay offers. With the decisions moved into the nodes, a driver has one duty: make "a write takes effect within W,
or never" true of a TCP connection.

## A write that arrives late

Linux sends a lost packet again after 200 ms, four times the usual W, and goes on for minutes after a close.

| Option | Why not |
|---|---|
| Time each write out at W | A relay that has the write and answers slowly would lose its connection each time |
| `TCP_USER_TIMEOUT` | As we remember the kernel, it does not stop the first retransmission. Not tried |
| **Linger 0, and a reset if the bytes are unacknowledged after 150 ms** | Chosen. A test drops the packet with a socket filter, and nothing arrives afterwards |

The Modbus library hides its socket, so it could not be reset. A client of our own replaced it, and is checked against
the emulator, which mbpoll checks. Inverters do without the 150 ms: their bound is their timeout.
A gateway frozen while its packet is lost can still write late. Nothing in user space prevents that.

## DNP3

No Go library could be used: one is GPL, one only encodes frames, and one could not be had. The master does not read
what an event says, since any event only makes the node read. That leaves event variations and time stamps out of the
deployed code. Against opendnp3 and libiec61850 on loopback, a selection, its report, a reading and a pulse took 0.6
to 0.7 ms together (1,000 each, one run).

## Pacing an inverter

The first pacer kept 200 ms between all requests. That put 200 ms between the look for an owner's limit and the
write, about once in 1.5 s, so by arithmetic an owner would have lost one limit in eight. The tests missed it, since
their owner acted between commands. A write now follows its read at once, and the next read waits for both.

A write also reused a poll whose answer was under 1 ms old. That age ran from when the answer was handled, so under load a poll from before
the owner's change cleared the write. Counting from the request would have needed a second whole reading after most polls. A poll now
gives way to a command, which makes its own: rises took 1.0 to 2.8 s at 5 requests a second, and 4.4 to 7.0 s at 1 (8 each).

Neighbouring models are read in one request, which makes a reading two requests in place of three or four.

| Requests a second | Sun to output, with 0.3 s to obey | Free after the agents and then the gateway died |
|---|---|---|
| 5 | 1.1 to 2.7 s (8 rises) | 10.6 and 12.4 s |
| 5, one model to a read and one register to a write | 3.1 to 4.6 s (4) | 11.8 s |
| 1 | 5.3 to 6.3 s (4) | 9.3 s |

One a second works, but a rise takes three times as long, so it is the default only for a site that is just read.
The one inverter known to need it has no revert timer, and so is such a site.

The released gateway wrote a limit and its revert time together, and complained afterwards if the time had not stuck.
That left such an inverter limited for good. The time is now tried alone first.

## Profiles

An SEL-351 selected by its analog output cannot be leased. It keeps its group through a loss of power, and its timers
restart both then and at a change of group, so its logic cannot tell the two apart. Selecting by remote bits lets
a latch carry the selection across the change. None of the three profiles has met a relay.

## Runs through the emulators

`epochrelay run SCENARIO --devices mms,modbus,dnp3 --pack 16` at 79d8bdb, once each, on a 32-core virtual machine at a load average of 45.
The relays were commissioned on the model, and not through the protocol. Neither run tests P6, or P4's fallback.

| Scenario | Seed | Failures | Faults | In mid-switch | Exposed | Others below the margin | Promises broken |
|---|---|---|---|---|---|---|---|
| `device-restarts` | 88111 | 231 | 316 | 62 | 2, by local control | 0 | 0 |
| `switchgear` | 88121 | 490 | 50 | 17 | 1, by an island | 0 | 0 |

## Checks against other programs

The two servers were run at 79d8bdb. Their master and client were run against an earlier emulator.

| Peer | Result |
|---|---|
| tshark | Decodes our DNP3, MMS and Modbus, from both ends, with no malformed packet (a test) |
| mbpoll | Reads and writes both emulators (a test) |
| opendnp3 3.1.2, outstation | Behind a deployed gateway, with a round trip of 20 ms and 100 unrelated events a second, it kept a lease for 20 s on one connection, by select and operate. Device trouble, a corrupt configuration, chatter, and a lost counter whose usual variation has no flags each put it in doubt and on its default |
| opendnp3 3.1.2, master | Cleared the emulator's restart indication, polled it, operated it directly and after a select, and got its fallback as an event |
| libiec61850 1.5.3, server | The same lease under each of the four control models, with a `BufTm` of 1 s, and with `ActSG` in the data set. `Beh` off or blocked, and an invalid, old or substituted start, each put it in doubt. No pulse that ended badly counted |
| libiec61850 1.5.3, client | Gave the password, browsed the emulator, set `ActSG`, operated controls, and got each change as a report |
| SunSpec model definitions | Offsets and states were compared with the published JSON |

No IEC or IEEE standard was opened.
