package mms

import (
	"slices"
	"strings"
)

// Follower takes the values in a server's reports, in their order, from the client's own goroutine. It must not block.
type Follower interface {
	// Changed gives the value of the watched variable that has an index.
	Changed(index int, value int64)
	// Missed says that a report may have had a change that could not be read.
	Missed()
}

// has reports whether a member of a data set is a variable, or a structure with it.
func (n Name) has(variable Name) bool {
	return strings.HasPrefix(variable.String()+"$", n.String()+"$")
}

// follow passes on what a report of a data set says of the watched variables.
func (o *Options) follow(report element, members []Name) {
	values, whole := reportedValues(report)
	if !whole {
		o.Follower.Missed()
	}
	for _, v := range values {
		for i, watched := range o.Watched {
			if v.member >= len(members) || !members[v.member].has(watched) {
				continue
			}
			if value, err := decodeValue(partOf(v.value, members[v.member], watched)); err == nil {
				o.Follower.Changed(i, value.N)
			} else {
				o.Follower.Missed()
			}
		}
	}
}

// reportedValue is that of the member which has a place in the data set.
type reportedValue struct {
	member int
	value  element
}

// reportedValues reads a report. Its first bit string lists its optional fields, and its second the members that it includes.
// Their names may come next, and then their values.
func reportedValues(report element) (values []reportedValue, whole bool) {
	const withNames = 0x04
	var bitStrings [2][]byte
	rest := children(find(report, serviceReport, 0xa0))
	for i := range bitStrings {
		at := slices.IndexFunc(rest, isBits)
		if at < 0 || len(content(rest[at])) < 2 {
			return nil, false
		}
		bitStrings[i], rest = content(rest[at])[1:], rest[at+1:]
	}
	options, included := bitStrings[0], bitStrings[1]
	for member := range 8 * len(included) {
		if included[member/8]&(0x80>>(member%8)) != 0 {
			values = append(values, reportedValue{member: member})
		}
	}
	if options[0]&withNames != 0 {
		rest = rest[min(len(values), len(rest)):]
	}
	if len(rest) < len(values) {
		return nil, false
	}
	for i := range values {
		values[i].value = rest[i]
	}
	return values, true
}

func isBits(e element) bool { return is(e, byte(Bits)) }

// partOf finds a variable in a member's value, or returns nil. In a data object, stVal comes just before q, which is a bit string.
func partOf(value element, member, variable Name) element {
	if member == variable {
		return value
	}
	if q := slices.IndexFunc(children(value), isBits); q > 0 && member.member("stVal") == variable {
		return child(value, q-1)
	}
	return nil
}
