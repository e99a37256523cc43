package mms

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// BehaviourOn is the Beh of a function that is in service. The others are blocked, test, both, and off.
const BehaviourOn = 1

// quality names the q that vouches for a status or a measurement. A setting, such as ActSG, has none.
func (n Name) quality() (Name, bool) {
	parts := strings.Split(n.Item, "$")
	if len(parts) < 4 || parts[1] != "ST" && parts[1] != "MX" {
		return Name{}, false
	}
	return Name{n.Domain, strings.Join(parts[:3], "$")}.member("q"), true
}

// IsStatus reports whether a variable shows how the device stands, and not merely how it was set.
func (n Name) IsStatus() bool {
	_, has := n.quality()
	return has
}

// behaviour names the Beh of the logical node that a variable is in. That of the physical device has none.
func (n Name) behaviour() Name {
	node, _, _ := strings.Cut(n.Item, "$")
	if strings.Contains(node, "LPHD") {
		node = "LLN0"
	}
	return Name{n.Domain, node + "$ST$Beh$stVal"}
}

const activeGroupItem = "LLN0$SP$SGCB$ActSG"

// ActiveGroup names the ActSG of the logical device that a variable is in. There may be none.
func (n Name) ActiveGroup() Name { return Name{n.Domain, activeGroupItem} }

// Has reports whether the server has a number or a Boolean of that name.
func (c *Client) Has(name Name) (bool, error) {
	_, err := c.fetch(name)
	if lacks(err) {
		return false, nil
	}
	return err == nil, err
}

func lacks(err error) bool {
	const undefined AccessError = 4
	return errors.Is(err, NonExistent) || errors.Is(err, undefined)
}

// Read reads numbers and Booleans, if the server vouches for them all: each has a q with no bit set, and
// is in a logical node that is on, as is each of the outputs. It must still lack those that are absent.
//
// An MMS reading needs a `q` with no bit set for each status, and `Beh` on in each logical node that the profile uses. If the
// logical devices of its groups and pickups each have an `ActSG`, those must agree.
//
//reference:devices Readings
func (c *Client) Read(names, outputs []Name, absent ...Name) ([]int64, error) {
	var qualities, behaviours []Name
	for _, name := range names {
		if q, has := name.quality(); has && !slices.Contains(qualities, q) {
			qualities = append(qualities, q)
		}
	}
	for _, name := range slices.Concat(names, outputs) {
		if beh := name.behaviour(); !slices.Contains(behaviours, beh) {
			behaviours = append(behaviours, beh)
		}
	}
	all, err := c.fetchWithout(absent, slices.Concat(names, qualities, behaviours))
	if err != nil {
		return nil, err
	}
	for i, beh := range all[len(names)+len(qualities):] {
		if beh.N != BehaviourOn {
			return nil, fmt.Errorf("%s is %d: %w", behaviours[i], beh.N, ErrOutOfService)
		}
	}
	for i, q := range all[len(names):][:len(qualities)] {
		if q.Type != Bits || len(q.Data) < 2 || strings.Trim(q.Data[1:], "\x00") != "" {
			return nil, fmt.Errorf("%w: %s is %x, so the value is invalid, old, substituted or a test", ErrUnusable, qualities[i], q.Data)
		}
	}
	values := make([]int64, len(names))
	for i, value := range all[:len(names)] {
		if value.Type == Bits || value.Type == Text {
			return nil, fmt.Errorf("reading %s: %w", names[i], TypeInconsistent)
		}
		values[i] = value.N
	}
	return values, nil
}
