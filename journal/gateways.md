# Gateways hold back what their device has not borne out

## Problem

The relay and site machines assume a device that obeys at once and dies with them. A real one is
late, may refuse, and runs on when its gateway dies. A relay's report promises a deadline both ways,
and a site's promises a cap for 13 s. Neither is true until a timer in the device says so.

## Options

| Option | Change to the machines | Why not |
|---|---|---|
| Teach each machine about unconfirmed writes | New states in both, and in the leader | They would need their own model checking |
| Write to the device inside `Step` | None | A device's timeout would stall the loop |
| **Queue the machine's datagrams until the device is seen to match** | Two getters | Chosen: the protocol already allows any delay and loss |

The first two were not built.

## What was wrong at first

- The watchdog followed the machine's deadline. A primary starts with a deadline one hold ahead, so a
  restart stretched the last life's lease. A gateway now sits that lease out.
- A grant of a slower group can carry a longer lease than the faster group may have. With the write
  refused, the relay stayed fast on the long lease. The watchdog now waits for the read-back.
- Reports waited until the watchdog had the newest deadline. A test that renewed every millisecond
  kept a relay silent for good. Each now waits only for the deadline that it claims.
- A lower limit counted once it was read back and the output was under it. The output was already
  under it, which is why it fell, so that proved nothing. `switch_ms` must now pass too. Holding
  reports for that long would look like silence, so the machine hears of the fall only afterwards.
- A starting site is at level 0, which would have disconnected a plant at each restart of its gateway.

Removing eight guards one at a time, six were caught by the tests. The other two were a 16 s revert
time, since the checker goes by a site's last report, and rotation with no second key, since the test
rotated within one lease. Both tests were made stricter and now catch them.

The storm on emulators failed in two of its first twelve seeds, both through the test. In one, writing
keys held up the scenario for half a second, so a connection came back before the history said so; the
port now stays down until the record is written. In the other, a site was on for 3 ms between two
polls and the checker wanted an epoch for it. It now excuses only a status that is back to the reported
one within 150 ms, and only in a history that says its sites are polled.

Runs with no mishap then missed P4's 500 ms on a busy machine. From change to report took 0.20 to 0.22 s
at p99, and from report to saved 0.50 to 0.56 s. With the disks in memory the
second fell to 0.05 to 0.08 s.

## Libraries

BER is `go-asn1-ber`: `encoding/asn1` takes only DER, and BER allows a peer other lengths. The
emulators' Modbus server is our own 100 lines, since the library's cannot drop a connection or say
which port it bound, and so the gateway's client is checked against other code.

## The front panel

A wrong group chosen at the relay breaks P1 until the gateway undoes it. No default can prevent that.

| Option | Why not |
|---|---|
| Plan so that any group is safe with any other | That is the `fixed` scheme, which gains nothing |
| Send the rest of the zone to its defaults | The gateway's own write is quicker than any epoch, and a primary that slowed down would still break its pair |
| Refuse a relay whose panel is not locked | No point for that is common to makers, so it would rest on the installer's word anyway |

None was built. Locking the panel is a step of the installation, and an assumption of the promises.

## Restarts over each protocol

`device-restarts` was played once over each protocol with seed 9201, side by side on a shared machine of 32 cores at a load
of 25 to 90. The counts are from the histories.

| | MMS | Modbus | DNP3 |
|---|---|---|---|
| Promises broken; P6 and P4's fallback were not tested | 0 | 0 | 0 |
| Restarts of relays, and those from a leased group | 214, 99 | 214, 99 | 214, 97 |
| Faults, and those in mid-switch | 307, 171 | 303, 172 | 304, 176 |
| Leases of the 4 relays with a dead watchdog | 0 | 0 | 0 |
| Groups undone in 13 spells of local control | 0 | 0 | 0 |

The relays were commissioned on the model, and not through the protocol.
