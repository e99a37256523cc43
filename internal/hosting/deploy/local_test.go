package deploy

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTheAPIIsReachedByANameThatItsCertificateHas(t *testing.T) {
	public, private, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	template, file := &x509.Certificate{DNSNames: []string{"*.example", "api.example", "second.example"}}, filepath.Join(t.TempDir(), "api.crt")
	der, err := x509.CreateCertificate(rand.Reader, template, template, public, private)
	require.NoError(t, err)
	require.Equal(t, "10.0.0.1", certified(file, []string{"10.0.0.1"}))
	require.NoError(t, os.WriteFile(file, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der}), 0o600))
	require.Equal(t, "api.example", certified(file, []string{"10.0.0.1"}))
	require.Equal(t, "second.example", certified(file, []string{"second.example"}))
}
