# Three answers gave a leave that the zone had not

**Found by** an independent test of the core. In each an operator who follows the manual closes something that must stay open.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A transfer with no device timed out, its permit came, and the feeder's island formed. The repeat said `"permitted": true` | Such a tie counts as closed from its permit on, so a repeat was waved through. Only a lockout had been made an exception | A repeat is judged as if the tie were still open, whatever the reason: an island, a hold, a person or a lockout. Its request stands, since it may be closed | `TestARepeatGivesNoLeaveToCloseThatAFirstRequestWouldNotGet` |
| A declined restoration said "its request is withdrawn" while a relay was still on the isolated mode's group | The API's own withdrawal did not wait for `home`, as an operator's does | It waits, and otherwise says that the section must stay open | `TestADeclinedRestorationSaysWhileItsSectionMustStayOpen` |
| A machine was permitted in a formed island whose gateway was down | With no answer, the API went by the last position that it had seen | No answer is not "at home". The look also keeps to the request's wait | `TestAMachineHasNoPermitWhileTheNodeOfAnIslandThatShedsItIsSilent` |

**Cost.** A repeat for a tie that is closed already gets 409 while its feeder is held or a person has a relay; the answer says that it counts as in force. A declined restoration is answered only once its relays are back.
A machine that an island sheds has no permit while that island's node is down.

A later independent test of the clients cut the API off from the agents, and restarted the node of an island with no device. The API then went by its last view of the zone, of any age, and permitted the machine.
It now needs a current one: `TestAMachineHasNoPermitOnAnOldViewOfItsIsland`.
