package backup

import (
	"io"

	"filippo.io/age"

	"github.com/epochrelay/epochrelay/internal/files"
)

// WriteUntried writes as earlier versions did.
func (s *Sources) WriteUntried(file string, to age.Recipient) error {
	return files.Stream(file, files.Secret, func(w io.Writer) error { return s.pack(w, to) })
}

// TryIn leaves a folder as a trial does that is killed at its very end.
func (s *Sources) TryIn(dir string, sealed io.Reader, key age.Identity) error {
	return s.try(sealed, key, dir)
}
