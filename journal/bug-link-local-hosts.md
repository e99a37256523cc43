# `deploy` took a link-local IPv6 host, on which no node could listen

**Found by** an independent test of an old lead. `deploy` accepted `fe80::2%lo`, and that machine's nodes exited with "invalid argument".

**Cause.** The nodes' sockets drop an address's zone. Passing it on would not help, since an interface's name holds only on one machine, and every peer is given the same address.

**Fix.** The inventory refuses it, and names the machine and the cause.

**Test.** The `link-local` case of the inventory's refusals, in `place_test.go`.
