package users

import (
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"strings"
)

// markBytes of a hash end a person's token. They are no secret, and only let its file be recognised.
const markBytes = 4

// NewToken makes one for a person of a deployment.
func NewToken(deployment, name string) string { return marked(rand.Text(), deployment, name) }

// MadeFor reports whether NewToken made a token for that person.
func MadeFor(token, deployment, name string) bool {
	secret := token[:max(0, len(token)-2*markBytes)]
	return token == marked(secret, deployment, name)
}

func marked(secret, deployment, name string) string {
	sum := sha256.Sum256([]byte(strings.Join([]string{secret, deployment, name}, " ")))
	return fmt.Sprintf("%s%X", secret, sum[:markBytes])
}
