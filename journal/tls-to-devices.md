# TLS to devices

A recloser on a cellular link was reached in the clear. The standard library's TLS now lies between the protocol and the socket.

The difficulty is the guard on late writes. It resets a connection whose request TCP has not delivered in time, and finds that from the socket's queue, less what was sent after the request.

| Option | Result |
|---|---|
| Dial with `tls.Dialer` | The guard no longer sees a socket, and is off with no sign. Closing sends an alert, and may wait to |
| Put TLS above the guard | A write of TLS's own, such as the answer to a key update, would start the guard in place of the request. DNP3's confirmations could not be told from requests |
| **Count bytes below TLS, and start the guard above it** | Chosen. The count has each record's overhead, and closing resets the socket as before |

Renegotiation stays off, since a write would wait behind it after the last look at the clock. A device that asks for it gets a new connection.
The files are read for each connection. Reading them once would need a restart for each renewal, and a missing file would keep the node from starting.

**Checked against** OpenSSL's `s_server`, with certificates on both sides, on TLS 1.2 and 1.3, before our emulators: `TestARelayIsMovedThroughOpenSSL`.
The guard has `TestALostWriteIsNeverSentAgainUnderTLS` and `TestUnderTLSAConfirmationNeitherHidesAWriteNorEndsOne`.

**Not done.** No session is resumed, so each connection costs a whole handshake. The emulators do not speak TLS themselves.
