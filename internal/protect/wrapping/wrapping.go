// Package wrapping keeps content keys secret in presentation records, which lie on many disks and in every archive.
//
// A cluster has one wrapping key. It is a file among each store's and packager's credentials, and is in no log or archive.
package wrapping

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"lockstep/internal/base/disk"
	"lockstep/internal/protocol/presentation"
)

// FileName is the wrapping key's name in a credentials folder. The file has 64 hexadecimal digits.
const FileName = "wrapping.key"

// ContentKey encrypts media. It prints as a placeholder, so that no log or error can have it.
type ContentKey [16]byte

const hidden = "(secret)"

// Format implements fmt.Formatter.
func (ContentKey) Format(f fmt.State, _ rune) { _, _ = f.Write([]byte(hidden)) }

// MarshalText hides the key from JSON and from structured logs.
func (ContentKey) MarshalText() ([]byte, error) { return []byte(hidden), nil }

// Key is a wrapping key. It is safe for concurrent use.
type Key struct {
	// derive returns a secret for one purpose. It is a function so that printing a Key shows nothing.
	derive func(purpose string, inputs ...[]byte) []byte
	aead   cipher.AEAD
	id     uint64
}

// New returns the wrapping key with those bytes.
func New(secret [32]byte) *Key {
	derive := func(purpose string, inputs ...[]byte) []byte {
		mac := hmac.New(sha256.New, secret[:])
		mac.Write([]byte(purpose + "\x00"))
		for _, input := range inputs {
			mac.Write(input)
		}
		return mac.Sum(nil)
	}
	block, _ := aes.NewCipher(derive("wrap")) // neither fails with 32 bytes
	aead, _ := cipher.NewGCM(block)
	return &Key{derive, aead, binary.BigEndian.Uint64(derive("id")) | 1}
}

// Load reads the wrapping key in a credentials folder.
func Load(dir string) (*Key, error) {
	path := filepath.Join(dir, FileName)
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("the wrapping key is missing: %w", err)
	}
	secret, err := hex.DecodeString(strings.TrimSpace(string(text)))
	if err != nil || len(secret) != 32 {
		return nil, fmt.Errorf("the wrapping key is damaged: %s must have 64 hexadecimal digits", path)
	}
	return New([32]byte(secret)), nil
}

// Create gives a credentials folder a new wrapping key, unless it has one.
func Create(dir string) error {
	path := filepath.Join(dir, FileName)
	_, err := os.Lstat(path)
	if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var secret [32]byte
	_, _ = rand.Read(secret[:]) // it never fails
	return disk.WriteFile(path, fmt.Appendf(nil, "%x\n", secret), 0o600)
}

// ID names the wrapping key, and reveals nothing of it. It is never 0.
func (w *Key) ID() uint64 { return w.id }

// Wrap returns a nonce, and the content key under AES-256-GCM. The nonce is a keyed hash of the key and its id, so
// stores that were given the same answer make the same record.
func (w *Key) Wrap(id [16]byte, key ContentKey) []byte {
	nonce := w.derive("nonce", id[:], key[:])[:w.aead.NonceSize()]
	return append(nonce, w.aead.Seal(nil, nonce, key[:], id[:])...)
}

// ErrWrong says that a content key was wrapped with another wrapping key.
var ErrWrong = errors.New("the wrapping key is wrong: this host's " + FileName + " is not the one that the channel's keys were wrapped with")

// Unwrap returns the content key of a record's key.
func (w *Key) Unwrap(k *presentation.Key) (ContentKey, error) {
	size := w.aead.NonceSize()
	if len(k.Wrapped) != size+len(ContentKey{})+w.aead.Overhead() {
		return ContentKey{}, ErrWrong
	}
	plain, err := w.aead.Open(nil, k.Wrapped[:size], k.Wrapped[size:], k.ID[:])
	if err != nil {
		return ContentKey{}, ErrWrong
	}
	return ContentKey(plain), nil
}

// BuiltIn returns the key that the built-in source gives a channel for a key id. It tells nothing of any other source's keys.
func (w *Key) BuiltIn(channel string, id [16]byte) ContentKey {
	return ContentKey(w.derive("built-in key", id[:], []byte(channel)))
}
