# The checker and its history

## One stream for each substation

Ten times Larkspur writes tens of millions of records, and the seeded search checks 100,000 short runs.

| Option | Why not, or why |
|---|---|
| One stream for the utility | One core, and a global sort |
| One for each zone | A site moves every feeder on its busbar and pairs cross ties, so records would be copied and pairs split |
| One for each set of zones that shares nothing | Chosen: no record is needed twice, and the simulator feeds it in memory |

On the `day` history (9.0 million records) judging takes 0.17 µs a record and parsing JSON 2.3 µs. A
parser by hand would save most of that, but six cores already read 2 million records a second, so reading
stays one library call. Writing is different, since every relay process and the simulator do it while they
run: `adopted`, nine records in ten, takes 53 ns by hand against 871 ns (`BenchmarkAppendAdopted`).

## Who is affected, and what is blocked

Taking the certificate's groups as the target would let a coordinator that never switches settle at once.
So an oracle with its own reading of the table sets the target. Under `always-default` the storm then has
333 unfinished samples and breaks P4, as it should. Its `right_group_share` is still 0.90, because most
laterals have a single group; hence `right_group_share_switchable`.

Calling every sample in a troubled zone blocked would hide elections and slow recoveries. A sample is
blocked only by the relay itself, by relays that must move before it, by its site, or by the lack of a
majority. A killed leader counts in full.

## Margins are computed, and trips are checked against them

On real processes, the difference of two pickups' stamps includes the scheduler's jitter, which is larger
than the few milliseconds that the plan has to spare. The margin therefore comes from the true currents and
the groups that the history shows. Each relay's own operate time must agree with it, and so must its trip.

## Wrong guesses

| Guess | How it showed | Now |
|---|---|---|
| Pickup and dropout records are enough for P5 | Reading the relay model: a change of group drops out first, so the check could never fail | The checker runs its own timer on the true currents |
| A relay that switches in mid-fault sees the currents of inception | Two false undercuts, by 0.56 and 1.28 s, on laterals whose batteries had left | It is timed only if its currents are unchanged |
| Any partition ends contact | A site heard while deaf and answered while mute rightly kept its promise | Contact counts from the last round trip that could be made |
| A relay with a dwell time is always excused on the way down | Too loose, and it missed some true waits. The exact rule found that relays did not report the end of a dwell (535 ms) | Excused only while the dwell or budget binds |
| A woken relay's first record is its fallback | It may have been frozen inside a signature check, or drop out first | It is asleep until it acts on a current or changes group, for at most 250 ms |

Pauses with faults on real processes also found a true bug, in the test bed: a woken model relay ran its
timer out before it read that the fault was gone.

## Modes are judged without the log

The log says which mode a zone is in, but a checker that believed it would pass a leader that logs one mode and grants another.
It asks instead whether any mode's order reaches the groups that the devices are on. Only the target of a sample comes
from the orders and requests, and from the refusals that the system gives.

## When a person's relay is the zone's again

Ending the exception at the handover gave false alarms: a primary left on its default is under fast backups until their leases
end. A fixed wait would hide real breaches. So it ends when the relay suits its neighbours and the zone can know it. One attempt
also took back a relay that happened to be on the group that the zone wanted; its node did not agree, and moved it.

## Saying by how much

Under `unordered`, one run had 18,144 breaches of the table and no fault below the margin: a breach lasts
milliseconds, and neighbouring groups differ only over a narrow range of current. So each breach is also
tried on the faults that passed through its pair at other times, and reported apart, as an estimate.

## Memory over a long history

For 24 feeders at 50 changes and 2 faults a second, with kills and partitions, and `GOMAXPROCS=2`:

| History | Records | Size | Time | Peak memory |
|---|---|---|---|---|
| 1 minute | 0.57 million | 42 MiB | 1.0 s | 38 MiB |
| 10 minutes | 5.6 million | 413 MiB | 8.4 s | 47 MiB |
| 30 minutes | 16.7 million | 1,256 MiB | 24 s | 52 MiB |

The peak rose from 38 MiB for one minute of history to 52 MiB for thirty, which looked like a leak. It is the
timelines filling their fixed room. Without them, one stream's live heap stayed between 6.5 and 6.8 MB for 30 minutes, and
another's near 3 MB through three hours of failures. A heap profile still showed two small things that grew: each
site's boot ids, and a list of failures' numbers. A site now keeps its last 256 boots at least, and any that a log still names.

The list also gave a wrong count. Failures are numbered within a stream, and it counted distinct numbers over all streams,
so reports gave only the busiest substation's failures. No verdict depended on it.
