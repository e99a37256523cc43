# Revoking a machine spared the secrets of nodes that had left it

**Found by** an independent test of administration.

**How it showed.** An API had moved to another machine. After `keys revoke` of the old one, the shared tokens and the key on its disk still worked.

**Cause.** A machine's name stood only for the nodes that it has now.

**Fix.** `site` lists the nodes that have left each machine, until they are revoked. For `keys`, the name stands for those too, even once the machine is out of the inventory.

**Cost.** A moved node that was never revoked is cut off until its reload. Moves that an earlier version made are in no list, so revoke those nodes by name.

**Test.** `TestRevokingAMachineEndsTheTokensOfAnAPIThatHasLeftIt`.
