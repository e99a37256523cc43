# An alarm for a node that runs twice

**Problem.** A server's nodes are moved to another after it dies. Its power returns, and its units start with the old folder. Each relay then has two nodes, and each takes the other's moves for a person's.
In a trial on 300 feeders that stalled 12 of them, and `ctl machines` showed nothing. The manual forbids that start, but a reboot does it.

**Why nothing showed.** An API asks only the addresses in its own folder, so it never asks the old machine.

| Option | Why not |
|---|---|
| Use the call that a node makes after 4 s with no datagram | The old node is not quiet if its machine's old agent leads, which is when it does harm. Nor is it if both dial out, and take turns with the route |
| Compare a datagram's source with the inventory | NAT and a second interface change the source. A machine that dials out has none to compare |
| Compare the machine's name | A replacement keeps its name |
| Let each node announce itself | 48,000 nodes would send two APIs 4,800 datagrams a second, at one each in 20 s |
| Check the old node's own key | That key should be revoked, and the API's may have been replaced too |
| Believe any datagram | Whoever reaches the API's port could then raise an alarm, which the manual rules out |

None of these was built. The figure is a sum.

**Chosen.** Each process draws a number at its start. Every 10 s it sends each API that number, its machine's name and its nodes, 180 to a datagram.
The seal's secret is the deployment's name, which every folder has, no change of keys touches, and no datagram shows.
A node runs twice if two processes list it, and each has spoken twice since the other first did. So a restart is no alarm, even if the old process's last word is delayed.
The same rule covers agents and sites.
A node that left a process, ran elsewhere and came back raised the alarm falsely, since that process's first word was old. A missed word now starts its count afresh, unless the alarm already stands.

**Left.** It is only an alarm. It needs the old machine to reach a present API, and to run this version. Whoever has had a folder can raise it falsely.

**Tests.** `TestAMachineThatReturnsWithAnOldFolderRaisesAnAlarm` runs real processes, with the keys revoked and without. `TestRestartsAreNoSecondNode` has the delayed word.
