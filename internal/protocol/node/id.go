package node

import (
	"bytes"
	"fmt"
	"strconv"

	"github.com/epochrelay/epochrelay/internal/planning/plan"
)

// Role is what a node does. Its value is the letter that starts the node's name.
type Role byte

// The roles.
const (
	RoleAgent    Role = 'a'
	RoleRelay    Role = 'r'
	RoleSite     Role = 's'
	RoleOperator Role = 'o'
)

// MaxMembers is the most relays that a zone can have.
const MaxMembers = 1 << memberBits

const (
	memberBits = 10
	roleShift  = 24
	// standbyLetter stands in the role's place in a standby's ID.
	standbyLetter Role = 't'
	// standbySuffix ends a standby's name.
	standbySuffix = 'b'
)

// ID names a node: "a12.0" is zone 12's first agent, "r12.7" its eighth relay, "r12.7b" that relay's standby, "s88" the
// plan's site 88, and "o0" an operator's gateway. The zero ID is no node.
type ID uint32

func id(role Role, number int) ID { return ID(role)<<roleShift | ID(number) }

// Numbers returns an error if a plan has more zones, or a zone more relays, than can have IDs.
func Numbers(p *plan.Plan) error {
	if most := 1 << (roleShift - memberBits); len(p.Zones) > most {
		return fmt.Errorf("the plan has %d feeders, and at most %d can be run", len(p.Zones), most)
	}
	for _, zone := range p.Zones {
		if len(zone.Relays) > MaxMembers {
			return fmt.Errorf("feeder %s has %d relays and fuses, and at most %d can be run: split it", zone.Name, len(zone.Relays), MaxMembers)
		}
	}
	return nil
}

// Agent is the ID of one of a zone's agents.
func Agent(zone, index int) ID { return id(RoleAgent, zone<<memberBits|index) }

// Agents lists a zone's agents.
func Agents(zone *plan.Zone) []ID { return members(Agent, zone.Index, zone.Agents) }

// Relays lists a zone's relays.
func Relays(zone *plan.Zone) []ID { return members(Relay, zone.Index, len(zone.Relays)) }

// Field lists a zone's relays, sites and switches. A fuse has no node.
func Field(zone *plan.Zone) (ids []ID) {
	for r := range zone.Relays {
		if !zone.Relays[r].IsFuse() {
			ids = append(ids, Relay(zone.Index, r))
		}
	}
	for i := range zone.Sites {
		ids = append(ids, Site(zone.Sites[i].Index))
	}
	return ids
}

func members(name func(zone, index int) ID, zone, count int) []ID {
	ids := make([]ID, count)
	for i := range ids {
		ids[i] = name(zone, i)
	}
	return ids
}

// Relay is the ID of one of a zone's relays.
func Relay(zone, index int) ID { return id(RoleRelay, zone<<memberBits|index) }

// Standby is the ID of a relay's second node. It has the role, the zone and the index of the first.
func Standby(zone, index int) ID { return id(standbyLetter, zone<<memberBits|index) }

// IsStandby reports whether the node is a relay's second.
func (i ID) IsStandby() bool { return Role(i>>roleShift) == standbyLetter }

// Principal is a relay's first node, whose name is the relay's own. Any other node is its own.
func (i ID) Principal() ID { return id(i.Role(), i.number()) }

// Twin is the other of a relay's two nodes.
func (i ID) Twin() ID {
	if i.IsStandby() {
		return i.Principal()
	}
	return Standby(i.Zone(), i.Index())
}

// Site is the ID of a site or transfer, by its index in the plan.
func Site(index int) ID { return id(RoleSite, index) }

// Operator is the ID of an operator's gateway.
func Operator(index int) ID { return id(RoleOperator, index) }

// Role returns the node's role.
func (i ID) Role() Role {
	if i.IsStandby() {
		return RoleRelay
	}
	return Role(i >> roleShift)
}

func (i ID) number() int { return int(i & (1<<roleShift - 1)) }

func (i ID) zoned() bool { return i.Role() == RoleAgent || i.Role() == RoleRelay }

// Zone is an agent's or a relay's zone.
func (i ID) Zone() int { return i.number() >> memberBits }

// Index is an agent's or a relay's place in its zone, or any other node's number.
func (i ID) Index() int {
	if i.zoned() {
		return i.number() % MaxMembers
	}
	return i.number()
}

// AppendText appends the node's name.
func (i ID) AppendText(b []byte) ([]byte, error) {
	b = append(b, byte(i.Role()))
	if i.zoned() {
		b = append(strconv.AppendInt(b, int64(i.Zone()), 10), '.')
	}
	b = strconv.AppendInt(b, int64(i.Index()), 10)
	if i.IsStandby() {
		b = append(b, standbySuffix)
	}
	return b, nil
}

// MarshalText returns the node's name.
func (i ID) MarshalText() ([]byte, error) { return i.AppendText(nil) }

func (i ID) String() string {
	name, _ := i.MarshalText()
	return string(name)
}

// UnmarshalText reads a node's name.
func (i *ID) UnmarshalText(text []byte) error {
	var zone, index int
	digits, standby := bytes.CutSuffix(text[min(1, len(text)):], []byte{standbySuffix})
	for _, c := range digits {
		if c == '.' {
			zone, index = index, 0
		} else {
			index = index*10 + int(c-'0')
		}
	}
	if len(text) > 0 {
		switch role := Role(text[0]); role {
		case RoleAgent, RoleRelay, RoleSite, RoleOperator:
			if standby {
				role = standbyLetter
			}
			// Anything out of range or misspelt reads back as another name.
			if *i = id(role, zone<<memberBits|index); i.String() == string(text) {
				return nil
			}
		}
	}
	return fmt.Errorf("%q is not a node's name, such as a12.0, r12.7, s88 or o0", text)
}
