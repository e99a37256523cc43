package link

import (
	"encoding/binary"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// A beat goes from one process to another, by the route between two of their nodes. It starts with beatMark, which is neither a version nor a letter.
// Then come the node that carries it and its sender's BeatName. An encrypted body and a tag over all of it follow.
const (
	beatMark   = '*'
	beatHeader = 1 + 4 + len(BeatName{})
	// nameDomain starts what a name's tag covers.
	nameDomain = "epochrelay beat"
)

// BeatName tells the receiver which secret to open a beat with. It differs between the two directions, so no beat can be reflected.
type BeatName [8]byte

// IsBeat reports whether a datagram claims to be a beat.
func IsBeat(datagram []byte) bool {
	return len(datagram) >= beatHeader+tagSize && len(datagram) <= node.MaxDatagram && datagram[0] == beatMark
}

// NameOfBeat returns the name in such a datagram.
func NameOfBeat(datagram []byte) BeatName { return BeatName(datagram[5:beatHeader]) }

func carrierOfBeat(datagram []byte) node.ID { return node.ID(binary.BigEndian.Uint32(datagram[1:])) }

// BeatSeal is the secret of two processes. No body may be sealed twice in one direction.
type BeatSeal struct{ secret secret }

// NewBeatSeal returns the seal for what a key exchange has given.
func NewBeatSeal(shared [32]byte) *BeatSeal { return &BeatSeal{newSecret(shared)} }

// Name is that of the end which has a key.
func (s *BeatSeal) Name(key []byte) BeatName { return BeatName(s.secret.tag([]byte(nameDomain), key)) }

// Seal appends a beat to an empty buffer.
func (s *BeatSeal) Seal(buffer []byte, carrier node.ID, name BeatName, body []byte) []byte {
	head := append(binary.BigEndian.AppendUint32(append(buffer, beatMark), uint32(carrier)), name[:]...)
	return s.secret.seal(head, head, body, tagSize)
}

// Open undoes Seal, into a buffer.
func (s *BeatSeal) Open(buffer, datagram []byte) (body []byte, authentic bool) {
	return s.secret.open(buffer, datagram[:beatHeader], datagram[beatHeader:], tagSize)
}
