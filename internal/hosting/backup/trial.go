package backup

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"

	"filippo.io/age"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
)

// writeTried writes the backup, and restores those very bytes meanwhile.
func (s *Sources) writeTried(w io.Writer, to age.Recipient, key age.Identity) error {
	dir, err := trialFolder(s.site)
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
	r := &reader{file: "the new backup", sift: func(name string, content io.Reader) (io.Reader, error) {
		switch {
		case !strings.HasPrefix(name, SiteFolder+"/"):
			return nil, nil
		case within(s.site, dir):
			return content, nil
		}
		return withoutSecrets(name, content)
	}}
	if err := cmp.Or(os.RemoveAll(dir), r.open(sealed, key)); err != nil {
		return err
	}
	missing, err := r.restore(dir, s.site)
	if err != nil {
		return fmt.Errorf("a trial of its restore has failed, so no backup is written: %s", asIn(s.site, dir, err.Error()))
	}
	return refuseFlaws(s.site, missing)
}

var password = regexp.MustCompile(`("password"\s*:\s*)"(?:[^"\\]|\\.)+"`)

// withoutSecrets returns what a trial that is killed may leave of a file, outside the site.
func withoutSecrets(name string, content io.Reader) (io.Reader, error) {
	if !deploy.NeededToRestore(name) {
		return nil, nil
	}
	if path.Ext(name) != ".json" {
		return content, nil
	}
	text, err := io.ReadAll(content)
	return bytes.NewReader(password.ReplaceAll(text, []byte(`$1"hidden"`))), err
}
