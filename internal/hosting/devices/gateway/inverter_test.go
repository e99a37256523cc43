package gateway

import (
	"context"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/epochrelay/epochrelay/internal/files/bugtest"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// Where a mock's points are. It has models 1, 103, 121 and 123 from address 0.
const (
	atSerial, atState, atWMax           = 52, 108, 124
	atConn, atLimit, atRevert, atEnable = 158, 159, 161, 163
)

// mock is an inverter of bare registers, which a test may write as its owner would. Any request restarts its timer.
type mock struct {
	sync.Mutex
	registers []uint16
	ends      time.Time
	deadTimer bool
	conn      net.Conn

	driver  *SiteDriver
	answers chan device.SiteAnswer
}

func (m *mock) Answered(_ node.Time, answer device.SiteAnswer) { m.answers <- answer }
func (*mock) Changed(node.Time, *device.SiteReading)           {}

// access runs one request, or one write of the owner's.
func (m *mock) access(do func()) {
	m.Lock()
	defer m.Unlock()
	if !m.deadTimer && !m.ends.IsZero() && time.Now().After(m.ends) {
		m.registers[atEnable] = 0
	}
	do()
	if m.ends = (time.Time{}); m.registers[atRevert] > 0 {
		m.ends = time.Now().Add(time.Duration(m.registers[atRevert]) * time.Second)
	}
}

func (m *mock) set(points map[int]uint16) {
	m.access(func() {
		for at, value := range points {
			m.registers[at] = value
		}
	})
}

// limit is in percent.
func (m *mock) limit() (limit uint16) {
	m.access(func() { limit = []uint16{100, m.registers[atLimit]}[m.registers[atEnable]] })
	return limit
}

func (m *mock) serve(conn net.Conn) {
	for head := make([]byte, 7); ; {
		if _, err := io.ReadFull(conn, head); err != nil {
			return
		}
		pdu := make([]byte, head[5]-1)
		if _, err := io.ReadFull(conn, pdu); err != nil {
			return
		}
		at, count, reply := int(binary.BigEndian.Uint16(pdu[1:])), int(binary.BigEndian.Uint16(pdu[3:])), []byte{pdu[0] | 0x80, 2}
		m.access(func() {
			switch {
			case at+count > len(m.registers):
			case pdu[0] == 3:
				reply, _ = binary.Append([]byte{3, byte(2 * count)}, binary.BigEndian, m.registers[at:at+count]) // of a fixed size
			case pdu[0] == 16:
				_, _ = binary.Decode(pdu[6:], binary.BigEndian, m.registers[at:at+count]) // the client sent that many
				reply = pdu[:5]
			}
		})
		head[5] = byte(1 + len(reply))
		_, _ = conn.Write(slices.Concat(head, reply)) // the next read sees a closed connection
	}
}

// withMock starts a gateway once the inverter has been prepared. Its levels are 30%, 65% and all.
func withMock(t *testing.T, prepare, test func(*mock)) {
	synctest.Test(t, func(t *testing.T) {
		m, began := &mock{registers: []uint16{0x5375, 0x6e53}, answers: make(chan device.SiteAnswer, 1)}, time.Now()
		for _, header := range [][]uint16{{1, 66}, {103, 50}, {121, 30}, {123, 24}, {0xffff, 0}} {
			m.registers = slices.Concat(m.registers, header, make([]uint16, header[1]))
		}
		m.set(map[int]uint16{atState: 4, atWMax: 1000, atConn: 1, atLimit: 100})
		prepare(m)
		var running sync.WaitGroup
		now := func() node.Time { return time.Since(began) }
		var err error
		m.driver, err = NewSiteDriver(Host{
			Now: now, Post: func(input func(node.Time)) { input(now()) }, Log: slog.New(slog.DiscardHandler),
			Dial: func(context.Context, string, string) (net.Conn, error) {
				near, far := net.Pipe()
				m.Lock()
				defer m.Unlock()
				m.conn = far
				running.Go(func() { m.serve(far) })
				return near, nil
			},
		}, Device{Protocol: SunSpec, Address: "inverter:502", SwitchMS: 100}, &plan.Site{Control: plan.Permit, Bands: []uint16{300, 650, 1000}})
		require.NoError(t, err)
		ctx, cancel := context.WithCancel(t.Context())
		defer running.Wait()
		defer cancel()
		running.Go(func() { m.driver.Run(ctx, m) })
		test(m)
	})
}

func asItIs(*mock) {}

func (m *mock) write(level plan.Level) device.SiteAnswer {
	m.driver.Do(device.SiteCommand{Write: true, Level: level, Revert: device.UsualRevert})
	return <-m.answers
}

// governs writes a level as a node would, and reports whether that came to count.
func (m *mock) governs(level plan.Level) bool {
	for end := time.Now().Add(40 * time.Second); time.Now().Before(end); time.Sleep(time.Second) {
		if m.write(level).Outcome == device.Done {
			return true
		}
	}
	return false
}

func TestALimitThatIsFoundExcusesNoTestOfTheTimer(t *testing.T) {
	for _, dead := range []bool{false, true} {
		withMock(t, func(m *mock) {
			m.deadTimer = dead
			m.set(map[int]uint16{atLimit: 30, atRevert: 12, atEnable: 1})
		}, func(m *mock) {
			for range 5 {
				require.Equal(t, device.Refused, m.write(1).Outcome)
				require.EqualValues(t, 30, m.limit(), "the last life's promise is kept")
			}
			require.Equal(t, !dead, m.governs(1))
			require.Equal(t, dead, m.limit() == 100)
		})
	}
}

func TestAnotherInverterAtTheSameAddressIsTested(t *testing.T) {
	withMock(t, asItIs, func(m *mock) {
		require.True(t, m.governs(1))
		m.access(func() {
			m.deadTimer, m.registers[atSerial], m.registers[atEnable] = true, 2, 0
			require.NoError(t, m.conn.Close())
		})
		time.Sleep(3 * time.Second)
		require.False(t, m.governs(1))
		require.EqualValues(t, 100, m.limit())
	})
}

func TestAGatewaysOwnLateWriteKeepsItsTimer(t *testing.T) {
	withMock(t, asItIs, func(m *mock) {
		require.True(t, m.governs(2))
		require.True(t, m.governs(1))
		m.set(map[int]uint16{atLimit: 65})
		require.True(t, m.write(1).Reading.Lingering)
		m.access(func() { require.NotZero(t, m.registers[atRevert]) })
	})
}

func TestALimitBesideAnOwnersDisconnectionIsWatchedAndThenLifted(t *testing.T) {
	for _, want := range []uint16{100, 10} {
		withMock(t, asItIs, func(m *mock) {
			require.True(t, m.governs(1))
			m.set(map[int]uint16{atConn: 0})
			require.False(t, m.write(1).Reading.Lingering)
			require.EqualValues(t, 30, m.limit())
			if want < 100 {
				m.set(map[int]uint16{atLimit: want, atConn: 1})
			}
			time.Sleep(20 * time.Second)
			require.Equal(t, want, m.limit())
			m.access(func() { require.Zero(t, m.registers[atRevert]) })
		})
	}
}

// Any look at it would restart the timer that is being watched.
func TestTheTestOfATimerEndsNoLimitOfAnOwners(t *testing.T) {
	bugtest.Open(t, "the owner's limit has ended")
	withMock(t, asItIs, func(m *mock) {
		m.write(1)
		time.Sleep(2 * time.Second)
		m.set(map[int]uint16{atLimit: 10, atEnable: 1})
		time.Sleep(30 * time.Second)
		require.EqualValues(t, 10, m.limit(), "the owner's limit has ended")
	})
}

// The registers are then those of a limit that is written with no time.
func TestAnOwnersTimeThatEqualsTheGatewaysIsKept(t *testing.T) {
	bugtest.Open(t, "the owner's time is cleared")
	withMock(t, asItIs, func(m *mock) {
		require.True(t, m.governs(1))
		m.access(func() { m.registers[atLimit] = 10 })
		time.Sleep(2 * time.Second)
		m.access(func() { require.NotZero(t, m.registers[atRevert], "the owner's time is cleared") })
	})
}

func TestAnInverterThatGivesNoWMaxAsleepIsReadFromTheStart(t *testing.T) {
	bugtest.Open(t, "it cannot be read")
	withMock(t, func(m *mock) { m.set(map[int]uint16{atState: 2, atWMax: 0xffff}) }, func(m *mock) {
		m.driver.Do(device.SiteCommand{})
		require.NotNil(t, (<-m.answers).Reading, "it cannot be read")
	})
}
