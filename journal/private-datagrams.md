# Encrypting datagrams

**The problem** came from rereading the docs' caveats. `security.md` said that datagrams were not encrypted, since they carry only group numbers and
sites' outputs. By then they also carried operators' names and reasons, copies of the record, and each feeder's mode, often over LTE or radio.

| Option | Bytes added | Why not |
|---|---|---|
| Leave it to a VPN | | The default would still leak |
| AES-GCM, with the boot and counter for a nonce | 4 in a brief datagram, or none with a second instance | Its 96 bits hold a random boot and only 32 bits of counter, which a busy pair of agents uses up in months. A repeat would give away the key that authenticates |
| AES-CTR, with the tag for its start | 0 | The standard library allocates a stream for each datagram |
| **ChaCha20, with the tag for a nonce** | 0 | Chosen |

Only the last was built. The tag is what it was, so the argument for authenticity is unchanged, and no state has to be right for a nonce to be fresh.
There is no forward secrecy: that needs an exchange at each boot, and a round trip more before a restarted relay is heard.
