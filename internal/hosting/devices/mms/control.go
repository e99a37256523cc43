package mms

import (
	"strings"
	"time"
)

const (
	controlSuffix = "$Oper"
	controlValue  = "$ctlVal"
	// noChecks asks for neither synchronism nor interlocking.
	noChecks = "\x06\x00"
)

// IsControl reports whether the name is that of a control, such as GGIO1$CO$SPCSO1$Oper.
func (n Name) IsControl() bool {
	return strings.Contains(n.Item, "$CO$") && strings.HasSuffix(n.Item, controlSuffix)
}

// Operate turns a direct control on.
func (c *Client) Operate(control Name) error {
	const automaticBay = 4
	c.operated++
	return c.write(control, nest(structure,
		integer(byte(Boolean), 1),
		nest(structure, integer(byte(Integer), automaticBay), text(byte(Octets), "epochrelay")),
		integer(byte(Unsigned), int64(c.operated)),
		Value{Type: Time, N: time.Now().Unix()}.encode(),
		integer(byte(Boolean), 0), // not a test
		text(byte(Bits), noChecks)))
}

// Control returns the variables of a direct control. Turning it on calls pulse, which returns nil
// or an AccessError.
func Control(node, object string, pulse func() error) []Variable {
	const directWithNormalSecurity = 1
	in := node + "$CO$" + object + controlSuffix
	return []Variable{
		{Item: in + controlValue, Type: Boolean, Write: func(v Value) error {
			if v.N == 0 {
				return nil
			}
			return pulse()
		}},
		{Item: in + "$origin$orCat", Type: Integer, Size: 8},
		{Item: in + "$origin$orIdent", Type: Octets, Size: -64},
		{Item: in + "$ctlNum", Type: Unsigned, Size: 8},
		{Item: in + "$T", Type: Time},
		{Item: in + "$Test", Type: Boolean},
		{Item: in + "$Check", Type: Bits, Size: -2, Fixed: noChecks},
		{Item: node + "$CF$" + object + "$ctlModel", Type: Integer, Size: 8, Read: func() int64 { return directWithNormalSecurity }},
	}
}
