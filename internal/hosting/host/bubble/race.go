//go:build race

package bubble

import "runtime"

// Go's race detector crashes if two goroutines of one bubble run timers that are already due at the same
// instant, since they share its context (golang/go#78156). On one processor they cannot. It finds races all the same.
func init() { runtime.GOMAXPROCS(1) }
