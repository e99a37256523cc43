package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"time"

	"github.com/epochrelay/epochrelay/deployed"
)

// master is a running DNP3 master, which is spoken to as bench/master describes.
type master struct {
	cmd     *exec.Cmd
	orders  io.Writer
	answers chan []string
	// failures counts the requests that have unexpectedly failed downstream.
	failures int

	mutex  sync.Mutex
	inputs map[string]input
}

// input is what a master last heard of one. changed is the time of its last event, in milliseconds.
type input struct {
	on      bool
	flags   byte
	changed int64
}

func startMaster(program, outstation string) (*master, error) {
	m := &master{cmd: deployed.Command(context.Background(), program, outstation), answers: make(chan []string, 1), inputs: map[string]input{}}
	m.cmd.Stderr = os.Stderr
	orders, inErr := m.cmd.StdinPipe()
	said, outErr := m.cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, m.cmd.Start()); err != nil {
		return nil, err
	}
	m.orders = orders
	go m.hear(said)
	return m, nil
}

func (m *master) hear(said io.Reader) {
	defer close(m.answers)
	for lines := bufio.NewScanner(said); lines.Scan(); {
		if statuses, done := strings.CutPrefix(lines.Text(), "done"); done {
			m.answers <- strings.Fields(statuses)
			continue
		}
		var index string
		var in input
		if _, err := fmt.Sscanf(lines.Text(), "point %s %t %d %d", &index, &in.on, &in.flags, &in.changed); err != nil {
			return
		}
		m.mutex.Lock()
		in.changed = max(in.changed, m.inputs[index].changed)
		m.inputs[index] = in
		m.mutex.Unlock()
	}
}

var errDownstream = errors.New("a control has failed downstream")

// give requires one status of every output.
func (m *master) give(status, verb string, outputs ...string) error {
	if _, err := fmt.Fprintln(m.orders, verb, strings.Join(outputs, " ")); err != nil {
		return err
	}
	statuses, alive := <-m.answers
	if !alive || len(statuses) != len(outputs) {
		return fmt.Errorf("the master has no answer to %s %s", verb, outputs)
	}
	for i, got := range statuses {
		if got != status && got == downstreamFail {
			m.failures++
			return errDownstream
		} else if got != status {
			return fmt.Errorf("%s %s has status %s, and not %s", verb, outputs[i], got, status)
		}
	}
	return nil
}

// await returns once an event from after some time has given an input a value and flags.
func (m *master) await(ctx context.Context, index string, on bool, flags byte, since time.Time) error {
	return persist(ctx, func() error {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		in := m.inputs[index]
		timely := in.changed >= since.UnixMilli() && in.changed <= time.Now().UnixMilli()
		if in.on == on && in.flags == flags && timely {
			return nil
		}
		return fmt.Errorf("input %s is %+v, and not %t with flags %d", index, in, on, flags)
	})
}

func (m *master) close() { _, _ = m.cmd.Process.Kill(), m.cmd.Wait() }
