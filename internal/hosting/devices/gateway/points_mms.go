package gateway

import (
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/mms"
	"github.com/epochrelay/epochrelay/internal/planning/plan"
	"github.com/epochrelay/epochrelay/internal/protocol/device"
)

type mmsSession struct {
	*mms.Client
	*wiring[mms.Name]
	*groupBlocks
	// absent has the blocks that the survey did not find. One that appears fails a reading.
	absent   []mms.Name
	surveyed bool
	// unreported is why reports were not enabled.
	unreported error
	// closings are the controls that close switchgear.
	closings []mms.Name
}

// groupBlocks outlasts an association.
type groupBlocks struct {
	// blocks has each ActSG that was ever seen to bear on the relay, if there may be more than one.
	blocks []mms.Name
}

// early reports whether the group that is read may change before the settings do, as ActSG or any other setting may.
func (d Device) early() bool {
	name, err := mms.ParseName(d.Active)
	return d.ActiveEarly || err == nil && !name.IsStatus()
}

func mmsOpener(d Device) (relayOpener, error) {
	address, err := mmsAddress(d)
	if err != nil {
		return nil, err
	}
	block, _ := mms.ParseName(d.Report)
	if d.Reports() && !block.IsReportBlock() {
		return nil, fmt.Errorf("report: %q is not an unbuffered report control block, such as PROT/LLN0$RP$Status01", d.Report)
	}
	found := new(groupBlocks)
	return opener(d, parseMMS, func(conn connection, w *wiring[mms.Name], notify func(error)) (session[mms.Name], error) {
		options := mms.Options{Address: address, Timeout: d.timeout(), Notify: notify, Tasks: conn.tasks, Follower: w.log}
		options.Watched = make([]mms.Name, len(w.points))
		for _, followed := range [...]span{w.active, w.local, w.tag} {
			copy(options.Watched[followed.from:], within(w.points, followed))
		}
		client, err := mms.Open(conn, options)
		s := &mmsSession{Client: client, wiring: w, groupBlocks: found}
		if d.Switch != nil {
			s.closings = []mms.Name{w.selectors[plan.Home], w.selectors[plan.Away]}
		}
		if err == nil && d.Reports() {
			// The stamp is read with every reading, and may be a setting, which no data set has.
			if err = client.Subscribe(block, slices.Concat(w.points[w.alive.to:w.stamp.from], w.points[w.stamp.to:])); mms.Answered(err) {
				s.unreported, err = err, nil
			}
		}
		return s, err
	})
}

func mmsAddress(d Device) (mms.Address, error) {
	const longestSelector, longestText = 16, 64
	address := mms.UsualAddress()
	address.Qualifier, address.Password = int64(valueOr(d.AEQualifier, int(address.Qualifier))), d.Password
	for _, selector := range [...]struct {
		key, digits string
		into        *[]byte
	}{{"t_selector", d.TSelector, &address.Transport}, {"s_selector", d.SSelector, &address.Session}, {"p_selector", d.PSelector, &address.Presentation}} {
		bytes, err := hex.DecodeString(selector.digits)
		if err != nil || len(bytes) > longestSelector {
			return address, fmt.Errorf("%s: %q is not up to %d bytes in hex, such as 0001", selector.key, selector.digits, longestSelector)
		}
		if len(bytes) > 0 {
			*selector.into = bytes
		}
	}
	if len(d.Password) > longestText {
		return address, fmt.Errorf("password: it is longer than %d bytes", longestText)
	}
	if d.APTitle == "" {
		return address, nil
	}
	title, err := x509.ParseOID(d.APTitle)
	if err != nil || len(d.APTitle) > longestText {
		return address, errors.New("ap_title: it is not an object identifier, such as 1.1.1.999.1")
	}
	address.Title, err = title.MarshalBinary()
	return address, err
}

// An MMS point is `DEVICE/NODE$FC$OBJECT$ATTRIBUTE`, as in `BAY1PROT/LLN0$SP$SGCB$ActSG`. A pulse is a control of any model, as in
// `BAY1PROT/GAPC1$CO$SPCSO1$Oper`.
//
//reference:profiles Points
func parseMMS(text string, as use) (mms.Name, error) {
	name, err := mms.ParseName(text)
	switch {
	case err != nil:
	case as == pulseBit && !name.IsControl():
		err = fmt.Errorf("%q is pulsed, so it must be a control, such as PROT/GGIO1$CO$SPCSO1$Oper", text)
	case as != pulseBit && name.IsControl():
		err = fmt.Errorf("%q is a control, which can only be pulsed", text)
	}
	return name, err
}

// mmsDoubt makes a doubt of any error that leaves the association sound.
func mmsDoubt(err error) error {
	switch {
	case errors.Is(err, mms.ErrOutOfService):
		return doubt{err, device.OutOfService}
	case mms.Answered(err):
		return doubt{err, device.BadPoint}
	}
	return err
}

// survey finds the setting groups of each logical device that the profile uses for its groups or pickups. A
// device may have one block for all, or one in each, and then the profile's may not be the protection's.
// A block that was once found is kept, so no reading counts while it is missing.
func (s *mmsSession) survey() error {
	var blocks []mms.Name
	for _, name := range slices.Concat(s.selectors, within(s.points, s.active), within(s.points, s.pickups)) {
		if block := name.ActiveGroup(); !slices.Contains(blocks, block) {
			blocks = append(blocks, block)
		}
	}
	for i := 0; i < len(blocks) && len(blocks) > 1; i++ {
		if slices.Contains(s.blocks, blocks[i]) {
			continue
		}
		has, err := s.Has(blocks[i])
		if err != nil {
			return err
		}
		if has {
			s.blocks = append(s.blocks, blocks[i])
		} else {
			s.absent = append(s.absent, blocks[i])
		}
	}
	s.surveyed = true
	return nil
}

// If `healthy` is an MMS `Health`, `PhyHealth` or `EEHealth`, it is on at ok and at warning, and off at alarm.
//
//reference:devices Readings
func inAlarm(name mms.Name, value int64) bool {
	const alarm = 3
	return value == alarm && strings.HasSuffix(name.Item, "Health$stVal")
}

// read surveys only after a reading has worked, and again after one has failed: a booting device may lack a logical device.
func (s *mmsSession) read() ([]int64, error) {
	values, err := s.Read(slices.Concat(s.points, s.blocks), slices.Concat(s.selectors, s.heartbeat, s.arm), s.absent...)
	if err == nil && !s.surveyed {
		compared := max(1, len(s.blocks))
		if err = s.survey(); err == nil && len(s.blocks) > compared {
			return s.read()
		}
	}
	if err != nil {
		s.surveyed, s.absent = false, nil
		return nil, mmsDoubt(err)
	}
	for i := s.healthy.from; i < s.healthy.to; i++ {
		if inAlarm(s.points[i], values[i]) || inAlarm(s.points[i], values[s.wasHealthy.from]) {
			values[i] = 0
		}
	}
	if groups := values[len(s.points):]; len(groups) > 1 && slices.Min(groups) != slices.Max(groups) {
		return nil, doubt{fmt.Errorf("%v read %v: select the groups of the logical device that has the pickups", s.blocks, groups), device.NoGroup}
	}
	return values[:len(s.points)], nil
}

func (s *mmsSession) set(name mms.Name, value int64) (armed, error) {
	return armed{send: func() error { return written(s.Write(name, mms.Value{Type: mms.Unsigned, N: value}), mmsDoubt) }}, nil
}

func (s *mmsSession) pulse(name mms.Name) (armed, error) {
	prepare := s.Prepare
	if slices.Contains(s.closings, name) {
		prepare = s.PrepareClosing
	}
	operation, err := prepare(name)
	return armed{
		send:     func() error { return written(operation.Operate(), mmsDoubt) },
		cancel:   func() error { return mmsDoubt(operation.Cancel()) },
		selected: operation.Selected(),
	}, mmsDoubt(err)
}

func (s *mmsSession) inParts() bool { return s.InParts() }

func (s *mmsSession) silent() error { return s.unreported }

func (*mmsSession) chore() func() error { return nil }
