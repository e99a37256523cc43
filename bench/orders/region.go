package main

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"time"

	"github.com/epochrelay/epochrelay/deployed"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/gateway"
	"github.com/epochrelay/epochrelay/internal/hosting/host"
	"github.com/epochrelay/epochrelay/internal/protocol/relay"
	"github.com/epochrelay/epochrelay/internal/testbed/emulate"
)

// Each region's reclosers and modems have a process, since one could not open enough files for them all.
// It reads a regionSpec and then each weather from standard input, and answers every one with each modem's usage.
const (
	regionVerb = "region"
	// A region's reclosers take one port each. They must stay below the ports that the kernel gives to clients.
	firstRecloserPort, mostInRegion = 10000, 8000
	switchTime                      = time.Second
)

type regionSpec struct {
	Number       int
	Certificates string
	Reclosers    []recloser
}

type recloser struct {
	Name string
	Spec relay.Spec
}

// weather gives the conditions of all modems.
type weather struct {
	Dark     map[string]bool
	Mourning bool
}

// Nodes dial a region's far address. Each packet comes back turned, and so reaches an emulator on its near one.
func nearAddress(region int) netip.Addr { return netip.AddrFrom4([4]byte{10, 64, byte(region), 1}) }
func farAddress(region int) netip.Addr  { return nearAddress(region).Next() }

// region is the story's end of such a process.
type region struct {
	ask    *json.Encoder
	answer *json.Decoder
}

func (d *deployment) startRegion(spec regionSpec) (*region, error) {
	cmd := deployed.Command(context.Background(), "/proc/self/exe", regionVerb)
	cmd.ExtraFiles, cmd.Stderr = []*os.File{d.deviceLog}, os.Stderr
	input, noInput := cmd.StdinPipe()
	output, noOutput := cmd.StdoutPipe()
	if err := errors.Join(noInput, noOutput, cmd.Start()); err != nil {
		return nil, err
	}
	d.processes[process{spec.Number, regionVerb}] = cmd
	r := &region{json.NewEncoder(input), json.NewDecoder(output)}
	return r, r.ask.Encode(spec)
}

// meet sets the weather, and adds each modem's usage to a table.
func (r *region) meet(w weather, used map[string]usage) error {
	if err := r.ask.Encode(w); err != nil {
		return err
	}
	return r.answer.Decode(&used)
}

// serveRegionIfAsked returns only if this process is not a region's.
func serveRegionIfAsked() {
	const firstExtraFile = 3
	if len(os.Args) != 2 || os.Args[1] != regionVerb || !isolated() {
		return
	}
	err := serveRegion(json.NewDecoder(os.Stdin), json.NewEncoder(os.Stdout), os.NewFile(firstExtraFile, "the emulators' log"))
	fmt.Fprintln(os.Stderr, "orders: a region has ended:", err)
	os.Exit(failedRun)
}

func serveRegion(asked *json.Decoder, answer *json.Encoder, logFile io.Writer) error {
	var spec regionSpec
	if err := asked.Decode(&spec); err != nil {
		return err
	}
	queues, noTunnel := openTunnel(fmt.Sprint("cell", spec.Number), nearAddress(spec.Number), farAddress(spec.Number))
	secured, err := recloserTLS(spec.Certificates)
	if err := errors.Join(noTunnel, err); err != nil {
		return err
	}
	log, modems := slog.New(slog.NewJSONHandler(logFile, nil)), make([]modem, len(spec.Reclosers))
	for i, r := range spec.Reclosers {
		modems[i].deliver = queues[i%len(queues)] // the kernel then sends its packets to that one too
		bench := emulate.NewBench(emulate.SpecFor(r.Spec), log.With("relay", r.Name))
		_, err := bench.ServeIn(pole{secured: secured}, gateway.DNP3, fmt.Sprint(nearAddress(spec.Number), ":", firstRecloserPort+i), "")
		// Its select timeout leaves it time to switch within W.
		selectTimeout := r.Spec.WriteBound - switchTime
		if err := errors.Join(err, bench.Knobs()["slow"](switchTime.String()), bench.Knobs()["arming"](selectTimeout.String())); err != nil {
			return err
		}
	}
	for _, queue := range queues {
		go route(queue, modems)
	}
	for {
		var w weather
		if err := asked.Decode(&w); err != nil {
			return err
		}
		used := map[string]usage{}
		for i, r := range spec.Reclosers {
			used[r.Name] = modems[i].meet(conditions{w.Dark[r.Name], w.Mourning})
		}
		if err := answer.Encode(used); err != nil {
			return err
		}
	}
}

// route gives each packet to its recloser's modem.
func route(tunnel io.Reader, modems []modem) {
	buffer := make(packet, 1<<16)
	for {
		size, err := tunnel.Read(buffer)
		if err != nil {
			return
		}
		p := buffer[:size]
		if !p.isTCP() {
			continue
		}
		if to := int(p.toPort() - firstRecloserPort); to < len(modems) {
			modems[to].carry(p, true)
		} else if from := int(p.fromPort() - firstRecloserPort); from < len(modems) {
			modems[from].carry(p, false)
		}
	}
}

// pole is where a recloser listens: behind TLS, and with no keep-alives of its own.
type pole struct {
	host.Linux
	secured *tls.Config
}

func (p pole) Listen(network, address string) (net.Listener, error) {
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(context.Background(), network, address)
	return tls.NewListener(&oneMaster{Listener: listener}, p.secured), err
}

// oneMaster keeps one connection, as a recloser does. A new one replaces the old.
type oneMaster struct {
	net.Listener
	last net.Conn
}

func (l *oneMaster) Accept() (conn net.Conn, err error) {
	conn, err = l.Listener.Accept()
	if l.last != nil {
		_ = l.last.Close()
	}
	l.last = conn
	return conn, err
}
