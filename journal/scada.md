# A DNP3 outstation for the control room

Only HTTP took orders, and a control room works its feeders from a SCADA master.

## A library, or our own

| Option | Finding |
|---|---|
| opendnp3, or Step Function's dnp3 | They are C++ and Rust, and the programs are built without cgo. The first is archived |
| dscsystems/go-dnp3 0.8.2 | Pure Go, and has all that is needed. But it is under GPL 3, which would then bind all of `epochrelay`, and it calls its own API unstable |
| otfabric/go-dnp3, avaneesh92/dnp3-go | Could not be had as modules, so they were not judged |
| The emulator's `Outstation` | One fragment, 100 untimed events that die with the connection, controls one at a time, and switches for misbehaving on purpose |
| A second application layer on our own framing | Chosen. `Station` shares the link, transport, object parser, selection and request loop |

The GPL library is the independent master instead, in a module of its own (`bench/master`).

## Decisions

**A control is answered when the log has it.** The API answers when the relays have moved, and a stalled feeder would hold up the master's one channel for the whole wait.
So the outstation gives a short wait, looks for the order's epoch in the answer, and doubles the wait for zones that have none. For 429 feeders one by one, a first wait of 2 ms took 5.1 s, and 50 ms took 13.9 s.
50 ms was kept. Between real centres a certificate takes tens of milliseconds, so 2 ms should cost five or six requests for each control (not measured), and a master in a hurry can send a hundred controls in a request.

**Only latches.** Many masters map 0 to "trip". A "trip" that ends a fast trip is a trap, so trip and close are refused.

**Polling, and not the event stream.** Each reading is vouched for by the zones' majorities, which is what makes the quality true. A quiet stream proves nothing.
The price is event times that are late by up to a reading. With 430 feeders it adds 0.04 of a core to the API and outstation together. No cost to the agents showed above their noise.

**It does not listen before its first reading.** An integrity poll with no points in it could leave a master showing its old values as good. For the same reason the outputs' status, which has no events, is not in class 0.

## With masters that are not ours

`bench/orders -feeders 430 -yards 8 -master PROGRAM`, on eight cores under `serve`, with data in memory. 429 feeders are the token's, and every step is checked against the emulated relays or the master's own points.
opendnp3 had its defaults, with a timeout of 5 s, and an integrity poll every 3 s. These are single runs, and neither master had to repeat a request.

| Until the master sees it, s | go-dnp3 | opendnp3 3.1.2 |
|---|---|---|
| Fast trip, with a select and an operate for each feeder | 13.5 | 15.2 |
| Normal, a hundred to a request | 1.1 | 1.1 |
| A stall | 1.0 | 1.1 |
| A dead zone as bad quality | 1.4 | 1.5 |
| A frozen API as bad quality, and good again | 4.0 | 4.0 |

`TestAMasterThatIsNotOursOrdersFeedersAndSeesFailuresAsBadQuality` plays the same on eight feeders.
