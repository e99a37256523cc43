package node

import "time"

// QuietAfter is the silence after which an agent is not shown as ready. It is five heartbeats, and decides nothing else.
const QuietAfter = 800 * time.Millisecond
