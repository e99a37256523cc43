# A repeat worked a switch again

**Found by** two independent tests, of repeats and of the clients.

**How it showed.** Each of these had its key and its first date.

- A repeat undid the controller's later request, and closed a section that the scheme had isolated. Another closed a tie that an island had opened.
- An old withdrawal gave leave to close a section that a crew had opened since.
- A repeat after a hold, or beside a silent relay, had a closed section logged as open.

**Cause.** A node took the repeat of its last order as a new one, and only an operator's order made that no longer the last. The word that a switch had been opened had no key, and passed for a withdrawal.

**Fix.** Once a switch has an order, its repeat only gets an answer. The controller's request counts as a later order. The word of an opening has its request's key, and differs from a withdrawal.

**An independent test of the fix** found that an order which the switchgear had never taken could still be repeated past the controller's. It also found a request refused because of its own first try, and an old repeat that let an older one past a restarted node. All three are mended.

**Cost.** A hand-operated request that was declined must be given anew, with another key. So must a withdrawal whose node has restarted since it took the first try.

To let that repeat pass if the log has no other status was tried. That test passed, but an old withdrawal was then no longer `superseded` after a hold: `TestARepeatAfterAHoldOpensNoSectionThatIsHome` and `TestAnOldWithdrawalClosesNoSectionThatHasBeenOpenedSince` failed. The node would have to store its keys, which was not built.

**Tests.** Those of `api/used_orders_test.go`, and the model `used`.

**Later.** Two more ways to let that withdrawal's repeat pass were argued, and neither was built. The API could remember that the first try was its own, or the node could store its last key.
In both, a crew may have opened the section since, and told a node that then restarted before its zone or its disk had the word. The old repeat would give leave to close on them, where it now asks for a new order.

So the refusal is right, and only its reason was wrong: `superseded` says that a later order has undone this one. It is now `transfer_declined`, as after a hold, and says that the node has restarted and what to look for.
`superseded` is left for a log that shows another status. `not_taken` would have matched switchgear, but a 504 asks for a repeat. The test is `TestAWithdrawalByHandThatIsRepeatedAcrossARestartOfItsNodeIsNotCalledSuperseded`, and the two tests above expect the new code after a restart.
