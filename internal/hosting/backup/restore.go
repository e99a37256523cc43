package backup

import (
	"archive/tar"
	"compress/gzip"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"filippo.io/age"

	"github.com/epochrelay/epochrelay/internal/files"
	"github.com/epochrelay/epochrelay/internal/hosting/deploy"
	"github.com/epochrelay/epochrelay/internal/hosting/disk"
	"github.com/epochrelay/epochrelay/internal/hosting/record"
)

// DamagedFolder is in a restored folder, and has those of the site's files that could not be read.
const DamagedFolder = "damaged"

// Restored is what a backup turned out to be.
type Restored struct {
	Taken time.Time
	// Missing says why each of some of the site's files is not restored. Only an earlier release wrote such backups.
	Missing []string
}

// Restore fills an empty folder from a backup, with all that it has or not at all.
func Restore(file string, key age.Identity, dir string) (result Restored, err error) {
	if err := files.Settle(dir); err != nil {
		return result, err
	}
	entries, _ := os.ReadDir(dir) // writing will show the failure
	if slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() != files.Staging }) {
		return result, mistake("%s is not empty, and a restore replaces nothing: give a new folder", dir)
	}
	sealed, err := files.Open(file)
	if err != nil {
		return result, Mistake{err}
	}
	defer sealed.Close() //nolint:errcheck // read only
	r := &reader{file: file}
	if err := r.open(sealed, key); err != nil {
		return result, err
	}
	result.Taken = r.Taken
	err = files.ReplaceSet(dir, nil, func(stage string) error {
		result.Missing, err = r.restore(stage, filepath.Join(dir, SiteFolder))
		return err
	})
	return result, err
}

// reader is a backup that is being read.
type reader struct {
	head
	file     string
	unpacked io.Reader
	archive  *tar.Reader
	// sift, if set, returns what is written out of a file, or nil for none.
	sift func(name string, content io.Reader) (io.Reader, error)
}

// restore fills a folder, and says what is missing from it, as if its site were in another place.
func (r *reader) restore(dir, site string) (missing []string, err error) {
	if err := r.unpack(dir); err != nil {
		return nil, err
	}
	flaws, err := r.revive(dir)
	for _, cause := range flaws.Causes() {
		missing = append(missing, asIn(site, dir, cause))
	}
	return missing, err
}

func asIn(site, dir, text string) string {
	return strings.ReplaceAll(text, filepath.Join(dir, SiteFolder), filepath.Clean(site))
}

func (r *reader) damaged(cause error) error {
	return mistake("%s is damaged or cut off, so nothing is restored: %w", r.file, cause)
}

// Read reads the archive's present file, and tells damage from a failure to write it out.
func (r *reader) Read(b []byte) (int, error) {
	n, err := r.archive.Read(b)
	if err != nil && err != io.EOF { //nolint:errorlint // a wrapped one is an early end
		err = r.damaged(err)
	}
	return n, err
}

func (r *reader) open(sealed io.Reader, key age.Identity) error {
	packed, err := age.Decrypt(sealed, key)
	if _, wrong := errors.AsType[*age.NoIdentityMatchError](err); wrong {
		return mistake("%s does not open: the passphrase is wrong, or the file's first lines are damaged", r.file)
	}
	if err != nil {
		return mistake("%s is no backup, or its first lines are damaged or cut off", r.file) // the cause would quote the file
	}
	r.unpacked, err = gzip.NewReader(packed)
	if err == nil {
		r.archive = tar.NewReader(r.unpacked)
		_, err = r.archive.Next()
	}
	if err == nil {
		err = json.NewDecoder(r.archive).Decode(&r.head)
	}
	switch {
	case r.Version != version && (err == nil || r.Version != 0):
		return mistake("%s: version is %d, and this build reads %d", r.file, r.Version, version)
	case err != nil:
		return r.damaged(err)
	}
	return nil
}

func (r *reader) unpack(dir string) error {
	for {
		entry, err := r.archive.Next()
		if err == io.EOF { //nolint:errorlint // a wrapped one is an early end
			break
		}
		if err != nil {
			return r.damaged(err)
		}
		if entry.Typeflag != tar.TypeReg || !filepath.IsLocal(entry.Name) {
			return mistake("%s has %q, which is no file of a backup", r.file, entry.Name)
		}
		var content io.Reader = r
		if r.sift != nil {
			content, err = r.sift(entry.Name, r)
		}
		if err != nil {
			return err
		} else if content == nil {
			continue
		}
		path := filepath.Join(dir, entry.Name)
		if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
			return err
		}
		writable := entry.FileInfo().Mode().Perm() | files.Secret // or it could not be given the new keys
		err = files.Stream(path, writable, func(w io.Writer) error {
			_, err := io.Copy(w, content)
			return err
		})
		if err != nil {
			return err
		}
	}
	// Only the file's very end shows that it is whole.
	if _, err := io.Copy(io.Discard, r.unpacked); err != nil {
		return r.damaged(err)
	}
	return nil
}

// revive stores each log as an old one, so that its zone waits to be begun and then takes its holds over.
// Every key is replaced, since any may have been revoked after the backup, and a machine that was given up for lost may start again.
func (h *head) revive(dir string) (deploy.Flaws, error) {
	d, err := deploy.Open(filepath.Join(dir, SiteFolder))
	if err != nil {
		return nil, err
	}
	loss := record.Loss{From: h.Taken, To: time.Now().UTC()}
	flaws, err := d.Salvage(filepath.Join(dir, DamagedFolder), loss)
	if err != nil {
		return nil, err
	}
	agents, err := d.Agents()
	if err != nil {
		return nil, err
	}
	for _, a := range agents {
		folder := filepath.Join(dir, dataOf(a.Machine, a.ID))
		if err := errors.Join(record.NoteLoss(filepath.Join(folder, record.Folder), loss), disk.PutBack(folder, h.Logs[a.ID.Zone()], h.Taken)); err != nil {
			return nil, err
		}
	}
	return flaws, nil
}
