package link

import (
	"crypto/hmac"
	"crypto/sha256"
	"hash"

	"golang.org/x/crypto/chacha20"

	"github.com/epochrelay/epochrelay/internal/protocol/node"
)

// cipherDomain starts with a letter, as nothing does that a tag or a voucher covers.
const cipherDomain = "epochrelay datagram cipher"

// secret is one that two nodes share. A body is encrypted with its own tag for a nonce, as in SIV.
// The tag covers the sender, its boot and a counter, so no nonce comes twice, and none has to be sent.
type secret struct {
	mac hash.Hash
	key [chacha20.KeySize]byte
	sum [sha256.Size]byte
}

func newSecret(shared [32]byte) secret {
	s := secret{mac: hmac.New(sha256.New, shared[:])}
	copy(s.key[:], s.tag([]byte(cipherDomain), nil))
	return s
}

// tag is valid until the next one.
func (s *secret) tag(head, body []byte) []byte {
	s.mac.Reset()
	s.mac.Write(head)
	s.mac.Write(body)
	return s.mac.Sum(s.sum[:0])
}

// seal appends body, encrypted, and a tag over head and body.
func (s *secret) seal(dst, head, body []byte, tagSize int) []byte {
	tag := s.tag(head, body)[:tagSize]
	return append(s.crypt(dst, body, tag), tag...)
}

// open undoes seal, into buffer.
func (s *secret) open(buffer, head, sealed []byte, tagSize int) (body []byte, authentic bool) {
	text, tag := sealed[:len(sealed)-tagSize], sealed[len(sealed)-tagSize:]
	body = s.crypt(buffer[:0], text, tag)
	return body, hmac.Equal(s.tag(head, body)[:tagSize], tag)
}

func (s *secret) crypt(dst, text, tag []byte) []byte {
	stream, err := chacha20.NewUnauthenticatedCipher(s.key[:], tag[:chacha20.NonceSize])
	node.Assert(err == nil, "the key and the nonce have the cipher's sizes")
	start := len(dst)
	dst = append(dst, text...)
	stream.XORKeyStream(dst[start:], dst[start:])
	return dst
}
