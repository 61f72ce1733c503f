package wrapping

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"lockstep/internal/protocol/presentation"
)

var someKey, someID = ContentKey([]byte("sixteen bytes!!!")), [16]byte{1}

func TestOnlyTheSameWrappingKeyAndIDUnwrapAKey(t *testing.T) {
	w := New([32]byte{1})
	k := presentation.Key{ID: someID, Wrapped: w.Wrap(someID, someKey)}
	got, err := w.Unwrap(&k)
	if err != nil || got != someKey || bytes.Contains(k.Wrapped, someKey[:4]) {
		t.Fatalf("it is wrapped as %x, and unwrapped with %v", k.Wrapped, err)
	}
	_, otherKey := New([32]byte{2}).Unwrap(&k)
	_, otherID := w.Unwrap(&presentation.Key{Wrapped: k.Wrapped})
	_, cut := w.Unwrap(&presentation.Key{ID: someID, Wrapped: k.Wrapped[:5]})
	for _, err := range []error{otherKey, otherID, cut} {
		if !errors.Is(err, ErrWrong) {
			t.Errorf("got %v", err)
		}
	}
}

// Recordings depend on these bytes.
func TestTheDerivationsNeverChange(t *testing.T) {
	w := New([32]byte{1})
	builtIn := w.BuiltIn("news", someID)
	got := fmt.Sprintf("%x %x %s", w.ID(), w.Wrap(someID, someKey), hex.EncodeToString(builtIn[:]))
	if got != "ea3d7f420d2b740b b4d3fb9873827461b52a552ef7049d00c946decddff75a7920eb9afe91ef1ee194913e6c2aa9a07e93c4b7b8 7ef9ad47b25ee22ef8326e325560cb3d" {
		t.Errorf("got %s", got)
	}
}

func TestAContentKeyIsNeverPrinted(t *testing.T) {
	coded, _ := json.Marshal(someKey)
	text := fmt.Sprintf("%v%x%s%d%#v%s", someKey, someKey, &someKey, someKey, someKey, bytes.Trim(coded, `"`))
	if text != strings.Repeat(hidden, 6) {
		t.Error(text)
	}
}

func TestAFolderKeepsItsWrappingKey(t *testing.T) {
	dir := t.TempDir()
	_, missing := Load(dir)
	created := Create(dir)
	first, _ := Load(dir)
	kept := Create(dir)
	second, _ := Load(dir)
	if missing == nil || created != nil || kept != nil || first.ID() != second.ID() {
		t.Fatal(missing, created, kept)
	}
	_ = os.WriteFile(filepath.Join(dir, FileName), []byte("c0ffee"), 0o600)
	_, damaged := Load(dir)
	if damaged == nil || strings.Contains(damaged.Error(), "c0ffee") {
		t.Errorf("a short key gives %v", damaged)
	}
}
