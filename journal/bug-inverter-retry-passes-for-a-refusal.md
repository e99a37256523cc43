# A converter's retry passed for an inverter's refusal

**Found by** the table that crosses each behaviour with every kind of device.

**How it showed.** A limit landed, its repeat was turned down, and the node was told that the write had done nothing. So it neither waited nor allowed for the new revert time.

**Cause.** Relays and switchgear had the rule that no write through a converter counts as refused. Inverters only had its wait.

**Fix.** Without `direct`, such a write is in doubt.

**Cost.** A true refusal takes one write bound longer.

**Test.** `TestEveryBehaviourMeetsEveryKindOfDevice`.
