# On full disks, one more hold stopped a zone

Found by an independent test of the core. The agents' disks were full, and the 80th long hold got no answer. The zone then had no leader, and took no fast trip.
A slot had 64 KiB, and a zone admits about eight times that in holds and orders. The entry stayed in every log, so each later write failed too.

An agent now has the file system set 768 KiB aside for each slot, at its first write after a start. Nothing more is written or read, and the files' sizes stay.
Refusing a hold that would not fit was ruled out: a crew needs its hold most when other things have gone wrong.

It costs 1.5 MiB of disk for each agent. Nothing is set aside on a disk that has under 64 MiB left at that moment, since new agents need that to start at all.
The test is `TestEveryStateThatAZoneAdmitsFitsItsSlots`.
