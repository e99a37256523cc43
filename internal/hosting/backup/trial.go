package backup

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"filippo.io/age"

	"github.com/epochrelay/epochrelay/internal/files"
)

// trialFolder is in the site, where its secrets lie already. The name is fixed, so that a retry clears what a kill left.
const trialFolder = ".trial" + files.Staging

// writeTried writes the backup, and restores those very bytes meanwhile.
//
// `backup` tries a restore of all that it writes. That takes as much room as `site`, in a hidden folder there, or in `TMPDIR`
// if `site` cannot be written.
//
//reference:deployment Backups
func (s *Sources) writeTried(w io.Writer, to age.Recipient, key age.Identity) error {
	dir := filepath.Join(s.site, trialFolder)
	err := os.MkdirAll(dir, 0o700)
	if err != nil {
		dir, err = os.MkdirTemp("", "epochrelay")
	}
	if err != nil {
		return err
	}
	return files.Locked(dir, func() error {
		defer os.RemoveAll(dir) //nolint:errcheck // or else the next backup does
		written, copied := io.Pipe()
		packed := make(chan error, 1)
		go func() {
			err := s.pack(io.MultiWriter(w, copied), to)
			copied.CloseWithError(err)
			packed <- err
		}()
		tried := s.try(written, key, filepath.Join(dir, files.Staging))
		_, _ = io.Copy(io.Discard, written) // a failure to pack is the first cause, and is told below
		return cmp.Or(<-packed, tried)
	})
}

func (s *Sources) try(sealed io.Reader, key age.Identity, dir string) error {
	r := &reader{file: "the new backup", trial: true}
	if err := cmp.Or(os.RemoveAll(dir), r.open(sealed, key)); err != nil {
		return err
	}
	missing, err := r.restore(dir, s.site)
	if err != nil {
		return fmt.Errorf("a trial of its restore has failed, so no backup is written: %s", asIn(s.site, dir, err.Error()))
	}
	return refuseFlaws(s.site, missing)
}
