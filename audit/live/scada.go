package live

import (
	"context"
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/epochrelay/epochrelay/audit/diary"
	"github.com/epochrelay/epochrelay/audit/spec"
	"github.com/epochrelay/epochrelay/deployed"
)

// This file is the control room's DNP3 master.

// The functions of its requests, and the statuses of a control.
const (
	readPoints, selectOutput, operateOutput, operateDirectly = 1, 3, 4, 5
	noSelect, notSupported, notAuthorized, inhibited         = 2, 4, 9, 10
)

func (r *room) outstationAddress() string { return r.subnet + "7:20000" }

func (r *room) startOutstation(ctx context.Context) {
	r.stopOutstation()
	if r.err != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	cmd := deployed.Command(ctx, r.Program, "scada", "--listen", r.outstationAddress(), "--allow", r.subnet+"8,"+r.subnet+"9",
		"--api", r.apis(), "--ca", r.apiFile("api.crt"), "--token-file", r.tokenFile("scada"))
	_, err := deployed.Start(cmd, r.path("scada.log"))
	r.try(err)
	r.stopOutstation = func() {
		cancel()
		_ = cmd.Wait() // it was killed
	}
}

// askOutstation sends the same objects with each function in turn, and returns those of the last response, or nil.
// Masters are told apart by their hosts.
func (r *room) askOutstation(host string, objects []byte, functions ...byte) (response []byte) {
	const fromMaster, beforeObjects = 0xc4, 5
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(r.subnet + host)}}).Dial("tcp", r.outstationAddress())
	if err != nil {
		return nil
	}
	defer func() { _ = conn.Close() }()
	_ = conn.SetDeadline(time.Now().Add(spec.Patience)) // it is open
	for i, function := range functions {
		sendFrame(conn, fromMaster, []byte{10, 0, 1, 0}, append([]byte{firstAndLast | byte(i), firstAndLast | byte(i), function}, objects...))
		if _, response = receiveFrame(conn); len(response) <= beforeObjects {
			return nil
		}
		if function == selectOutput && response[len(response)-1] != 0 {
			break
		}
	}
	return response[beforeObjects:]
}

// master keeps reading class 0.
func (r *room) master(ctx context.Context) {
	for sleep(ctx, 200*time.Millisecond) {
		r.converse(diary.Entry{Op: diary.Points}, func(int) (int, []byte) {
			objects := r.askOutstation("8", []byte{60, 1, 6}, readPoints)
			if len(objects) < 7 {
				return 0, nil
			}
			// The qualifier says whether the range has two bytes or four.
			body, _ := json.Marshal(map[string][]byte{"flags": objects[5+2*(objects[2]&1):]}) // any bytes can be written
			return http.StatusOK, body
		})
	}
}

// latch reports whether a control succeeds. Unless due is 0, that is the status which it must get.
func (r *room) latch(zone int, mode string, due int, functions ...byte) (succeeded bool) {
	const latchOn = 3
	call := diary.Entry{Op: diary.Control, Node: fmt.Sprint("z", zone), Says: mode, Value: due, Path: fmt.Sprintf("a control for %s by the functions %d", mode, functions)}
	r.converse(call, func(int) (int, []byte) {
		block := append([]byte{12, 1, 0x17, 1, byte(zone), byte(latchOn + bit(mode == spec.Normal)), 1}, make([]byte, 9)...)
		echo := r.askOutstation("9", block, functions...)
		if echo == nil {
			return 0, nil
		}
		succeeded = echo[len(echo)-1] == 0
		return http.StatusOK, fmt.Appendf(nil, `{"status":%d}`, echo[len(echo)-1])
	})
	return succeeded
}

// workControls kills every agent and API the moment that a control has succeeded, and gives those that must be refused.
func (r *room) workControls(ctx context.Context) {
	z := r.plan.Zones[0]
	insist := func(mode string) {
		r.try(await(ctx, "a control for "+mode, func() bool { return r.err != nil || r.latch(0, mode, 0, selectOutput, operateOutput) }))
	}
	insist(spec.Normal)
	r.latch(1, fastTrip, notAuthorized, selectOutput, operateOutput)
	r.latch(0, fastTrip, noSelect, operateOutput)
	r.latch(0, fastTrip, notSupported, operateDirectly)
	for _, mode := range []string{fastTrip, spec.Normal} {
		if insist(mode); !r.Short {
			nodes := append(r.targets("api"), r.targets("agents")...)
			r.unplug(nodes...)
			r.boot(nodes...)
		}
		r.expectMode(ctx, "control followed", z, z.Mode(mode))
	}
	if r.Short {
		return
	}
	insist(spec.Normal)
	r.stand(ctx, 1, "ada", "over-scada", r.fast(0))
	r.latch(0, spec.Normal, inhibited, selectOutput, operateOutput)
	r.cancel(ctx, 0, "ada", "over-scada")
	r.unplug(r.targets("majorities")...)
	r.latch(0, fastTrip, 0, selectOutput, operateOutput)
	r.boot(r.targets("majorities")...)
	insist(spec.Normal)
}
