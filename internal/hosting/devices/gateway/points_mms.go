package gateway

import (
	"crypto/x509"
	"encoding/hex"
	"errors"
	"fmt"
	"net"

	"github.com/epochrelay/epochrelay/internal/hosting/devices/mms"
)

type mmsSession struct{ *mms.Client }

func mmsOpener(d Device) (relayOpener, error) {
	address, err := mmsAddress(d)
	if err != nil {
		return nil, err
	}
	block, _ := mms.ParseName(d.Report)
	if d.reports() && !block.IsReportBlock() {
		return nil, fmt.Errorf("report: %q is not an unbuffered report control block, such as PROT/LLN0$RP$Status01", d.Report)
	}
	return opener(d, parseMMS, func(conn net.Conn, notify func(error)) (session[mms.Name], error) {
		client, err := mms.Open(conn, mms.Options{Address: address, Timeout: d.timeout(), Notify: notify})
		if err == nil && d.reports() {
			err = client.Subscribe(block)
		}
		return mmsSession{client}, err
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

func (s mmsSession) read(names []mms.Name) ([]int64, error) { return s.Read(names...) }

func (s mmsSession) set(name mms.Name, value int64) error {
	return refusedBy[mms.AccessError](s.Write(name, mms.Value{Type: mms.Unsigned, N: value}))
}

func (s mmsSession) pulse(name mms.Name) error { return refusedBy[mms.AccessError](s.Operate(name)) }
