// Command bench times Larkspur on real processes, beside the rival built on etcd. Every run of
// epochrelay is also checked for P1 to P6. Run it from the top of the checkout.
package main

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

var (
	runs     = flag.Int("runs", 3, "runs of each line")
	duration = flag.Duration("duration", 30*time.Second, "length of each run")
	only     = flag.String("only", "", "the lines to run, separated by commas; all by default")
	ours     = flag.Bool("epochrelay", true, "run epochrelay")
	rival    = flag.Bool("rival", true, "run etcd, on the lines that have a rival")
	pack     = flag.Int("pack", 1, "the most relays and sites in one process")
	source   = flag.String("source", ".", "the checkout to time, such as one of the baseline tag")
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		fmt.Fprintln(os.Stderr, "bench:", err)
		os.Exit(1)
	}
}

func run() error {
	dir, err := os.MkdirTemp("", "epochrelay-bench")
	if err != nil {
		return err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	if err = build(filepath.Join(*source, "cmd", "epochrelay"), dir); err == nil && *rival {
		err = build(filepath.Join("bench", "etcd"), dir)
	}
	if err != nil {
		return err
	}
	fmt.Println("line seed: p99 ms switching/all/worst zone (switching samples), fallbacks (share of time), elections, cores, MiB, MB a relay a day, promises")
	for _, l := range lines {
		for i := 0; i < *runs && (*only == "" || slices.Contains(strings.Split(*only, ","), l.name)); i++ {
			err = errors.Join(err, l.measure(dir))
		}
	}
	return err
}

func build(from, into string) error {
	cmd := exec.Command("go", "build", "-o", into+"/", ".")
	cmd.Dir, cmd.Env, cmd.Stderr = from, append(os.Environ(), "CGO_ENABLED=0"), os.Stderr
	return cmd.Run()
}
