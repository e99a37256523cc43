// Command etcd has the parts of the benchmark's rival that need etcd. It is a worker of the test bed: see bench/rival, and member.go.
package main

import (
	"fmt"
	"os"

	"github.com/epochrelay/epochrelay/internal/testbed/worker"
)

func main() {
	if err := worker.MainOf(startHost); err != nil {
		fmt.Fprintln(os.Stderr, "etcd rival:", err)
		os.Exit(1)
	}
}
