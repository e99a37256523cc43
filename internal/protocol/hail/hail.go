// Package hail is how an API asks a node whether it is there, and what it runs. It works where a link does not:
// between releases and plans, and as far as a rebuff, between keys that do not match. Nothing that moves a relay rests on it.
package hail

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"
	"time"

	"github.com/epochrelay/epochrelay/internal/protocol/codec"
	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

const (
	// mark is the first byte. It is neither a version nor a letter, so a link drops it.
	mark    = '?'
	tagSize = 12
	// domain starts what a tag covers.
	domain = "epochrelay hail"
)

// Kind is what a word is for.
type Kind uint8

// The kinds.
const (
	// Question is an API's.
	Question Kind = iota + 1
	// Answer is a node's, to a question that it could check.
	Answer
	// Rebuff is its reply to any other. It has no tag, so only its nonce speaks for it.
	Rebuff
	// Call is sent unasked, by a node that has long received nothing.
	Call
	// Probe goes from an API through an agent to a gateway or an agent, or through another API to an agent. Echo comes back the same way.
	// The About of each is the end that is neither its sender nor its receiver. A probe about the agent itself goes to its disk.
	Probe
	Echo
	// Presence lists nodes that a process runs. It is sent unasked, and sealed with the DeploymentSecret. Its Nonce counts the process's turns.
	Presence
	// Challenge is an API's reply to a presence that shares a node with another's. It has the same seal, Process and Nonce.
	// It brings a Token for the next presence, and lists the Nodes that are known to run twice.
	Challenge
)

// A Presence fits one packet with MostNodes, and a machine's name of LongestName bytes.
const (
	MostNodes   = 180
	LongestName = 100
)

// Contact is how a node stands with a peer. It is 0 until the node has watched for long enough.
type Contact uint8

// The kinds of contact.
const (
	// Reached says that datagrams come in the peer's name.
	Reached Contact = iota + 1
	// Unreached says that none does.
	Unreached
	// OtherKey says that the node lacks a key that it needs.
	OtherKey
)

// Print is the start of a public key or of a plan's digest.
type Print [6]byte

// Key names a node's public key.
type Key struct {
	Of    node.ID
	Print Print
}

// Word is one datagram. Every release keeps its fields, and may add more at the end.
type Word struct {
	Kind Kind
	From node.ID
	// Nonce is drawn for a question, and comes back in the reply.
	Nonce uint64
	// About, unless it is 0, asks for any Obstacle that ICMP has lately reported on the way to a peer.
	About    node.ID
	Obstacle uint8
	// Watch asks also for the node's Contact with that peer. Keys are some that the node needs, as the API has them.
	Watch   bool
	Keys    []Key
	Contact Contact
	// Blind is set by an API that hears too few of any zone's agents.
	Blind bool
	// Version is that of the sender's links, and Build that of its program.
	Version int
	Build   []byte
	Plan    Print
	// Wall is the sender's time of day, in milliseconds since 1970.
	Wall uint64
	// Again is when a call or a presence will be repeated.
	Again time.Duration
	// Only a presence and a challenge have these. Process is drawn at its start, and Machine is the name in its folder.
	Process uint64
	Machine []byte
	Nodes   []node.ID
	Token   uint64
}

// Fields implements codec.Value.
func (w *Word) Fields(c *codec.Codec) {
	codec.Whole(c, &w.Kind)
	codec.Whole(c, &w.From)
	codec.Whole(c, &w.Nonce)
	codec.Whole(c, &w.About)
	codec.Whole(c, &w.Obstacle)
	codec.List(c, &w.Keys, func(c *codec.Codec, k *Key) {
		codec.Whole(c, &k.Of)
		codec.Fixed(c, k.Print[:])
	})
	codec.Whole(c, &w.Contact)
	codec.Flags(c, &w.Watch, &w.Blind)
	codec.Whole(c, &w.Version)
	codec.Bytes(c, &w.Build)
	codec.Fixed(c, w.Plan[:])
	codec.Whole(c, &w.Wall)
	codec.Whole(c, &w.Again)
	if w.Kind == Presence || w.Kind == Challenge {
		codec.Whole(c, &w.Process)
		codec.Bytes(c, &w.Machine)
		codec.Plain(c, &w.Nodes, codec.Whole)
		codec.Whole(c, &w.Token)
	}
}

// Onward returns what a node sends for an authentic probe or echo, and to whom. That is nil for a word that is not on its way.
func (w *Word) Onward(at node.ID) (to node.ID, next *Word) {
	switch {
	case w.Kind == Probe && isWay(w.From, at, w.About), w.Kind == Echo && isWay(w.About, at, w.From):
		return w.About, &Word{Kind: w.Kind, Nonce: w.Nonce, About: w.From}
	case w.Kind == Probe && isWay(w.About, w.From, at):
		return w.From, &Word{Kind: Echo, Nonce: w.Nonce, About: w.About}
	}
	return 0, nil
}

func isWay(api, through, end node.ID) bool {
	switch {
	case api.Role() != node.RoleOperator:
		return false
	case through.Role() == node.RoleOperator:
		return end.Role() == node.RoleAgent
	}
	return through.Role() == node.RoleAgent && (Echoes(end) || end.Role() == node.RoleAgent)
}

// Echoes reports whether a node is a gateway, to which a probe may go.
func Echoes(id node.ID) bool { return id.Role() == node.RoleRelay || id.Role() == node.RoleSite }

// Is reports whether a datagram is this package's.
func Is(datagram []byte) bool { return len(datagram) > 0 && datagram[0] == mark }

// Secrets are what words are sealed with. Those of a node.Rotating have a second one for some peers.
type Secrets interface {
	Shared(peer node.ID) ([32]byte, bool)
}

// DeploymentSecret is a deployment's name. Every folder of it has that, however old its keys are, and no datagram shows it.
//
// A process's list of its nodes is sealed with the deployment's name, so that it is believed after its keys are revoked. Whoever
// has had a machine's folder or the record can raise the alarm `second_node`, and have a relay's node hang up while it hears no leader.
// That moves nothing. A list that is replayed raises no alarm, since it must quote the API's recent reply, unless 08fc99c9 or an earlier
// version sent it. That reply goes to the list's source, and only while two processes list one node.
//
//reference:security Datagrams
type DeploymentSecret string

// Shared implements Secrets.
func (s DeploymentSecret) Shared(node.ID) ([32]byte, bool) {
	return sha256.Sum256([]byte(domain + s)), s != ""
}

// Seal returns a word's datagram, with a tag for each secret that the receiver may have.
func Seal(keys Secrets, to node.ID, w *Word) []byte {
	text := codec.AppendMessage([]byte{mark}, w)
	if w.Kind == Rebuff {
		return text
	}
	return append(text, slices.Concat(tags(keys, to, text)...)...)
}

// Open returns a datagram's word, or nil if it has none, and reports whether its sender sealed it for this node.
func Open(keys Secrets, datagram []byte) (w *Word, authentic bool) {
	w = new(Word)
	rest, err := new(codec.Scratch).DecodePrefix(datagram[1:], w)
	if err != nil {
		return nil, false
	}
	for _, own := range tags(keys, w.From, datagram[:len(datagram)-len(rest)]) {
		for tag := range slices.Chunk(rest, tagSize) {
			authentic = authentic || hmac.Equal(own, tag)
		}
	}
	return w, authentic
}

func tags(keys Secrets, peer node.ID, text []byte) (all [][]byte) {
	add := func(secret [32]byte, shared bool) {
		if shared {
			mac := hmac.New(sha256.New, secret[:])
			mac.Write([]byte(domain))
			mac.Write(text)
			all = append(all, mac.Sum(nil)[:tagSize])
		}
	}
	add(keys.Shared(peer))
	if rotating, ok := keys.(node.Rotating); ok {
		add(rotating.AlsoShared(peer))
	}
	return all
}
