package scada

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/hosting/api"
	"github.com/epochrelay/epochrelay/internal/hosting/control/describe"
	"github.com/epochrelay/epochrelay/internal/hosting/control/picture"
	"github.com/epochrelay/epochrelay/internal/hosting/control/reply"
	"github.com/epochrelay/epochrelay/internal/hosting/devices/dnp3"
	"github.com/epochrelay/epochrelay/internal/hosting/host/hosttest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// scripted is an API that gives each order the next of its answers, and then always the last.
type scripted struct {
	utility api.Utility
	answers []error
	orders  []api.Mode
}

func (*scripted) PreferBestHearing(context.Context, ...string) bool { return false }

func (s *scripted) Get(_ context.Context, _ string, into any) error {
	*into.(*api.Utility) = s.utility
	return nil
}

func (s *scripted) Do(_ context.Context, _, _ string, body any) (io.ReadCloser, error) {
	order := body.(api.Mode)
	s.orders = append(s.orders, api.Mode{Mode: order.Mode, Zones: append([]string{}, order.Zones...)})
	return nil, s.answers[min(len(s.orders), len(s.answers))-1]
}

func feeder(name string, number int, ordered, mode string) describe.Summary {
	return describe.Summary{Name: name, Number: number, State: picture.Live, OrderedMode: &ordered, Mode: &mode, Modes: []string{plan.Normal, plan.FastTrip}}
}

func opened(t *testing.T, zones ...describe.Summary) (*Outstation, *scripted) {
	s := &scripted{utility: api.Utility{Heading: api.Heading{User: &api.Person{Zones: []string{"A", "B"}}}}}
	s.utility.Zones = zones
	o, err := Open(t.Context(), s, plan.FastTrip, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	return o, s
}

// shown names those of a feeder's inputs that are on with some quality.
func (o *Outstation) shown(number int, quality dnp3.Flags) string {
	o.current()
	var names []string
	for in := range Input(perFeeder) {
		if o.inputs[in.Of(number)] == (dnp3.Bit{On: true, Quality: quality}) {
			names = append(names, in.String())
		}
	}
	return strings.Join(names, " ")
}

func TestOnlyAWholeFastTripIsAchieved(t *testing.T) {
	stalled, unread := feeder("F", 0, plan.FastTrip, picture.Changing), feeder("F", 0, "", "")
	stalled.Change, unread.Mode, unread.OrderedMode = &picture.Change{Stalled: true}, nil, nil
	leftOut, kept := feeder("F", 0, plan.Normal, plan.Normal), feeder("F", 0, plan.Normal, plan.FastTrip)
	leftOut.Orders = []describe.ZoneOrder{{OrderTerms: describe.OrderTerms{Mode: plan.HeadAlone}, OrderPart: describe.OrderPart{State: describe.OrderUnmet}}}
	kept.Orders = []describe.ZoneOrder{{OrderPart: describe.OrderPart{State: describe.OrderOverdue, Ended: true}}}
	for want, zones := range map[string][]describe.Summary{
		"short normal standing":    {leftOut},
		"achieved":                 {kept},
		"normal":                   {feeder("F", 0, plan.Normal, plan.Normal)},
		"ordered achieved":         {feeder("F", 0, plan.FastTrip, plan.FastTrip)},
		"ordered short":            {feeder("F", 0, plan.FastTrip, "partial"), feeder("F", 0, plan.FastTrip, plan.NoReclose)},
		"ordered stalled changing": {stalled},
		"":                         {feeder("F", 0, plan.HeadAlone, plan.HeadAlone), unread},
	} {
		for _, zone := range zones {
			o, _ := opened(t, zone)
			require.Equal(t, want, o.shown(0, dnp3.Good))
			require.Equal(t, zone.Mode == nil, o.inputs[Achieved].Quality == dnp3.Lost)
		}
	}
}

// A point is online while the zone's leader has just vouched for it. It is marked as communication lost, with its last value or
// 0, if the feeder is stale or has yet to find its mode. `stale` itself stays online.
func TestAnOldReadingIsNotServedAsGood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		o, _ := opened(t, feeder("A", 0, plan.FastTrip, plan.FastTrip))
		time.Sleep(4 * time.Second)
		require.Equal(t, "stale", o.shown(0, dnp3.Good))
		require.Equal(t, "ordered achieved", o.shown(0, dnp3.Lost))
		require.Equal(t, []dnp3.Status{dnp3.DownstreamFail, 0}, o.selectable(t.Context(), []dnp3.Latch{{}, {On: true}}))
	})
}

// A new feeder gets the next points, with no restart. Those of a removed feeder have no flags, and are never used again.
func TestNoPointShiftsAsFeedersGoAndCome(t *testing.T) {
	b := feeder("B", 1, plan.FastTrip, plan.FastTrip)
	o, s := opened(t, feeder("A", 0, plan.Normal, plan.Normal), b)
	s.utility.Zones = []describe.Summary{feeder("=C", 2, plan.Normal, plan.Normal), b}
	o.take(o.read(t.Context()))
	require.Equal(t, make([]dnp3.Bit, perFeeder), o.inputs[:perFeeder])
	require.Equal(t, "ordered achieved", o.shown(1, dnp3.Good))
	require.Equal(t, []dnp3.Status{dnp3.NotSupported, 0, dnp3.NotAuthorized, dnp3.NotSupported}, o.selectable(t.Context(), []dnp3.Latch{{Index: 0}, {Index: 1}, {Index: 2}, {Index: 3}}))
	var list strings.Builder
	require.NoError(t, o.List(&list))
	for _, row := range []string{"binary-output,1,B,,fast-trip,", "binary-input,8,B,,ordered,", "binary-input,11,B,,stale,", "binary-input,23,'=C,,standing,"} {
		require.Contains(t, list.String(), row)
	}
	require.NotContains(t, list.String(), ",A,")
}

// Status 0 means that the zone's log has the order. Status 18, downstream fail, to the select of a latch off means that the feeder is stale. To
// an operate, it means that the zone has not confirmed the order in 4 s. It may yet follow it, so watch `ordered`.
func TestAControlSucceedsOnlyOnceItsZoneHasLoggedIt(t *testing.T) {
	zones := func(outcomes ...reply.Ordered) error {
		return &reply.Refusal{Code: reply.NotFinished, Zones: outcomes}
	}
	logged, silent := reply.Ordered{Zone: "A", Outcome: "unfinished", Epoch: 7}, reply.Ordered{Zone: "A", Outcome: "not_certified"}
	removed := reply.Refuse("unauthenticated", "")
	for want, cases := range map[dnp3.Status][][]error{
		0:                   {{zones(logged)}, {errors.New("reset"), reply.Refuse(reply.Late, ""), zones(silent), zones(logged)}},
		dnp3.Inhibited:      {{zones(reply.Ordered{Zone: "A", Outcome: "refused"})}, {reply.Refuse(reply.ModeRefused, "")}},
		dnp3.NotAuthorized:  {{removed}},
		dnp3.DownstreamFail: {{zones(silent)}, {errors.New("reset")}, {zones(silent), removed}},
	} {
		for _, answers := range cases {
			o, s := opened(t, feeder("A", 0, plan.Normal, plan.Normal))
			s.answers = answers
			require.Equal(t, []dnp3.Status{want}, o.operate(t.Context(), "master", []dnp3.Latch{{On: true}}), answers)
		}
	}

	o, s := opened(t, feeder("A", 0, plan.Normal, plan.Normal), feeder("B", 1, plan.Normal, plan.Normal))
	s.answers = []error{zones(silent, reply.Ordered{Zone: "B", Epoch: 3}), zones(logged)}
	require.Equal(t, []dnp3.Status{0, 0}, o.operate(t.Context(), "master", []dnp3.Latch{{Index: 0}, {Index: 1}}))
	require.Equal(t, slices.Repeat([]api.Mode{{Mode: plan.Normal, Zones: []string{"A", "B"}}}, 2), s.orders)
}

// The outstation refuses the shared tokens. It does not start without TLS or `--allow`, even on loopback, and you can give both.
func TestASharedTokenOrAnOpenDoorIsRefused(t *testing.T) {
	_, err := Open(t.Context(), new(scripted), plan.FastTrip, nil)
	require.ErrorContains(t, err, "shared")
	for want, o := range map[string]Options{
		"anyone who reaches 0.0.0.0": {Listen: "0.0.0.0:20000"},
		"anyone who reaches 127.0.0": {Listen: "127.0.0.1:20000"},
		"anyone who reaches [::]":    {Listen: "[::]:20000"},
		"not an IP address and":      {Listen: ":20000"},
		"of one master":              {Listen: "0.0.0.0:20000", Allow: []string{"0.0.0.0/0"}},
		"TLS needs all":              {Listen: "0.0.0.0:20000", Certificate: "c", Key: "k"},
	} {
		o.Address = 10
		_, err := o.Door()
		require.ErrorContains(t, err, want)
	}
}

// serving returns the address of an outstation.
func serving(t *testing.T, options Options) string {
	options.Listen, options.Address, options.MasterAddress = hosttest.Subnet(t)+"1:0", 1, 1024
	door, err := options.Door()
	require.NoError(t, err)
	listener, err := net.Listen("tcp", options.Listen)
	require.NoError(t, err)
	o, _ := opened(t, feeder("A", 0, plan.Normal, plan.Normal))
	go o.Serve(t.Context(), listener, door)
	return listener.Addr().String()
}

// answers reports whether a reset of the link is acknowledged.
func answers(conn net.Conn) bool {
	_, _ = conn.Write([]byte("\x05\x64\x05\xc0\x01\x00\x00\x04\xe9\x21"))
	_, err := io.ReadFull(conn, make([]byte, 10))
	return err == nil
}

func call(t *testing.T, from, address string) net.Conn {
	conn, err := (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	return conn
}

// Any number of masters may connect, over TCP or TLS, each with its own events and selection. They are told apart by IP
// address, and a new connection ends the last from the same one.
func TestOnlyAllowedMastersAreAnsweredEachOnItsLastConnection(t *testing.T) {
	hosts := hosttest.Subnet(t)
	address := serving(t, Options{Allow: []string{hosts + "2", hosts + "3"}})
	first, standby := call(t, hosts+"2", address), call(t, hosts+"3", address)
	require.True(t, answers(first))
	require.False(t, answers(call(t, hosts+"4", address)))
	require.True(t, answers(call(t, hosts+"2", address)))
	require.False(t, answers(first))
	require.True(t, answers(standby))
}

func TestOnlyAMasterWithASignedCertificateIsAnswered(t *testing.T) {
	issue := func() (file string, pair tls.Certificate) {
		certificate, key := hosttest.Certificate(t)
		file = filepath.Join(t.TempDir(), "pem")
		pair, err := tls.X509KeyPair(certificate, key)
		require.NoError(t, errors.Join(err, os.WriteFile(file, append(certificate, key...), 0o600)))
		return file, pair
	}
	own, _ := issue()
	signer, master := issue()
	_, stranger := issue()
	roots, err := api.ReadAuthority(own)
	require.NoError(t, err)
	from, address := hosttest.Subnet(t)+"2", serving(t, Options{Certificate: own, Key: own, MasterCA: signer})
	with := func(pairs ...tls.Certificate) net.Conn {
		return tls.Client(call(t, from, address), &tls.Config{RootCAs: roots, ServerName: "127.0.0.1", Certificates: pairs})
	}
	admitted := with(master)
	require.True(t, answers(admitted))
	require.False(t, answers(with(stranger)))
	require.False(t, answers(with()))
	require.False(t, answers(call(t, from, address)))
	require.True(t, answers(admitted), "a caller that is refused takes no master's place")
}
