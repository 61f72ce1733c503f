package keysource

import (
	"fmt"
	"io/fs"
	"os"
	"time"

	"lockstep/internal/plan/config"
	"lockstep/internal/protect/cpix"
	"lockstep/internal/protect/wrapping"
	"lockstep/internal/protocol/presentation"
)

// refusalLasts is how long a file stays refused without being read again. Its signer's certificate may become valid.
const refusalLasts = 5 * time.Second

// file is a CPIX file as it was last read. Thousands of channels may share one.
type file struct {
	info     fs.FileInfo
	signers  string // its ca_file
	document *cpix.Document
	err      error
	readAt   time.Time
}

func (s *Sources) read(c *config.Cluster, r presentation.KeyRequest, w *wrapping.Key) (set presentation.KeySet, err error) {
	name := r.Channel.Protect.Keys
	path := c.SecretPath(c.KeyServers[name].CPIX)
	signers, err := readSecret(c, c.KeyServers[name].CAFile)
	if err == nil && signers == "" && c.KeyServers[name].CAFile != "" {
		err = errNoCertificate
	}
	if err != nil {
		return set, err
	}
	f, err := s.file(name, path, signers)
	if err != nil {
		return set, err
	}
	if f.err != nil {
		return set, fmt.Errorf("%s: %w", path, f.err)
	}
	if r.TimesOnly {
		err = f.document.CheckTimes()
	} else {
		set.Keys, err = f.document.Listed(r, c.KeyServers[name].Systems, w)
	}
	if err != nil {
		err = fmt.Errorf("%s: %w", path, err)
	}
	set.Until = f.document.Until(r)
	if f.document.TellsTracksApart() {
		set.Tracks = int64(len(r.Channel.Tracks))
	}
	return set, err
}

func (s *Sources) file(name, path, signers string) (*file, error) {
	info, err := os.Stat(path)
	if err != nil {
		return nil, err
	}
	if !info.Mode().IsRegular() || info.Size() > cpix.MaxBytes {
		return nil, fmt.Errorf("%s is not a file of at most %d MiB", path, cpix.MaxBytes>>20)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.files[name]
	unchanged := f != nil && f.signers == signers && os.SameFile(f.info, info) && f.info.ModTime().Equal(info.ModTime()) && f.info.Size() == info.Size()
	if unchanged && (f.err == nil || time.Since(f.readAt) < refusalLasts) {
		return f, nil
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	pool, err := certificates(signers)
	if err != nil {
		return nil, err
	}
	f = &file{info: info, signers: signers}
	f.document, f.err = cpix.ParseSigned(text, pool)
	f.readAt = time.Now()
	if s.files == nil {
		s.files = map[string]*file{}
	}
	s.files[name] = f
	return f, nil
}
