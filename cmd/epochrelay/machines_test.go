package main

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/epochrelay/epochrelay/internal/files/sweeptest"
	"github.com/epochrelay/epochrelay/internal/hosting/census"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
	"github.com/epochrelay/epochrelay/internal/protocol/link"
)

var machinesSeed = flag.Uint64("machines.seed", 1, "draw the machines' failures from this `seed`")

// ailment is a failure, the machines that it can strike, and the cause that ctl must then give.
type ailment struct {
	name, strikes string
	cause         census.Cause
	inject        func(e estate, machine string) (mend func())
}

func firewall(input, output string) func(estate, string) func() {
	return func(e estate, machine string) func() {
		e.networks[machine].shell(fmt.Sprintf(`nft 'table ip wall {
			chain enter { type filter hook input priority filter; %s; }
			chain leave { type filter hook output priority filter; %s; }
		}'`, input, output))
		return func() { e.networks[machine].shell("nft delete table ip wall") }
	}
}

// ailments lists the slow ones last. An API has port 7000.
func ailments() []ailment {
	const addressed, anyOther = "cc2 cc3 yard farm", "cc2 cc3 yard farm pole"
	return []ailment{
		{"a killed process", addressed, census.Stopped, func(e estate, machine string) func() {
			e.kill(machine)
			return func() { e.start(machine) }
		}},
		{"a power cut", addressed, census.Dead, func(e estate, machine string) func() {
			e.networks[machine].shell("ip link set cable down")
			e.kill(machine)
			return func() {
				e.networks[machine].shell("ip link set cable up")
				e.start(machine)
			}
		}},
		{"a revoked key", anyOther, census.StaleKey, func(e estate, machine string) func() {
			e.rekey(machine, "revoke", machine)
			return func() { e.signal(syscall.SIGHUP, machine) }
		}},
		{"nothing gets in", anyOther, census.Firewall, firewall("drop", "accept")},
		{"no datagram gets out", addressed, census.FirewallOrFrozen, firewall("accept", "meta l4proto udp drop")},
		{"nothing gets in or out", anyOther, census.Silent, firewall("drop", "drop")},
		{"datagrams are rejected", addressed, census.Firewall, firewall("reject with icmp admin-prohibited", "meta l4proto udp drop")},
		{"nothing gets to an API", "cc3 yard pole", census.Firewall, firewall("accept", "udp dport 7000 drop")},
		{"only APIs are heard", "cc3 yard pole", census.Firewall, firewall("udp sport != 7000 drop", "accept")},
		{"only APIs are reached", "cc3 yard pole", census.Firewall, firewall("accept", "udp dport != 7000 drop")},
		{"a frozen process", addressed, census.FirewallOrFrozen, func(e estate, machine string) func() {
			e.signal(syscall.SIGSTOP, machine)
			return func() { e.signal(syscall.SIGCONT, machine) }
		}},
		{"a missed rotation", anyOther, census.StaleKey, func(e estate, machine string) func() {
			e.rekey(machine, "announce", "*")
			e.rekey(machine, "switch")
			e.rekey(machine, "retire")
			return func() { e.signal(syscall.SIGHUP, machine) }
		}},
		{"a full disk", "cc2 cc3", census.Disk, func(e estate, machine string) func() {
			e.limitFiles(machine, 0)
			return func() {
				e.limitFiles(machine, unix.RLIM_INFINITY)
				time.Sleep(3 * record.CompareEvery) // an agent tells of its record's failure only at its next round
			}
		}},
		{"the next release", "cc3 yard farm pole", census.OtherRelease, func(e estate, machine string) func() {
			e.install(machine, buildWith(e.t, "../../internal/protocol/link/header.go", fmt.Sprint("version = ", link.Version), fmt.Sprint("version = ", link.Version+1)))
			return func() { e.install(machine, "") }
		}},
		{"a slow clock", "cc3", census.Clock, func(e estate, machine string) func() {
			root := strings.TrimSpace(startCommand(e.t, exec.CommandContext(e.t.Context(), "go", "env", "GOROOT")).exits(0))
			const reading = "sec, nsec, mono := runtimeNow()"
			e.install(machine, buildWith(e.t, root+"/src/time/time.go", reading, reading+"; sec -= 60"))
			return func() { e.install(machine, "") }
		}},
	}
}

// diagnosed reports whether ctl gives a machine its cause. Until then it may only say that it does not know.
func (e estate) diagnosed(victim string, cause census.Cause) (found bool) {
	all := e.machines()
	for _, m := range all.Machines {
		for _, trouble := range m.Troubles {
			right := m.Name == victim && trouble.Cause == cause
			unsure := trouble.Cause == census.Unknown || m.Name == victim && cause == census.Dead && trouble.Cause == census.Silent
			otherEnd := cause == census.Firewall && trouble.Cause == cause && strings.HasSuffix(trouble.Text, " "+victim)
			require.True(e.t, right || unsure || otherEnd, "%v", all.Attention)
			found = found || right
		}
	}
	return found
}

func TestCtlNamesTheMachineAndTheCause(t *testing.T) {
	sweeptest.Long(t)
	inBothLayouts(t, "alone", func(t *testing.T, layout string) {
		e, draw := newEstate(t, layout), rand.New(rand.NewPCG(*machinesSeed, uint64(len(layout))))
		defer func() { t.Log("at the end:", e.machines().Attention) }()
		all := ailments()
		for _, i := range draw.Perm(len(all)) {
			a, machines := all[i], strings.Fields(all[i].strikes)
			victim := machines[draw.IntN(len(machines))]
			t.Log(a.name, "at", victim)
			mend := a.inject(e, victim)
			began := time.Now()
			e.eventually("the cause", func() bool { return e.diagnosed(victim, a.cause) })
			t.Logf("after %.0f s: %v", time.Since(began).Seconds(), e.machines().Attention)
			mend()
			e.awaitHealth()
		}
	})
}

func TestCtlFindsNothingInAHealthyStorm(t *testing.T) {
	sweeptest.Long(t)
	inBothLayouts(t, "alone", func(t *testing.T, layout string) {
		e := newEstate(t, layout)
		e.eventually("the storm's orders", func() bool {
			e.diagnosed("", "")
			if hosttest.RealClock() { // or else a stall may have a node missed for a moment
				require.Empty(t, e.machines().Attention)
			}
			return strings.Count(e.storm.output(), `"finished"`) >= 60
		})
		for i, m := range e.machines().Machines {
			require.Equal(t, everyMachine[i], m.Name)
			require.Equal(t, map[string]string{"cc1": "north", "cc2": "south"}[m.Name], m.Centre)
			require.NotEmpty(t, *m.Build)
			require.Less(t, *m.LastWordS, 30.0)
		}
	})
}

func TestCanStopAnswersByItsExitStatus(t *testing.T) {
	sweeptest.Long(t)
	inBothLayouts(t, "alone", func(t *testing.T, layout string) {
		e := newEstate(t, layout) // which has had a yes for cc1 and for cc3
		no := func(why string, machines ...string) {
			e.eventually(why, func() bool { return strings.Contains(e.ctl(slices.Insert(machines, 0, "can-stop")...).exits(1), why) })
		}
		no("1 zone (F1) would stop", "cc2", "cc3")
		no(`"last_api": true`, "cc1", "cc2")
		require.Contains(t, e.ctl("can-stop", "cc4").exits(2), `no machine "cc4"`)

		e.kill("cc2")
		no(`"last_api": true`, "cc1")
		no("on cc2 is", "cc3")
		e.kill("cc1")
		e.ctl("can-stop", "yard").exits(3)
	})
}
