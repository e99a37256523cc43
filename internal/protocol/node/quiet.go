package node

import "time"

// QuietAfter is the silence after which an agent is not shown as ready, and no canvass waits for it. It is five heartbeats.
const QuietAfter = 800 * time.Millisecond
