package pki

import (
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"lockstep/internal/base/disk"
	"lockstep/internal/plan/config"
)

// minSecret is the length of the shortest line that counts as a secret.
const minSecret = 16

// SecretFile returns the path of the secrets that a site's encoders may show in place of a certificate.
// It has one on each line, so that a new one can be added before the old one goes.
func SecretFile(dir, site string) string {
	return filepath.Join(dir, config.IngestName(site)+".secret")
}

// issueSecrets makes a secret for each site that has no file of them. An emptied file stays empty.
func issueSecrets(dir string, cluster *config.Cluster) error {
	for _, site := range cluster.Sites {
		path := SecretFile(dir, site.Name)
		_, err := os.Stat(path)
		if errors.Is(err, fs.ErrNotExist) {
			err = disk.WriteFile(path, []byte(rand.Text()+"\n"), 0o600)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Secrets is a SecretFile as it now stands. With no such file it admits nobody. It is safe for concurrent use.
type Secrets struct {
	Path string

	mu      sync.Mutex
	readAt  time.Time
	digests [][sha256.Size]byte
}

// Admits reports whether secret is one of them, in a time that does not depend on how near it is.
func (s *Secrets) Admits(secret string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if time.Since(s.readAt) >= rereadEvery {
		s.reread()
	}
	shown, matches := sha256.Sum256([]byte(secret)), 0
	for _, digest := range s.digests {
		matches += subtle.ConstantTimeCompare(shown[:], digest[:])
	}
	return matches > 0
}

// reread keeps the last reading if the file is there but cannot be read.
func (s *Secrets) reread() {
	s.readAt = time.Now()
	text, err := os.ReadFile(s.Path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return
	}
	s.digests = nil
	for line := range strings.Lines(string(text)) {
		if line = strings.TrimSpace(line); len(line) >= minSecret {
			s.digests = append(s.digests, sha256.Sum256([]byte(line)))
		}
	}
}
