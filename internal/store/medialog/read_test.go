package medialog

import (
	"io"
	"os"
	"syscall"
	"testing"
)

func TestAnyFailureOfTheFileMakesACopySuspect(t *testing.T) {
	for err, want := range map[error]bool{
		io.EOF: true, syscall.ENOENT: true, syscall.EIO: true,
		syscall.EUCLEAN: true, syscall.EBADMSG: true, // ext4 and XFS, for damage that they have found
		syscall.ENODATA: true, syscall.EILSEQ: true, // a bad sector; a failed check of the device's own
		syscall.EMFILE: false, syscall.ENOMEM: false,
	} {
		if got := blamesFile(&os.PathError{Op: "read", Err: err}); got != want {
			t.Errorf("%v blames the file: %t", err, got)
		}
	}
}
