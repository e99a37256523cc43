# A withdrawn transfer that got switchgear stayed fenced

**Found by** an independent test of the fences for withdrawn transfers, which caused it.

**How it showed.** A rollout gave two feeders their first mode, and their tie its switchgear. The last step was refused, since that gateway was still fenced. No step had listed its restart.

**Cause.** A withdrawn transfer has the new plan early, so `change-sites` left it out. With switchgear it obeys its fence until it restarts.

**Fix.** `change-sites` lists each withdrawn transfer that the new inventory gives switchgear, also after that is mended.

**Tests.** `TestAWithdrawnTransferThatGetsSwitchgearIsRestartedPastItsFence` and `TestAWithdrawnTransferTakesUpAMendedInventory`.
