package link_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A datagram's body is encrypted with ChaCha20. Its tag, an HMAC-SHA256 over the header and the plain body, is the nonce. The
// header is in the clear. A forgery costs one decryption and one HMAC, and gets no answer.
func TestABodyCannotBeReadOnTheWay(t *testing.T) {
	const reason, tag = "Ada: work at pole 12", 16
	a, b := pair()
	a.Send(time.Second, b.id, text(reason))
	a.Send(time.Second, b.id, text(reason))
	sent := a.take()
	body := func(datagram []byte) string {
		return string(datagram[len(datagram)-tag-len(reason) : len(datagram)-tag])
	}
	require.NotEqual(t, reason, body(sent[0]))
	require.NotEqual(t, body(sent[0]), body(sent[1]), "a repeat must not show as one")
	require.Equal(t, []string{reason, reason}, b.bodies(time.Second, sent))
}
