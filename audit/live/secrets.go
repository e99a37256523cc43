package live

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/epochrelay/epochrelay/audit/diary"
)

// This file looks for keys and tokens that others could read.

// secret is a key's or a token's file.
type secret struct {
	path  string
	words [][]byte
	open  bool
}

// inspectSecrets looks at the mode of each key and token, and for its text in the logs.
func (c *cluster) inspectSecrets() error {
	var secrets []*secret
	paths, _ := filepath.Glob(c.path("deployed", "machines", "*", "*"))
	for _, path := range paths {
		if ext := filepath.Ext(path); ext != ".key" && ext != ".token" {
			continue
		}
		s, err := readSecret(path)
		if err != nil {
			return err
		}
		secrets = append(secrets, s)
	}
	logs := map[string]bool{c.path(diary.File): true} // it has what commands and the API have said
	for node := range c.processes {
		logs[c.logOf(node)] = true
	}
	for path := range logs {
		if err := findSecrets(path, secrets); err != nil {
			return err
		}
	}
	for _, s := range secrets {
		c.note(diary.Entry{Kind: diary.Secret, Path: s.path, Value: bit(s.open)})
	}
	return nil
}

func readSecret(path string) (*secret, error) {
	text, err := os.ReadFile(path)
	info, statErr := os.Stat(path)
	if err != nil || statErr != nil {
		return nil, errors.Join(err, statErr)
	}
	words := bytes.FieldsFunc(text, func(r rune) bool { return strings.ContainsRune("\"' \n", r) })
	words = slices.DeleteFunc(words, func(word []byte) bool { return len(word) <= 20 || bytes.HasPrefix(word, []byte("epochrelay-")) })
	return &secret{path: path, words: words, open: info.Mode().Perm()&0o077 != 0}, nil
}

// findSecrets marks those that a log has. It reads a few whole lines at a time: the runtime cannot interrupt
// one large copy or search, and a collection that waits for it stops the devices of every other cluster.
func findSecrets(path string, secrets []*secret) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	reader := bufio.NewReader(file)
	var piece bytes.Buffer
	for {
		piece.Reset()
		if _, err := piece.ReadFrom(io.LimitReader(reader, 256<<10)); err != nil {
			return err
		}
		rest, err := reader.ReadBytes('\n')
		piece.Write(rest)
		for _, s := range secrets {
			s.open = s.open || slices.ContainsFunc(s.words, func(word []byte) bool { return bytes.Contains(piece.Bytes(), word) })
		}
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return err
		}
	}
}
